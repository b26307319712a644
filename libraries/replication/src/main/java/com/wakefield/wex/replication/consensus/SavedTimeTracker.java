package com.wakefield.wex.replication.consensus;

/**
 * Finds a time before which no entry was saved that this replica's saved position lacks. No entry is saved before the
 * primary has journaled it, so that holds for each time at which the primary's journal ended at or below that position.
 */
final class SavedTimeTracker {
    /** Far in the past, but without overflow in a difference of times. */
    private static final long NO_TIME = Long.MIN_VALUE / 4;

    private long completeNs = NO_TIME;
    private long pendingNs = NO_TIME;
    private long pendingPosition;

    /** The primary's journal ended at or below {@code primaryEndPosition} at {@code primaryTimeNs}. */
    void addSample(long savedPosition, long primaryEndPosition, long primaryTimeNs) {
        // The journal of a new primary can end before pendingPosition.
        if (savedPosition >= Math.min(pendingPosition, primaryEndPosition)) {
            completeNs = Math.max(completeNs, savedPosition >= primaryEndPosition ? primaryTimeNs : pendingNs);
            pendingNs = primaryTimeNs;
            pendingPosition = primaryEndPosition;
        }
    }

    long getAgeNs(long nowNs) {
        return nowNs - completeNs;
    }
}
