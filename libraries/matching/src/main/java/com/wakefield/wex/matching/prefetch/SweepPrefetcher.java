package com.wakefield.wex.matching.prefetch;

import static com.wakefield.wex.matching.book.RecordPool.NULL;
import static com.wakefield.wex.matching.sweep.LevelScanner.MAX_BATCH_SIZE;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Level;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.RecordPool;
import com.wakefield.wex.matching.sweep.LevelScanner;

/** Loads the next resting orders of a long sweep, in rounds like those of {@link RequestPrefetcher}. */
public final class SweepPrefetcher {

    private static final int MAX_ADDRESSES_PER_ORDER = 5;

    /** Most incoming orders are done after this many resting orders, and gain nothing from prefetching. */
    private static final int MIN_VISITED_COUNT = 8;

    private final RecordPool orders;
    private final LevelScanner levels;
    private final PrefetchQueue loads;
    private final int[] handles = new int[MAX_BATCH_SIZE];

    /** The {@code visitedCount} at which the last batch is used up. */
    private int prefetchedCount;

    public SweepPrefetcher(MarketState state) {
        orders = state.orders;
        levels = new LevelScanner(state);
        loads = new PrefetchQueue(state, MAX_BATCH_SIZE * MAX_ADDRESSES_PER_ORDER);
    }

    /**
     * Prefetches a batch from the order {@code handle} if one is due. Call this for each resting order of a sweep.
     * Batches grow with {@code visitedCount}, which bounds the share of wasted loads.
     *
     * @param missingQuantity the shares that the incoming order still needs
     */
    public void prefetchOrders(long side, int handle, int visitedCount, long missingQuantity) {
        if (isBatchDue(visitedCount)) {
            int maxCount = Math.min(2 * visitedCount, MAX_BATCH_SIZE);
            prefetchedCount =
                    visitedCount + loadQueues(collectQueues(side, handle, maxCount, missingQuantity), maxCount);
        }
    }

    public boolean isBatchDue(int visitedCount) {
        return visitedCount == MIN_VISITED_COUNT
                || (visitedCount > MIN_VISITED_COUNT && visitedCount == prefetchedCount);
    }

    /** Fills {@link #handles} with {@code handle} and the first order of each further level that fits in the batch. */
    private int collectQueues(long side, int handle, int maxCount, long missingQuantity) {
        int key = BookSide.toKey(side, Order.getPrice(orders.getAddress(handle)));
        int levelCount = levels.loadBatch(side, key, maxCount);
        int orderCount = Level.getOrderCount(levels.getLevel(0));
        long quantity = Level.getQuantity(levels.getLevel(0));
        handles[0] = handle;
        int queueCount = 1;
        for (; queueCount < levelCount && quantity < missingQuantity; queueCount++) {
            long level = levels.getLevel(queueCount);
            orderCount += Level.getOrderCount(level);
            if (orderCount > maxCount) {
                break;
            }
            quantity += Level.getQuantity(level);
            handles[queueCount] = OrderList.getFirst(level);
        }
        return queueCount;
    }

    /** Advances every queue by one order per round, and returns the number of orders loaded. */
    private int loadQueues(int queueCount, int maxCount) {
        for (int index = 0; index < queueCount; index++) {
            loads.addOrder(handles[index]);
        }
        int orderCount = queueCount;
        int roundEndIndex = 0;
        for (int index = 0; index < orderCount; index++) {
            if (index == roundEndIndex) {
                loads.flush();
                roundEndIndex = orderCount;
            }
            long order = orders.getAddress(handles[index]);
            loads.addFilledOrder(order);
            int next = OrderList.getNext(order, Order.LEVEL_LINKS_OFFSET);
            if (next != NULL && orderCount < maxCount) {
                handles[orderCount++] = next;
            }
        }
        loads.flush();
        return orderCount;
    }
}
