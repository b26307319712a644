package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.timing.OrderLimits;

/**
 * Tells an overload of one partition from the backlog of a pause. Both are a queue, but a backlog drains by itself, and
 * the load that this gateway forwards has not risen. See journal/overload-detection.md.
 *
 * <p>An overload begins at the first queue after a rise of the load, or when a queue stays near the limit. It lasts
 * while the window is full for most of the time. All times are on the running clock.
 */
final class OverloadDetector {
    /** The backlog of a pause of 15 ms is near the limit for less than this, up to 70% of the capacity. */
    private static final long MIN_OVERLOAD_NS = MILLISECONDS.toNanos(15);

    /** Several pauses in a row pass for an overload, but it ends within this time. */
    private static final long MAX_BACKLOG_DURATION_NS = MILLISECONDS.toNanos(100);

    /** The backlog of one pause has drained after this time. */
    private static final long PAUSE_RETENTION_NS = 2 * MIN_OVERLOAD_NS;

    /** Below the capacity, jitter alone fills a small window for about half of the time. */
    private static final int FREE_WINDOW_WEIGHT = 3;

    /** A sender's pause ends an overload too. Soon afterwards, a queue shows one this many times faster. */
    private static final int RECURRENCE_WEIGHT = 5;

    /** Replicas acknowledge at least this often. A longer silence shows no overload. */
    private static final long MAX_SAMPLE_NS = MILLISECONDS.toNanos(2);

    /** Several pauses long, so that a sender's burst only makes up for its silence. */
    private static final long LOAD_TIME_CONSTANT_NS = MILLISECONDS.toNanos(64);

    /** The load has risen when it is ahead of its mean by as much as that sends in this time. */
    private static final long MIN_EXCESS_NS = MILLISECONDS.toNanos(12);

    private long sampleEndNs;
    private long pauseEndNs = Long.MIN_VALUE;
    private long backlogEndNs;
    private long recurrenceEndNs = Long.MIN_VALUE;
    private int sampleCost;
    private double meanCostPerNs;

    /** The cost that was sent beyond {@link #meanCostPerNs}, with exponential decay. */
    private double excessCost;

    /** The time with signs of an overload less the time without, from 0 to {@link #MIN_OVERLOAD_NS}. */
    private long overloadNs;

    /** Holds from when {@link #overloadNs} has reached its maximum until it is 0. */
    private boolean isOverloaded;

    boolean isOverloaded() {
        return isOverloaded;
    }

    /** Returns whether the overload is recent and no rise of the load explains it. */
    boolean mayBeBacklog(long nowNs) {
        return isOverloaded && nowNs < backlogEndNs;
    }

    boolean hasRecentPause(long nowNs) {
        return nowNs < pauseEndNs;
    }

    void onSend(int cost) {
        sampleCost += cost;
    }

    /** This process has been paused, or the partition silent. */
    void onPause(long nowNs) {
        pauseEndNs = nowNs + PAUSE_RETENTION_NS;
    }

    /**
     * An answer has shown a queue of {@code queuedNs}, for which the primary {@code isRefusing} orders or not, and has
     * found the window full if {@code isFull}.
     */
    void onAnswer(long queuedNs, boolean isRefusing, boolean isFull, long nowNs) {
        long elapsedNs = nowNs - sampleEndNs;
        sampleEndNs = nowNs;
        updateLoad(Math.min(elapsedNs, LOAD_TIME_CONSTANT_NS));
        long sampleNs = Math.min(elapsedNs, MAX_SAMPLE_NS);
        if (isOverloaded) {
            setOverloadNs(overloadNs + (isRefusing || isFull ? sampleNs : -FREE_WINDOW_WEIGHT * sampleNs));
            recurrenceEndNs = nowNs + MAX_BACKLOG_DURATION_NS;
        } else {
            int weight = nowNs < recurrenceEndNs ? RECURRENCE_WEIGHT : 1;
            boolean isNearLimit = isRefusing || queuedNs > OrderLimits.MAX_BACKLOG_NS;
            setOverloadNs(overloadNs + (isNearLimit ? weight * sampleNs : -sampleNs));
            backlogEndNs = nowNs + MAX_BACKLOG_DURATION_NS;
        }
    }

    /** A queue is growing, in the partition or in the link's socket. */
    void onQueueGrowth(long nowNs) {
        if (!isOverloaded && !hasRecentPause(nowNs) && excessCost + sampleCost > meanCostPerNs * MIN_EXCESS_NS) {
            setOverloadNs(MIN_OVERLOAD_NS);
            backlogEndNs = nowNs;
        }
    }

    void endOverload() {
        setOverloadNs(0);
    }

    private void updateLoad(long durationNs) {
        double extraCost = sampleCost - meanCostPerNs * durationNs;
        excessCost = excessCost * (1 - (double) durationNs / LOAD_TIME_CONSTANT_NS) + extraCost;
        meanCostPerNs += extraCost / LOAD_TIME_CONSTANT_NS;
        sampleCost = 0;
    }

    private void setOverloadNs(long valueNs) {
        overloadNs = Math.max(0, Math.min(MIN_OVERLOAD_NS, valueNs));
        isOverloaded = isOverloaded ? overloadNs > 0 : overloadNs == MIN_OVERLOAD_NS;
    }
}
