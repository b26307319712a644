package com.wakefield.wex.matching.book;

import com.wakefield.wex.matching.OrderBook;
import org.agrona.UnsafeApi;

/**
 * Accessors of a price level's record. {@code level} is the record's address.
 *
 * <pre>
 * offset  size  field
 *      0     8  {@link OrderList} header of the level's orders, in time priority
 *      8     8  sum of their open quantities
 *     16     4  number of orders
 *     20     4  key, only in a {@link PriceTrie}
 * </pre>
 */
public final class Level {
    public static final int BYTES = 24;

    private static final int QUANTITY_OFFSET = 8;
    private static final int ORDER_COUNT_OFFSET = 16;
    private static final int KEY_OFFSET = 20;

    private Level() {}

    static void initialize(long level, int key) {
        OrderList.clear(level);
        UnsafeApi.putLong(level + QUANTITY_OFFSET, 0);
        UnsafeApi.putInt(level + ORDER_COUNT_OFFSET, 0);
        UnsafeApi.putInt(level + KEY_OFFSET, key);
    }

    /** Transfers the orders of {@code source} to the empty level {@code target}. */
    static void moveOrders(long source, long target) {
        UnsafeApi.copyMemory(source, target, KEY_OFFSET);
        initialize(source, getKey(source));
    }

    static void visitLevel(long level, int levelIndex, int price, OrderBook.LevelVisitor visitor) {
        visitor.onLevel(levelIndex, price, getQuantity(level), getOrderCount(level));
    }

    public static long getQuantity(long level) {
        return UnsafeApi.getLong(level + QUANTITY_OFFSET);
    }

    static void addQuantity(long level, int delta) {
        UnsafeApi.putLong(level + QUANTITY_OFFSET, getQuantity(level) + delta);
    }

    public static int getOrderCount(long level) {
        return UnsafeApi.getInt(level + ORDER_COUNT_OFFSET);
    }

    static void addOrderCount(long level, int delta) {
        UnsafeApi.putInt(level + ORDER_COUNT_OFFSET, getOrderCount(level) + delta);
    }

    public static int getKey(long level) {
        return UnsafeApi.getInt(level + KEY_OFFSET);
    }
}
