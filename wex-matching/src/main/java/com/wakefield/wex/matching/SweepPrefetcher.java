package com.wakefield.wex.matching;

/** Loads the next levels of a long sweep and their first orders, in rounds like those of {@link RequestPrefetcher}. */
final class SweepPrefetcher {
    static final int LEVELS_PER_BATCH = 32;

    private static final int MAX_ADDRESSES_PER_LEVEL = 5;

    /** Most orders are done within this many trades, and gain nothing from looking ahead. */
    private static final int MIN_TRADE_COUNT = 8;

    private final MarketState state;
    private final PrefetchQueue loads;
    private final long[] levels = new long[LEVELS_PER_BATCH];

    SweepPrefetcher(MarketState state) {
        this.state = state;
        loads = new PrefetchQueue(state, LEVELS_PER_BATCH * MAX_ADDRESSES_PER_LEVEL);
    }

    static boolean isBatchDue(int tradeCount) {
        return tradeCount % LEVELS_PER_BATCH == MIN_TRADE_COUNT;
    }

    /** Prefetches a batch of {@code side} if one is due after the incoming order's first {@code tradeCount} trades. */
    void prefetchLevels(long side, int tradeCount) {
        if (isBatchDue(tradeCount)) {
            prefetchBatch(state.trie.prefetchLevels(BookSide.getRootSlot(side), 0, levels, collectWindowLevels(side)));
        }
    }

    private int collectWindowLevels(long side) {
        long window = BookSide.getWindow(side);
        int levelCount = 0;
        int key = BookSide.getBestKey(side);
        while (levelCount < LEVELS_PER_BATCH && LevelWindow.coversKey(window, key)) {
            levels[levelCount++] = LevelWindow.getLevel(window, key);
            key = LevelWindow.findCeilingKey(window, key + 1);
        }
        return levelCount;
    }

    private void prefetchBatch(int levelCount) {
        for (int index = 0; index < levelCount; index++) {
            loads.addOrder(OrderList.getFirst(levels[index]));
        }
        loads.flush();
        for (int index = 0; index < levelCount; index++) {
            loads.addFilledOrder(state.orders.getAddress(OrderList.getFirst(levels[index])));
        }
        loads.flush();
    }
}
