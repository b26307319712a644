package com.wakefield.wex.matching.book;

import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Side;
import org.agrona.UnsafeApi;

/**
 * Accessors of the bids or the offers in a {@link Book} record. {@code side} is their address.
 *
 * <p>A level's <em>key</em> is its price's tick number, inverted for bids, so that the best price has the lowest key.
 *
 * <pre>
 * offset  size  field
 *      0     4  key of the best level, or {@link #NO_KEY}
 *      4     2  -1 for bids, 0 for offers
 *      6    14  {@link LevelWindow} header
 *     64     4  root of the {@link PriceTrie}
 *     68     4  orders added outside the window since it was last positioned
 * </pre>
 */
public final class BookSide {
    /** The size of the fields in the book's first cache line. */
    static final int BYTES = 20;

    /** Greater than every key. */
    public static final int NO_KEY = Integer.MAX_VALUE;

    private static final int BEST_KEY_OFFSET = 0;
    private static final int INVERSION_OFFSET = 4;
    private static final int WINDOW_OFFSET = 6;
    private static final int ROOT_OFFSET = 64;
    private static final int MISS_COUNT_OFFSET = 68;

    private BookSide() {}

    /** Makes a zeroed record an empty side. */
    static void initialize(long side, Side orderSide) {
        setBestKey(side, NO_KEY);
        UnsafeApi.putShort(side + INVERSION_OFFSET, (short) (orderSide == Side.BUY ? -1 : 0));
    }

    public static int getBestKey(long side) {
        return UnsafeApi.getInt(side + BEST_KEY_OFFSET);
    }

    public static void setBestKey(long side, int key) {
        UnsafeApi.putInt(side + BEST_KEY_OFFSET, key);
    }

    public static long getWindow(long side) {
        return side + WINDOW_OFFSET;
    }

    public static long getRootSlot(long side) {
        return side + ROOT_OFFSET;
    }

    static int getMissCount(long side) {
        return UnsafeApi.getInt(side + MISS_COUNT_OFFSET);
    }

    static void setMissCount(long side, int missCount) {
        UnsafeApi.putInt(side + MISS_COUNT_OFFSET, missCount);
    }

    /** Returns whether an incoming order with {@code limitPrice} trades with this side. */
    public static boolean isCrossedBy(long side, int limitPrice) {
        return getBestKey(side) <= toKey(side, limitPrice);
    }

    public static int toKey(long side, int price) {
        int centTick = Prices.UNITS_PER_DOLLAR + (price - Prices.UNITS_PER_DOLLAR) / Prices.UNITS_PER_CENT;
        return Math.min(price, centTick) ^ getKeyInversion(side);
    }

    public static int toPrice(long side, int key) {
        int tick = key ^ getKeyInversion(side);
        return Math.max(tick, Prices.UNITS_PER_DOLLAR + (tick - Prices.UNITS_PER_DOLLAR) * Prices.UNITS_PER_CENT);
    }

    private static int getKeyInversion(long side) {
        return UnsafeApi.getShort(side + INVERSION_OFFSET) & PriceTrie.MAX_KEY;
    }
}
