package com.wakefield.wex.checker.digest;

import java.util.List;

/** What the subscribers of one history saw of one symbol, for comparison with a replay of that symbol. */
public record FeedObservations(List<BookGroup> bookGroups, List<CatchUp> catchUps, List<CurrentPeriod> currentPeriods) {
    /**
     * A subscriber showed one book as current from {@code startNs} until so long after {@code endNs} that any event or
     * outage from before {@code endNs} should have reached it.
     */
    public record CurrentPeriod(int subscriber, long symbolSequence, long startNs, long endNs) {}

    /**
     * Distinct books of one depth, with the sum of their digests.
     *
     * @param sequences the books' symbol sequences, ascending
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
    public record BookGroup(int depth, long[] sequences, long digestSum) {}

    /**
     * The newest book that a subscriber had {@code limitNs} after a catch-up began at {@code startNs}. The last two
     * components decide the result if an outage of the partition postpones that deadline.
     *
     * @param endNs when the subscriber received a newer book or began a temporary pause, or {@link #NONE}
     * @param nextSequence the symbol sequence of that newer book, or {@link #NONE}
     */
    public record CatchUp(
            int subscriber, long symbolSequence, long startNs, long limitNs, long endNs, long nextSequence) {
        /** Greater than every time and symbol sequence. */
        public static final long NONE = Long.MAX_VALUE;

        public static CatchUp createUnfinished(int subscriber, long symbolSequence, long startNs, long limitNs) {
            return new CatchUp(subscriber, symbolSequence, startNs, limitNs, NONE, NONE);
        }

        public CatchUp withEnd(long endNs, long nextSequence) {
            return new CatchUp(subscriber, symbolSequence, startNs, limitNs, endNs, nextSequence);
        }
    }
}
