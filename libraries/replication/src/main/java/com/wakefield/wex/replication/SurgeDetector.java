package com.wakefield.wex.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Detects that a node's logs together grow by more than 16 MiB/s. Background work then leaves the CPUs and the disk to
 * them.
 */
public final class SurgeDetector {
    private static final long SAMPLE_BYTES = 4 << 20;
    private static final long MAX_SAMPLE_DURATION_NS = MILLISECONDS.toNanos(250);

    /** Outlasts a failover, during which the journal does not grow. */
    private static final long HOLD_NS = SECONDS.toNanos(2);

    private long samplePosition;
    private long sampleStartNs;
    private long surgeEndNs = Long.MIN_VALUE;

    public void recordPosition(long nowNs, long totalLength) {
        if (totalLength - samplePosition >= SAMPLE_BYTES) {
            if (nowNs - sampleStartNs < MAX_SAMPLE_DURATION_NS) {
                surgeEndNs = nowNs + HOLD_NS;
            }
            samplePosition = totalLength;
            sampleStartNs = nowNs;
        }
    }

    public boolean isSurging(long nowNs) {
        return nowNs < surgeEndNs;
    }
}
