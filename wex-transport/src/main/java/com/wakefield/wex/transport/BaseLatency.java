package com.wakefield.wex.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** The lowest recent latency of a path. That much of a latency is distance, and the rest is queueing. */
public final class BaseLatency {
    private static final long PERIOD_NS = SECONDS.toNanos(2);
    private static final long MAX_NS = MILLISECONDS.toNanos(250);

    private long minNs;
    private long previousMinNs;
    private long periodEndNs;

    public void addSample(long latencyNs, long nowNs) {
        if (nowNs >= periodEndNs) {
            periodEndNs = nowNs + PERIOD_NS;
            previousMinNs = minNs == 0 ? latencyNs : minNs;
            minNs = latencyNs;
        }
        minNs = Math.min(minNs, latencyNs);
    }

    /** Returns the minimum of the last two periods that have a sample, or 0 before the first sample. */
    public long getNs() {
        return Math.min(MAX_NS, Math.min(minNs, previousMinNs));
    }
}
