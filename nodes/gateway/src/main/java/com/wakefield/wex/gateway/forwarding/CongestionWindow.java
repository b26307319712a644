package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The limit on the cost of the inputs that a gateway has in flight to one partition. It applies only once the nodes
 * measure a queue, on their running clocks. So distance, a late sync or a pause never lowers it.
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

    private static final long MAX_PAUSE_NS = MILLISECONDS.toNanos(20);

    /** At three quarters of the capacity, the backlog of a pause drains in three times its duration. */
    private static final int DRAIN_FACTOR = 3;

    private static final long PAUSE_RETENTION_NS = MILLISECONDS.toNanos(2_000);

    /** Where pauses occur, a shorter queue is left alone: the primary refuses nothing for it, and a limit would. */
    private static final long OVERLOAD_QUEUE_NS = MICROSECONDS.toNanos(3_500);

    private static final long IDLE_QUEUE_NS = TARGET_QUEUE_NS / 2;
    private static final long NO_QUEUE = Long.MAX_VALUE;
    private static final long LIMITING = Long.MIN_VALUE;
    private static final int UNLIMITED = Integer.MAX_VALUE;
    private static final int RESTART_FACTOR = 4;

    private int size = UNLIMITED;
    private boolean isSlowStart;
    private long pauseNs;
    private long pauseEndNs;

    /** Since when every answer has shown a queue, or {@link #LIMITING} from the first decrease until no input waits. */
    private long queueStartNs = NO_QUEUE;

    /** Returns the limit while the oldest input in flight has the age {@code oldestAgeNs}. */
    public int getSize(long oldestAgeNs) {
        return Math.min(size, computeMaxSize(oldestAgeNs));
    }

    /** Returns whether no queue has appeared since {@link #restart}, and inputs still wait. */
    public boolean isSlowStart() {
        return isSlowStart;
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
        long pathNs = Math.max(0, latencyNs - queuedNs);
        long targetSize = MIN_SIZE + costAtSend * (pathNs + TARGET_QUEUE_NS) / Math.max(1, pathNs + queuedNs);
        long recentPauseNs = getRecentPauseNs(nowNs);
        boolean isLimiting = queueStartNs == LIMITING;
        if (queuedNs > (isLimiting || recentPauseNs == 0 ? TARGET_QUEUE_NS : OVERLOAD_QUEUE_NS)) {
            queueStartNs = Math.min(queueStartNs, nowNs);
            if ((wasFull || cost >= costAtSend) && queueStartNs <= nowNs - DRAIN_FACTOR * recentPauseNs) {
                setSize(targetSize);
                queueStartNs = LIMITING;
                isSlowStart = false;
            }
        } else if (!wasFull) {
            queueStartNs = NO_QUEUE;
            isSlowStart = false;
            setSize(2L * size);
        } else {
            if (!isLimiting && queuedNs <= TARGET_QUEUE_NS) {
                queueStartNs = NO_QUEUE;
            }
            // On a path with pauses, a size that fits the mean latency can leave the bottleneck idle for good.
            boolean doubles = isSlowStart || (recentPauseNs > 0 && queuedNs < IDLE_QUEUE_NS);
            long doubledSize = MIN_SIZE + 2L * costAtSend;
            setSize(Math.max(size, doubles ? doubledSize : Math.min(doubledSize, targetSize)));
        }
    }

    /**
     * No answer has been handled for {@code durationNs}. Where this path pauses, so do other gateways and members,
     * whose backlogs look like the start of an overload. So a queue then lowers the size only if it outlasts the
     * backlog of such a pause.
     */
    public void onPause(long durationNs, long nowNs) {
        if (durationNs > MIN_PAUSE_NS) {
            // The longest pause counts, and fades with each shorter one.
            pauseNs = Math.min(MAX_PAUSE_NS, Math.max(durationNs, getRecentPauseNs(nowNs) * 7 / 8));
            pauseEndNs = nowNs;
        }
    }

    /**
     * The socket is full with {@code cost} in flight. Behind it, the inputs of all sessions would wait in one queue.
     */
    public void onWriteBlocked(int cost, long nowNs) {
        if (nowNs - pauseEndNs >= getRecentPauseNs(nowNs)) {
            setSize(Math.min(size, Math.max(MIN_SIZE, cost / 2)));
            isSlowStart = false;
        }
    }

    /** Cancels have been held during an outage, with {@code cost} in flight. They must not leave in one burst. */
    public void restart(int cost) {
        setSize(Math.min(size, MIN_SIZE + (long) RESTART_FACTOR * cost));
        isSlowStart = true;
        queueStartNs = LIMITING;
    }

    private long getRecentPauseNs(long nowNs) {
        return nowNs - pauseEndNs < PAUSE_RETENTION_NS ? pauseNs : 0;
    }

    private void setSize(long newSize) {
        size = (int) Math.min(UNLIMITED, newSize);
    }
}
