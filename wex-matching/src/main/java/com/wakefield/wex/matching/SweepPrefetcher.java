package com.wakefield.wex.matching;

/** Loads the next levels of a long sweep and their first orders, in rounds like those of {@link RequestPrefetcher}. */
final class SweepPrefetcher {
    private static final int LEVELS_PER_BATCH = 32;
    private static final int MAX_ADDRESSES_PER_LEVEL = 4;

    /** Most orders are done within this many trades, and gain nothing from looking ahead. */
    private static final int MIN_TRADE_COUNT = 8;

    private final MarketState state;
    private final PrefetchQueue loads;
    private final int[] levelHandles = new int[LEVELS_PER_BATCH];

    SweepPrefetcher(MarketState state) {
        this.state = state;
        loads = new PrefetchQueue(state.storage, LEVELS_PER_BATCH * MAX_ADDRESSES_PER_LEVEL);
    }

    /** Prefetches a batch of {@code side} if one is due after the incoming order's first {@code tradeCount} trades. */
    void prefetchLevels(BookSide side, int tradeCount) {
        if (tradeCount % LEVELS_PER_BATCH == MIN_TRADE_COUNT) {
            prefetchBatch(side.getTrie().collectBestLevels(levelHandles));
        }
    }

    private void prefetchBatch(int levelCount) {
        for (int index = 0; index < levelCount; index++) {
            loads.addLevel(levelHandles[index]);
        }
        loads.flush();
        for (int index = 0; index < levelCount; index++) {
            loads.addOrder(getFirstOrder(index));
        }
        loads.flush();
        for (int index = 0; index < levelCount; index++) {
            long order = state.orders.getAddress(getFirstOrder(index));
            Session session = state.getSession(Order.getSession(order));
            loads.addAddress(state.orderIndex.getBucket(session.id, Order.getFirstOrderId(order)));
            loads.addAddress(session.getOrderList(Order.getListingIndex(order)));
            loads.addNeighbors(order, Order.SESSION_LINKS_OFFSET);
        }
        loads.flush();
    }

    private int getFirstOrder(int levelIndex) {
        return OrderList.getFirst(state.storage.levels().getAddress(levelHandles[levelIndex]));
    }
}
