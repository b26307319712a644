package com.wakefield.wex.replication.log;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when a log that is derived from the journal may use the disk. In a surge it waits until its backlog exceeds a
 * budget. Beyond that, like a LEDBAT sender, it yields while the journal's syncs take longer than their minimum. A
 * backlog drains gradually. See journal/deferred-writes.md.
 */
public final class OutputPacer {
    private static final long MAX_QUEUEING_DELAY_NS = MICROSECONDS.toNanos(2_500);

    private static final int SMOOTHING_DIVISOR = 16;

    /** A backlog is written this much faster than the log grows. */
    private static final int DRAIN_PERCENT = 150;

    /** After a surge, a backlog also shrinks by one byte in this time, or 20 MB/s. */
    private static final long DRAIN_NS_PER_BYTE = 50;

    /**
     * Or 200 MB/s once the log has not grown for {@link #MIN_IDLE_NS}, so that the files are complete soon after the
     * close.
     */
    private static final long IDLE_DRAIN_NS_PER_BYTE = 5;

    private static final long MIN_IDLE_NS = SECONDS.toNanos(1);

    /** The minimum rises by this fraction per sample, so that it follows a permanent change within a minute. */
    private static final int MINIMUM_GROWTH_DIVISOR = 1 << 16;

    private final long deferredLength;
    private long smoothedSyncNs;
    private long minSyncNs = Long.MAX_VALUE / 2;
    private long writeLimitPosition;
    private long lastEndPosition;
    private long lastGrowthNs;
    private long lastCallNs;
    private boolean surging;

    /** In a surge, the last {@code deferredLength} bytes of the log are not written. */
    public OutputPacer(long deferredLength) {
        this.deferredLength = deferredLength;
    }

    /** Records the time from an append to the journal until its sync ended. */
    void recordSync(long latencyNs) {
        smoothedSyncNs += (latencyNs - smoothedSyncNs) / SMOOTHING_DIVISOR;
        minSyncNs = Math.min(minSyncNs + minSyncNs / MINIMUM_GROWTH_DIVISOR, latencyNs);
    }

    public void setSurging(boolean surging) {
        this.surging = surging;
    }

    /** Returns whether a write may start at {@code submittedPosition}. */
    public boolean mayWrite(long nowNs, long submittedPosition, long endPosition) {
        if (endPosition != lastEndPosition) {
            lastGrowthNs = nowNs;
        }
        long drainNsPerByte = nowNs - lastGrowthNs < MIN_IDLE_NS ? DRAIN_NS_PER_BYTE : IDLE_DRAIN_NS_PER_BYTE;
        long creditLength = (endPosition - lastEndPosition) * DRAIN_PERCENT / 100
                + (surging ? 0 : Math.max(0, nowNs - lastCallNs) / drainNsPerByte);
        lastEndPosition = endPosition;
        lastCallNs = nowNs;
        if (surging
                && (endPosition - submittedPosition <= deferredLength
                        || smoothedSyncNs - minSyncNs > MAX_QUEUEING_DELAY_NS)) {
            writeLimitPosition = Math.min(writeLimitPosition, submittedPosition);
            return false;
        }
        writeLimitPosition = Math.min(endPosition, writeLimitPosition + creditLength);
        return submittedPosition < writeLimitPosition;
    }

    /** Records a write that did not wait for {@link #mayWrite}, so that later ones are not delayed for it. */
    public void recordUnpacedWrite(long submittedPosition) {
        writeLimitPosition = Math.max(writeLimitPosition, submittedPosition);
    }
}
