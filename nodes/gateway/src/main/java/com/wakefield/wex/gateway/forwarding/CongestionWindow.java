package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The limit on the cost of the inputs that a gateway has in flight to one partition. It shrinks only in an
 * {@linkplain OverloadDetector overload}, so the backlog of a pause is never refused needlessly.
 *
 * <p>All that was in flight when an input was sent has been answered within that input's latency. Scaling that cost to
 * the latency with a queue of {@link #TARGET_QUEUE_NS} gives the size that keeps the bottleneck busy, as in FAST TCP.
 * The rest of an overload waits at the gateway, where it is shared fairly and is cheap to refuse.
 */
public final class CongestionWindow {
    /** Leaves the rest of the queue limit for the wait at the gateway, and for the iterations on an answer's way. */
    public static final long TARGET_QUEUE_NS = MICROSECONDS.toNanos(1_500);

    /** The target while a queue may still be a backlog. Other gateways may not be limiting, and would take the rest. */
    private static final long BACKLOG_TARGET_QUEUE_NS = MICROSECONDS.toNanos(2_500);

    /** Each gateway adds up to this to its size, so the shares of the gateways converge. */
    static final int MIN_SIZE = 32;

    /** Before the first sign of a queue, a burst goes out no faster than a partition could match it. */
    private static final long MAX_COST_PER_MS = 4_000;

    private static final long MAX_BURST_NS = MILLISECONDS.toNanos(2);

    /** A shorter pause leaves less than the target in the queue. */
    private static final long MIN_PAUSE_NS = TARGET_QUEUE_NS;

    /** A primary that lags its backups has a queue that is in no latency. On a short path, the size would oscillate. */
    private static final long MIN_PATH_NS = MILLISECONDS.toNanos(3);

    /** A replica states the longest of its queues, but an input passes a socket and a matcher. */
    private static final int QUEUE_COUNT = 2;

    private static final long MAX_JITTER_NS = MICROSECONDS.toNanos(500);

    /** Syncs and paced writes take up to this much longer under load, without any queue. */
    private static final long MAX_LOAD_LATENCY_NS = MILLISECONDS.toNanos(5);

    private static final int UNLIMITED = Integer.MAX_VALUE;
    private static final int RESTART_FACTOR = 4;

    private final OverloadDetector detector = new OverloadDetector();
    private int size = UNLIMITED;
    private boolean hasLateAnswer;

    /** Returns the limit while the oldest input in flight has the age {@code oldestAgeNs}. */
    public int getSize(long oldestAgeNs) {
        return Math.min(size, computeMaxSize(oldestAgeNs));
    }

    public boolean isOverloaded() {
        return detector.isOverloaded();
    }

    /** Returns the limit of a window that has seen no queue. */
    public static int computeMaxSize(long oldestAgeNs) {
        return (int) Math.min(UNLIMITED, MAX_COST_PER_MS * (MAX_BURST_NS + oldestAgeNs) / MILLISECONDS.toNanos(1));
    }

    /** The primary has refused an order because of its wait, or has announced that it would. */
    public void onLateAnswer() {
        hasLateAnswer = true;
    }

    public void onSend(int cost) {
        detector.onSend(cost);
    }

    /**
     * Adjusts the size to an answered input. A queue that shrinks by itself does not lower it.
     *
     * @param costAtSend the cost in flight when it was sent, its own included
     * @param previousCost the cost in flight before this answer
     * @param cost the cost in flight now
     * @param minLatencyNs the lowest recent latency
     * @param measuredNs the longest wait that a node has measured
     * @param wasFull whether an input has had to wait since it was sent
     */
    public void onAnswer(
            int costAtSend,
            int previousCost,
            int cost,
            long latencyNs,
            long minLatencyNs,
            long measuredNs,
            boolean wasFull,
            long nowNs) {
        long excessNs = latencyNs - minLatencyNs;
        // No node measures a queue in the network. Without a recent pause, only such a queue explains a long latency.
        long longestNs = Math.max(measuredNs, detector.hasRecentPause(nowNs) ? 0 : excessNs - MAX_LOAD_LATENCY_NS);
        boolean isRefusing = hasLateAnswer && measuredNs >= TARGET_QUEUE_NS;
        hasLateAnswer = false;
        detector.onAnswer(longestNs, isRefusing, previousCost >= size, nowNs);

        long queuedNs = longestNs;
        long targetNs = BACKLOG_TARGET_QUEUE_NS;
        if (isRefusing || !detector.mayBeBacklog(nowNs)) {
            queuedNs = Math.max(longestNs, Math.min(excessNs - MAX_JITTER_NS, QUEUE_COUNT * measuredNs));
            targetNs = TARGET_QUEUE_NS;
        }
        boolean isGrowing = cost >= costAtSend && (size == UNLIMITED || !detector.isOverloaded());
        boolean isQueueLasting = queuedNs > targetNs && (wasFull || isGrowing || isRefusing);
        if (isQueueLasting) {
            detector.onQueueGrowth(nowNs);
        }

        long pathNs = Math.max(MIN_PATH_NS, latencyNs - queuedNs);
        long targetSize =
                Math.max(MIN_SIZE, (costAtSend * (pathNs + targetNs) + MIN_SIZE * latencyNs) / (pathNs + queuedNs));
        if (!detector.isOverloaded()) {
            setSize(wasFull ? Math.max(size, MIN_SIZE + 2L * costAtSend) : UNLIMITED);
        } else if (isQueueLasting) {
            setSize(targetSize);
        } else if (wasFull) {
            setSize(Math.max(size, targetSize));
        }
    }

    /** No answer has been handled for {@code durationNs}. */
    public void onPause(long durationNs, long nowNs) {
        if (durationNs > MIN_PAUSE_NS) {
            detector.onPause(nowNs);
        }
    }

    /**
     * The socket is full with {@code cost} in flight. Behind it, the inputs of all sessions would wait in one queue.
     */
    public void onWriteBlocked(int cost, long nowNs) {
        detector.onQueueGrowth(nowNs);
        if (detector.isOverloaded()) {
            setSize(Math.min(size, Math.max(MIN_SIZE, cost / 2)));
        }
    }

    /** Cancels have been held during an outage, with {@code cost} in flight. They must not leave in one burst. */
    public void restart(int cost) {
        setSize(Math.min(size, MIN_SIZE + (long) RESTART_FACTOR * cost));
        detector.endOverload();
    }

    private void setSize(long newSize) {
        size = (int) Math.min(UNLIMITED, newSize);
    }
}
