package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The limit on the cost of the inputs that a gateway has in flight to one partition. On a path with pauses, it applies
 * only once the partition itself has been refusing orders for a while, so a backlog is never refused needlessly. On any
 * other path a queue can only be an overload, and it applies at once. See journal/pause-backlogs.md.
 *
 * <p>All that was in flight when an input was sent has been answered within that input's latency. Scaling that cost to
 * the latency with a queue of {@link #TARGET_QUEUE_NS} gives the size that keeps the bottleneck busy, as in FAST TCP.
 * The rest of an overload waits at the gateway, where it is shared fairly and is cheap to refuse.
 */
public final class CongestionWindow {
    /** Leaves the rest of the queue limit for the wait at the gateway, and for the iterations on an answer's way. */
    public static final long TARGET_QUEUE_NS = MICROSECONDS.toNanos(1_500);

    /** Each gateway adds up to this to its size, so the shares of the gateways converge. */
    static final int MIN_SIZE = 32;

    /** Before the first sign of a queue, a burst goes out no faster than a partition could match it. */
    private static final long MAX_COST_PER_MS = 4_000;

    private static final long MAX_BURST_NS = MILLISECONDS.toNanos(2);

    /** A shorter pause leaves less than the target in the queue. */
    private static final long MIN_PAUSE_NS = TARGET_QUEUE_NS;

    private static final long PAUSE_RETENTION_NS = MILLISECONDS.toNanos(2_000);

    /** Refusing an order costs the primary nearly as much as accepting it, so only a gateway can shed an overload. */
    private static final long MIN_OVERLOAD_NS = MILLISECONDS.toNanos(5);

    /** Replicas acknowledge at least this often. A longer silence shows no overload. */
    private static final long MAX_SAMPLE_NS = MILLISECONDS.toNanos(2);

    /** A window that is full in front of an idle partition ends the overload this many times more slowly. */
    private static final int FULL_DECAY_DIVISOR = 8;

    /** A primary that lags its backups has a queue that is in no latency. On a short path, the size would oscillate. */
    private static final long MIN_PATH_NS = MILLISECONDS.toNanos(3);

    /** A replica states the longest of its queues, but an input passes a socket and a matcher. */
    private static final int QUEUE_COUNT = 2;

    private static final long MAX_QUIET_JITTER_NS = MICROSECONDS.toNanos(500);

    private static final int UNLIMITED = Integer.MAX_VALUE;
    private static final int RESTART_FACTOR = 4;

    private int size = UNLIMITED;
    private long quietFromNs = Long.MIN_VALUE;
    private long answerNs;
    private boolean hasLateAnswer;

    /** The time with signs of an overload less the time without, from 0 to {@link #MIN_OVERLOAD_NS}. */
    private long overloadNs;

    /** Holds from when {@link #overloadNs} has reached its maximum until it is 0. */
    private boolean isOverloaded;

    /** Returns the limit while the oldest input in flight has the age {@code oldestAgeNs}. */
    public int getSize(long oldestAgeNs) {
        return Math.min(size, computeMaxSize(oldestAgeNs));
    }

    public boolean isOverloaded() {
        return isOverloaded;
    }

    /** Returns the limit of a window that has seen no queue. */
    public static int computeMaxSize(long oldestAgeNs) {
        return (int) Math.min(UNLIMITED, MAX_COST_PER_MS * (MAX_BURST_NS + oldestAgeNs) / MILLISECONDS.toNanos(1));
    }

    /** The answer of an order or a cancel states a wait above the queue limit. */
    public void onLateAnswer() {
        hasLateAnswer = true;
    }

    /**
     * Adjusts the size to an answered input. A queue that shrinks by itself does not lower it.
     *
     * @param costAtSend the cost in flight when it was sent, its own included
     * @param cost the cost in flight now
     * @param minLatencyNs the lowest recent latency
     * @param measuredNs the longest wait that a node has measured
     * @param wasFull whether an input has had to wait since it was sent
     */
    public void onAnswer(
            int costAtSend, int cost, long latencyNs, long minLatencyNs, long measuredNs, boolean wasFull, long nowNs) {
        long queuedNs = estimateQueuedNs(measuredNs, latencyNs - minLatencyNs, nowNs);
        boolean isQueueLasting = queuedNs > TARGET_QUEUE_NS && (wasFull || cost >= costAtSend);
        updateOverload(measuredNs, wasFull, nowNs);
        if (isQueueLasting && isQuiet(nowNs)) {
            setOverloadNs(MIN_OVERLOAD_NS);
        }

        long pathNs = Math.max(MIN_PATH_NS, latencyNs - queuedNs);
        long targetSize = Math.max(
                MIN_SIZE, (costAtSend * (pathNs + TARGET_QUEUE_NS) + MIN_SIZE * latencyNs) / (pathNs + queuedNs));
        if (!isOverloaded) {
            setSize(wasFull ? Math.max(size, MIN_SIZE + 2L * costAtSend) : UNLIMITED);
        } else if (isQueueLasting) {
            setSize(targetSize);
        } else if (wasFull) {
            setSize(Math.max(size, targetSize));
        }
    }

    /**
     * No answer has been handled for {@code durationNs}. Where this path pauses, so do other gateways and members,
     * whose backlogs look like the start of an overload.
     */
    public void onPause(long durationNs, long nowNs) {
        if (durationNs > MIN_PAUSE_NS) {
            quietFromNs = nowNs + PAUSE_RETENTION_NS;
        }
    }

    /**
     * The socket is full with {@code cost} in flight. Behind it, the inputs of all sessions would wait in one queue.
     */
    public void onWriteBlocked(int cost, long nowNs) {
        if (isOverloaded || isQuiet(nowNs)) {
            setSize(Math.min(size, Math.max(MIN_SIZE, cost / 2)));
            setOverloadNs(MIN_OVERLOAD_NS);
        }
    }

    /** Cancels have been held during an outage, with {@code cost} in flight. They must not leave in one burst. */
    public void restart(int cost) {
        setSize(Math.min(size, MIN_SIZE + (long) RESTART_FACTOR * cost));
        setOverloadNs(0);
    }

    /** Without recent pauses, only queues explain a latency that is {@code excessNs} above the lowest. */
    private long estimateQueuedNs(long measuredNs, long excessNs, long nowNs) {
        long maxQueuedNs = excessNs - MAX_QUIET_JITTER_NS;
        return Math.max(measuredNs, isQuiet(nowNs) ? maxQueuedNs : Math.min(maxQueuedNs, QUEUE_COUNT * measuredNs));
    }

    private void updateOverload(long measuredNs, boolean wasFull, long nowNs) {
        long sampleNs = Math.min(nowNs - answerNs, MAX_SAMPLE_NS);
        if (measuredNs > TARGET_QUEUE_NS && (hasLateAnswer || (isOverloaded && wasFull))) {
            setOverloadNs(overloadNs + sampleNs);
        } else {
            setOverloadNs(overloadNs - (wasFull ? sampleNs / FULL_DECAY_DIVISOR : sampleNs));
        }
        answerNs = nowNs;
        hasLateAnswer = false;
    }

    private void setOverloadNs(long valueNs) {
        overloadNs = Math.max(0, Math.min(MIN_OVERLOAD_NS, valueNs));
        isOverloaded = isOverloaded ? overloadNs > 0 : overloadNs == MIN_OVERLOAD_NS;
    }

    private boolean isQuiet(long nowNs) {
        return nowNs >= quietFromNs;
    }

    private void setSize(long newSize) {
        size = (int) Math.min(UNLIMITED, newSize);
    }
}
