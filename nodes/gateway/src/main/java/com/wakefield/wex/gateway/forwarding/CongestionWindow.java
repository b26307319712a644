package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.timing.RunningClock;

/**
 * The limit on the cost of the inputs that a gateway has in flight to one partition. On a path with pauses, it applies
 * only once the partition itself has been refusing orders for a while, so a backlog is never refused needlessly. On any
 * other path a queue can only be an overload, and it applies at once. See journal/congestion-window.md.
 *
 * <p>All that was in flight when an input was sent has been answered within that input's latency. Scaling that cost to
 * the latency with a queue of {@link #TARGET_QUEUE_NS} gives the size that keeps the bottleneck busy, as in FAST TCP.
 * The rest of an overload waits at the gateway, where it is shared fairly and is cheap to refuse.
 */
public final class CongestionWindow {
    /** Leaves the rest of the queue limit for the wait at the gateway, and for the iterations on an answer's way. */
    public static final long TARGET_QUEUE_NS = MICROSECONDS.toNanos(1_500);

    /** Each gateway adds this to its size, so the shares of the gateways converge. */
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

    private static final long IDLE_QUEUE_NS = TARGET_QUEUE_NS / 2;
    private static final int UNLIMITED = Integer.MAX_VALUE;
    private static final int RESTART_FACTOR = 4;

    private int size = UNLIMITED;
    private long quietFromNs = Long.MIN_VALUE;
    private long answerNs;
    private boolean hasLateAnswer;

    /**
     * Rises with the time in which answers exceed the queue limit, and falls while the window or the partition has
     * room.
     */
    private long overloadNs;

    /** Returns the limit while the oldest input in flight has the age {@code oldestAgeNs}. */
    public int getSize(long oldestAgeNs) {
        return Math.min(size, computeMaxSize(oldestAgeNs));
    }

    /** Returns whether a recent queue or refusal shows that a full window may be the partition's limit. */
    public boolean hasRecentOverload() {
        return overloadNs > 0;
    }

    /** The answer of an order or a cancel states a wait above the queue limit. */
    public void onLateAnswer() {
        hasLateAnswer = true;
    }

    /** Returns the limit of a window that has seen no queue. */
    public static int computeMaxSize(long oldestAgeNs) {
        return (int) Math.min(UNLIMITED, MAX_COST_PER_MS * (MAX_BURST_NS + oldestAgeNs) / MILLISECONDS.toNanos(1));
    }

    /**
     * Adjusts the size to an answered input. A queue that shrinks by itself does not lower it.
     *
     * @param costAtSend the cost in flight when it was sent, its own included
     * @param cost the cost in flight now
     * @param queuedNs the part of {@code latencyNs} that it has waited in running nodes
     * @param wasFull whether an input has had to wait since it was sent
     */
    public void onAnswer(int costAtSend, int cost, long latencyNs, long queuedNs, boolean wasFull, long nowNs) {
        long sampleNs = Math.min(nowNs - answerNs, MAX_SAMPLE_NS);
        answerNs = nowNs;
        if (hasLateAnswer && queuedNs > TARGET_QUEUE_NS) {
            overloadNs = Math.min(MIN_OVERLOAD_NS, overloadNs + sampleNs);
        } else if (!wasFull || queuedNs < IDLE_QUEUE_NS) {
            overloadNs = Math.max(0, overloadNs - sampleNs);
        }
        hasLateAnswer = false;

        long pathNs = Math.max(0, latencyNs - queuedNs);
        long targetSize = MIN_SIZE + costAtSend * (pathNs + TARGET_QUEUE_NS) / Math.max(1, pathNs + queuedNs);
        if (queuedNs > TARGET_QUEUE_NS && isOverloaded(nowNs)) {
            if (wasFull || cost >= costAtSend) {
                setSize(targetSize);
                overloadNs = MIN_OVERLOAD_NS;
            }
        } else if (!wasFull) {
            setSize(2L * size);
        } else {
            long doubledSize = MIN_SIZE + 2L * costAtSend;
            setSize(Math.max(size, hasRecentOverload() ? Math.min(doubledSize, targetSize) : doubledSize));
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
        if (isOverloaded(nowNs)) {
            setSize(Math.min(size, Math.max(MIN_SIZE, cost / 2)));
            overloadNs = MIN_OVERLOAD_NS;
        }
    }

    /** Cancels have been held during an outage, with {@code cost} in flight. They must not leave in one burst. */
    public void restart(int cost) {
        setSize(Math.min(size, MIN_SIZE + (long) RESTART_FACTOR * cost));
        overloadNs = 0;
    }

    /**
     * Returns an input's wait in queues. The nodes have measured {@code measuredNs}, which misses the queues between
     * them. Without recent pauses, nothing else explains a latency that is {@code excessNs} above the lowest.
     */
    public long estimateQueuedNs(long measuredNs, long excessNs, long nowNs) {
        return nowNs >= quietFromNs ? Math.max(measuredNs, excessNs - RunningClock.MAX_STEP_NS) : measuredNs;
    }

    /** Returns whether a queue cannot be the backlog of a pause. */
    private boolean isOverloaded(long nowNs) {
        return overloadNs == MIN_OVERLOAD_NS || nowNs >= quietFromNs;
    }

    private void setSize(long newSize) {
        size = (int) Math.min(UNLIMITED, newSize);
    }
}
