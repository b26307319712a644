package com.wakefield.wex.matching.book;

import static com.wakefield.wex.matching.book.BookSide.NO_KEY;
import static com.wakefield.wex.matching.book.RecordPool.NULL;

import com.wakefield.wex.matching.OrderBook;

/**
 * Keeps the orders of each {@link BookSide} in price-time priority.
 *
 * <p>A side's levels near the best price are in its {@link LevelWindow}, and the others in its {@link PriceTrie}. When
 * enough orders have missed the window, it moves to the best price, or doubles if it is nearly full. An order refers to
 * its level only by price, so moving a level touches none of its orders. The window's position never affects a report
 * or a snapshot.
 */
public final class PriceLevels {
    /**
     * The memory that the windows of all symbols share, within the limits of their capacity. Growth gets as much again.
     */
    private static final long WINDOW_BUDGET_BYTES = 16 << 20;

    /** Misses before a side gets its window, so that an idle symbol costs no memory. */
    private static final int MIN_MISS_COUNT = 8;

    /** A move is due after one more miss per this many slots, which makes its amortized cost constant. */
    private static final int SLOTS_PER_MISS = 4;

    /** One slot in this many is left for prices that improve on the best. */
    private static final int HEADROOM_DIVISOR = 8;

    /** The most keys that enter or leave a window in one move, which bounds the work for an input. */
    private static final int MAX_MOVE_LENGTH = LevelWindow.MAX_INITIAL_CAPACITY;

    private static final int MIN_GROWTH_OCCUPANCY_PERCENT = 75;

    private final NativeMemory memory;
    private final RecordPool orders;
    private final PriceTrie trie;

    private int newWindowCapacity;
    private long remainingGrowthBytes = WINDOW_BUDGET_BYTES;

    public PriceLevels(NativeMemory memory, RecordPool orders, PriceTrie trie) {
        this.memory = memory;
        this.orders = orders;
        this.trie = trie;
    }

    /** Sizes the windows that are allocated from now on. */
    public void setSymbolCount(int symbolCount) {
        long capacity = Long.highestOneBit(WINDOW_BUDGET_BYTES / (2 * LevelWindow.SLOT_BYTES * symbolCount));
        newWindowCapacity =
                (int) Math.max(LevelWindow.MIN_CAPACITY, Math.min(LevelWindow.MAX_INITIAL_CAPACITY, capacity));
    }

    /** Returns the address of the level at {@code key}, which must have orders. */
    public long getLevel(long side, int key) {
        long window = BookSide.getWindow(side);
        return LevelWindow.coversKey(window, key)
                ? LevelWindow.getLevel(window, key)
                : trie.getLevel(BookSide.getRootSlot(side), key);
    }

    /** Returns the handle of the order with the highest priority. The side must not be empty. */
    public int getFirstOrder(long side) {
        return OrderList.getFirst(getBestLevel(side));
    }

    public long getBestLevel(long side) {
        long window = BookSide.getWindow(side);
        int key = BookSide.getBestKey(side);
        return LevelWindow.coversKey(window, key)
                ? LevelWindow.getLevel(window, key)
                : trie.getLowestLevel(BookSide.getRootSlot(side));
    }

    /** Queues an order behind the others at {@code price}. */
    public void addOrder(long side, int handle, long order, int price) {
        int key = BookSide.toKey(side, price);
        long window = BookSide.getWindow(side);
        Order.setPrice(order, price);
        BookSide.setBestKey(side, Math.min(key, BookSide.getBestKey(side)));
        if (LevelWindow.coversKey(window, key)) {
            long level = LevelWindow.getLevel(window, key);
            LevelWindow.markOccupied(window, key);
            appendOrder(level, handle, order);
        } else {
            appendOrder(trie.findOrAddLevel(BookSide.getRootSlot(side), key), handle, order);
            recordMiss(side);
        }
    }

    /** Takes {@code quantity} shares from an order. If none are left, the order leaves its side. */
    public void reduceOrder(long side, long order, int quantity) {
        int key = BookSide.toKey(side, Order.getPrice(order));
        reduceOrder(side, key, getLevel(side, key), order, quantity);
    }

    /** Like {@link #reduceOrder(long, long, int)}, for a caller that already has the order's level. */
    public void reduceOrder(long side, int key, long level, long order, int quantity) {
        int openQuantity = Order.getOpenQuantity(order) - quantity;
        Order.setOpenQuantity(order, openQuantity);
        Level.addQuantity(level, -quantity);
        if (openQuantity == 0) {
            removeOrder(side, key, level, order);
        }
    }

    /** Changes only the total of the level that {@code order} is in. */
    public void addLevelQuantity(long side, long order, int delta) {
        Level.addQuantity(getLevel(side, BookSide.toKey(side, Order.getPrice(order))), delta);
    }

    public int forEachLevel(long side, int maxLevelCount, OrderBook.LevelVisitor visitor) {
        int count = 0;
        int endKey = LevelWindow.getEndKey(BookSide.getWindow(side));
        int key = BookSide.getBestKey(side);
        while (key < endKey && count < maxLevelCount) {
            Level.visitLevel(getLevel(side, key), count++, BookSide.toPrice(side, key), visitor);
            key = count < maxLevelCount ? findNextKey(side, key) : NO_KEY;
        }
        return count < maxLevelCount ? trie.forEachLevel(side, endKey, count, maxLevelCount, visitor) : count;
    }

