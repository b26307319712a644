package com.wakefield.wex.load.synthetic;

import java.util.SplittableRandom;
import org.agrona.collections.LongArrayList;

/**
 * The orders that one session believes to be open, from which cancels and replaces take a uniformly random target.
 *
 * <p>There is no index by order: that would cost a cache miss on every enter and cancel. The few orders that the
 * exchange closes by itself are marked instead, and dropped when they are drawn.
 */
public final class OpenOrderPool {
    public static final long NONE = -1;

    /** An entry is an order's first ID, relative to {@link #baseOrderId}, above this many bits of its book side. */
    private static final int BOOK_SIDE_BITS = 24;

    /** Targets are drawn in batches, so that the cache misses of a batch overlap. */
    private static final int MAX_BATCH_SIZE = 16;

    private final LongArrayList orders;
    private final PagedBitSet closedOrders = new PagedBitSet();

    private final long[] drawnOrders = new long[MAX_BATCH_SIZE];
    private final long baseOrderId;
    private int drawnCount;

    /** Creates a pool for order IDs above {@code baseOrderId}. */
    public OpenOrderPool(int initialCapacity, long baseOrderId) {
        this.baseOrderId = baseOrderId;
        orders = new LongArrayList(initialCapacity, NONE);
    }

    public int size() {
        return orders.size() + drawnCount - closedOrders.getCardinality();
    }

    public void add(long firstOrderId, int bookSide) {
        orders.addLong(((firstOrderId - baseOrderId) << BOOK_SIDE_BITS) | bookSide);
    }

    public void markClosed(long firstOrderId) {
        if (firstOrderId > baseOrderId) {
            closedOrders.setBit(firstOrderId - baseOrderId);
        }
    }

    /** Removes the mark of an order that will not be drawn again, and returns whether it had one. */
    public boolean removeMark(long firstOrderId) {
        return firstOrderId > baseOrderId && closedOrders.clearBit(firstOrderId - baseOrderId);
    }

    /** Removes and returns the entry of a random order that is not marked as closed, or returns {@link #NONE}. */
    public long removeRandom(SplittableRandom random) {
        while (drawnCount > 0 || !orders.isEmpty()) {
            if (drawnCount == 0) {
                drawBatch(random);
                continue;
            }
            long order = drawnOrders[--drawnCount];
            if (!removeMark(getFirstOrderId(order))) {
                return order;
            }
        }
        return NONE;
    }

    public long getFirstOrderId(long entry) {
        return baseOrderId + (entry >>> BOOK_SIDE_BITS);
    }

    public static int getBookSide(long entry) {
        return (int) entry & ((1 << BOOK_SIDE_BITS) - 1);
    }

    private void drawBatch(SplittableRandom random) {
        int batchSize = Math.min(MAX_BATCH_SIZE, 1 + orders.size() / MAX_BATCH_SIZE);
        // The indexes come first, to keep the loop with the loads short enough for the processor to run ahead.
        for (int index = 0; index < batchSize; index++) {
            drawnOrders[index] = Math.multiplyHigh(random.nextLong() >>> 1, 2L * (orders.size() - index));
        }
        for (int index = 0; index < batchSize; index++) {
            drawnOrders[index] = orders.fastUnorderedRemove((int) drawnOrders[index]);
        }
        for (int index = 0; index < batchSize; index++) {
            long order = drawnOrders[index];
            if (!removeMark(getFirstOrderId(order))) {
                drawnOrders[drawnCount++] = order;
            }
        }
    }
}
