package com.wakefield.wex.load.measurement;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the longest time during which one partition was being sent orders and acknowledged none. A gap starts with the
 * first request after an acknowledgement, on any session, and ends with the next acknowledgement.
 *
 * <p>All sending threads share one instance without a lock. Each write moves a cache line between cores, so they pass
 * times through {@link #roundTime}, which limits the rate of writes whatever the rate of messages.
 */
public final class AckGapTracker {
    /** If every request was refused and none follows within this time, the partition is no longer being sent orders. */
    private static final long IDLE_TIMEOUT_NS = SECONDS.toNanos(1);

    /** A power of 2. A gap is wrong by less than this. */
    private static final long RESOLUTION_NS = 128 * 1024;

    private final AtomicLong gapStartNs = new AtomicLong(-1);
    private final AtomicLong lastAckNs = new AtomicLong(-1);
    private final AtomicLong lastSendNs = new AtomicLong(-1);
    private final AtomicLong lastRefusalNs = new AtomicLong(-1);
    private final AtomicLong maxGapNs = new AtomicLong();

    static long roundTime(long nowNs) {
        return nowNs & -RESOLUTION_NS;
    }

    void onSend(long nowNs) {
        long previousSendNs = lastSendNs.get();
        if (nowNs > previousSendNs) {
            long refusalNs = lastRefusalNs.get();
            boolean wasIdle = refusalNs >= previousSendNs && nowNs - refusalNs > IDLE_TIMEOUT_NS;
            if (wasIdle || gapStartNs.get() <= lastAckNs.get()) {
                raiseValue(gapStartNs, nowNs);
            }
            raiseValue(lastSendNs, nowNs);
        }
    }

    void onAck(long nowNs) {
        if (nowNs > lastAckNs.get()) {
            extendGap(nowNs);
            raiseValue(lastAckNs, nowNs);
        }
    }

    /** Notes that a request got busy or unavailable, or has timed out. */
    void onRefusal(long nowNs) {
        extendGap(nowNs);
        raiseValue(lastRefusalNs, nowNs);
    }

    public long getMaxGapNs() {
        return maxGapNs.get();
    }

    private void extendGap(long nowNs) {
        long startNs = gapStartNs.get();
        if (startNs > lastAckNs.get()) {
            raiseValue(maxGapNs, nowNs - startNs);
        }
    }

    private static void raiseValue(AtomicLong maximum, long value) {
        if (value > maximum.get()) {
            maximum.accumulateAndGet(value, Math::max);
        }
    }
}
