package com.wakefield.wex.replication.log;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Decides when the output log may use the disk in a surge. Like a LEDBAT sender, it yields while the journal's syncs
 * take longer than their minimum, and it drains the resulting backlog gradually. See journal/disk-throttling.md.
 */
public final class OutputPacer {
    private static final long MAX_QUEUEING_DELAY_NS = MICROSECONDS.toNanos(2_500);

    private static final int SMOOTHING_DIVISOR = 16;

    /** A backlog is written this much faster than the log grows. */
    private static final int DRAIN_PERCENT = 150;

    /** The minimum rises by this fraction per sample, so that it follows a permanent change within a minute. */
    private static final int MINIMUM_GROWTH_DIVISOR = 1 << 16;

    private long smoothedSyncNs;
    private long minSyncNs = Long.MAX_VALUE / 2;
    private long writeLimitPosition;
    private long lastEndPosition;
    private boolean surging;

    /** Records the time from an append to the journal until its sync ended. */
    void recordSync(long latencyNs) {
        smoothedSyncNs += (latencyNs - smoothedSyncNs) / SMOOTHING_DIVISOR;
        minSyncNs = Math.min(minSyncNs + minSyncNs / MINIMUM_GROWTH_DIVISOR, latencyNs);
    }

    public void setSurging(boolean surging) {
        this.surging = surging;
    }

    /** Returns whether a write may start at {@code submittedPosition}. */
    boolean mayWrite(long submittedPosition, long endPosition) {
        long growth = endPosition - lastEndPosition;
        lastEndPosition = endPosition;
        if (!surging) {
            writeLimitPosition = endPosition;
            return true;
        }
        if (smoothedSyncNs - minSyncNs > MAX_QUEUEING_DELAY_NS) {
            writeLimitPosition = Math.min(writeLimitPosition, submittedPosition);
            return false;
        }
        writeLimitPosition = Math.min(endPosition, writeLimitPosition + growth * DRAIN_PERCENT / 100);
        return submittedPosition < writeLimitPosition;
    }
}
