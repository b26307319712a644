package com.wakefield.wex.load;

/**
 * Lets only one session at a time have unanswered requests in a symbol. The exchange keeps the order of each session's
 * requests, so it then sees each symbol's requests in the order in which they were sent. Not thread-safe.
 */
final class SymbolLocks {
    private final int[] owners;
    private final int[] holdCounts;
    private final int allSymbolsIndex;
    private int totalHoldCount;

    SymbolLocks(int symbolCount) {
        owners = new int[symbolCount + 1];
        holdCounts = new int[symbolCount + 1];
        allSymbolsIndex = symbolCount;
    }

    /** Returns the index for a mass cancel of all symbols, which excludes every other request. */
    int getAllSymbolsIndex() {
        return allSymbolsIndex;
    }

    /** Returns whether {@code session} may send a request now. If so, its answer must {@link #release} the symbol. */
    boolean tryAcquire(int symbolIndex, int session) {
        boolean available = symbolIndex == allSymbolsIndex
                ? totalHoldCount == 0
                : holdCounts[allSymbolsIndex] == 0 && (holdCounts[symbolIndex] == 0 || owners[symbolIndex] == session);
        if (available) {
            owners[symbolIndex] = session;
            holdCounts[symbolIndex]++;
            totalHoldCount++;
        }
        return available;
    }

    void release(int symbolIndex) {
        holdCounts[symbolIndex]--;
        totalHoldCount--;
    }
}