    /** Passes the address of each order to {@code consumer}, in priority order. */
    public <E extends Exception> void forEachOrder(long side, OrderConsumer<E> consumer) throws E {
        for (int key = BookSide.getBestKey(side); key != NO_KEY; key = findNextKey(side, key)) {
            int handle = OrderList.getFirst(getLevel(side, key));
            while (handle != NULL) {
                long order = orders.getAddress(handle);
                consumer.accept(order);
                handle = OrderList.getNext(order, Order.LEVEL_LINKS_OFFSET);
            }
        }
    }

    private void appendOrder(long level, int handle, long order) {
        Level.addQuantity(level, Order.getOpenQuantity(order));
        Level.addOrderCount(level, 1);
        OrderList.append(orders, level, Order.LEVEL_LINKS_OFFSET, handle, order);
    }

    private void removeOrder(long side, int key, long level, long order) {
        OrderList.remove(orders, level, Order.LEVEL_LINKS_OFFSET, order);
        Level.addOrderCount(level, -1);
        int orderCount = Level.getOrderCount(level);
        long window = BookSide.getWindow(side);
        if (LevelWindow.coversKey(window, key)) {
            LevelWindow.updateOccupancy(window, key, orderCount);
            if (key == BookSide.getBestKey(side) && orderCount == 0) {
                BookSide.setBestKey(side, findNextKey(side, key));
            }
        } else if (orderCount == 0 && key == BookSide.getBestKey(side)) {
            int trieKey = trie.removeLowestLevel(BookSide.getRootSlot(side));
            BookSide.setBestKey(side, Math.min(trieKey, LevelWindow.findCeilingKey(window, key)));
        } else if (orderCount == 0) {
            trie.removeLevel(BookSide.getRootSlot(side), key);
        }
    }

    /** Returns the lowest occupied key above {@code key}, or {@code NO_KEY}. */
    public int findNextKey(long side, int key) {
        long window = BookSide.getWindow(side);
        int windowKey = LevelWindow.findCeilingKey(window, key + 1);
        if (windowKey != NO_KEY && LevelWindow.coversKey(window, key)) {
            return windowKey;
        }
        return Math.min(windowKey, trie.findCeilingKey(BookSide.getRootSlot(side), key + 1));
    }

    private void recordMiss(long side) {
        long window = BookSide.getWindow(side);
        int capacity = LevelWindow.getCapacity(window);
        BookSide.setMissCount(side, BookSide.getMissCount(side) + 1);
        if (BookSide.getMissCount(side) < MIN_MISS_COUNT + Math.min(capacity, MAX_MOVE_LENGTH) / SLOTS_PER_MISS) {
            return;
        }
        BookSide.setMissCount(side, 0);
        if (capacity == 0) {
            LevelWindow.allocateArray(window, memory, newWindowCapacity);
        } else if (shouldGrow(window)) {
            remainingGrowthBytes -= 2L * capacity * LevelWindow.SLOT_BYTES;
            LevelWindow.allocateArray(window, memory, 2 * capacity);
            // The keys before the window are better than the best price, so there is usually no level to fetch.
            moveWindow(side, Math.max(0, LevelWindow.getStartKey(window) - capacity));
            return;
        }
        moveWindow(side, chooseStartKey(side));
    }

    private boolean shouldGrow(long window) {
        int capacity = LevelWindow.getCapacity(window);
        return capacity < LevelWindow.MAX_CAPACITY
                && 2L * capacity * LevelWindow.SLOT_BYTES <= remainingGrowthBytes
                && 100 * LevelWindow.countOccupiedLevels(window) >= MIN_GROWTH_OCCUPANCY_PERCENT * capacity;
    }

    private static int chooseStartKey(long side) {
        long window = BookSide.getWindow(side);
        int capacity = LevelWindow.getCapacity(window);
        int targetKey = Math.max(0, BookSide.getBestKey(side) - capacity / HEADROOM_DIVISOR);
        int startKey = LevelWindow.getStartKey(window);
        return capacity <= MAX_MOVE_LENGTH
                ? targetKey
                : Math.max(startKey - MAX_MOVE_LENGTH, Math.min(startKey + MAX_MOVE_LENGTH, targetKey));
    }

    private void moveWindow(long side, int startKey) {
        long window = BookSide.getWindow(side);
        long rootSlot = BookSide.getRootSlot(side);
        int endKey = startKey + LevelWindow.getCapacity(window);
        evictLevels(side, 0, startKey);
        evictLevels(side, endKey, NO_KEY);
        LevelWindow.setStartKey(window, startKey);
        for (int key = trie.findCeilingKey(rootSlot, startKey);
                key < endKey;
                key = trie.findCeilingKey(rootSlot, key)) {
            Level.moveOrders(trie.getLevel(rootSlot, key), LevelWindow.getLevel(window, key));
            LevelWindow.markOccupied(window, key);
            trie.removeLevel(rootSlot, key);
        }
    }

    /** Moves the window's levels from {@code startKey} up to {@code endKey}, exclusive, to the trie. */
    private void evictLevels(long side, int startKey, int endKey) {
        long window = BookSide.getWindow(side);
        int key = LevelWindow.findCeilingKey(window, startKey);
        while (key < endKey) {
            Level.moveOrders(LevelWindow.getLevel(window, key), trie.findOrAddLevel(BookSide.getRootSlot(side), key));
            LevelWindow.updateOccupancy(window, key, 0);
            key = LevelWindow.findCeilingKey(window, key);
        }
    }

    /** Receives the addresses of orders. */
    public interface OrderConsumer<E extends Exception> {
        void accept(long order) throws E;
    }
}
