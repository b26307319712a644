package com.wakefield.wex.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayDeque;

/**
 * Limits the packet rate of one event loop on a slow network. A virtual network processes each packet after the write
 * has returned, so the loop would keep sending small packets until they queue up and are dropped.
 *
 * <p>Paced connections are written together, in rounds. Each round is charged an estimate of its cost, and the next one
 * waits until that time has passed. An idle loop therefore writes at once, and batches grow with the number of active
 * connections. See journal/write-pacing.md.
 */
final class WritePacer {
    /** Faster connections are never paced: the delay would be a large share of their latency. */
    static final long MIN_PACED_ROUND_TRIP_NS = MICROSECONDS.toNanos(400);

    private static final long ROUND_COST_NS = MICROSECONDS.toNanos(150);

    /** Lets a few rounds follow each other without a delay. */
    private static final long BURST_ALLOWANCE_NS = MICROSECONDS.toNanos(500);

    private final ArrayDeque<Connection> unflushedConnections = new ArrayDeque<>();
    private long pendingCostNs;
    private long nextRoundNs = Long.MIN_VALUE;

    void scheduleFlush(Connection connection) {
        unflushedConnections.add(connection);
        pendingCostNs += connection.getWriteCostNs();
    }

    /** Returns the time of the next round, or {@link Timer#NEVER} if there is nothing to write. */
    long getDeadlineNs(long nowNs) {
        return unflushedConnections.isEmpty() ? Timer.NEVER : Math.max(nowNs, nextRoundNs);
    }

    /** Writes a round if one is due, and returns the number of its connections. */
    int flushIfDue(long nowNs) {
        if (getDeadlineNs(nowNs) > nowNs) {
            return 0;
        }
        int writeCount = unflushedConnections.size();
        nextRoundNs = Math.max(nextRoundNs, nowNs - BURST_ALLOWANCE_NS) + ROUND_COST_NS + pendingCostNs;
        pendingCostNs = 0;
        Connection.flushAll(unflushedConnections);
        return writeCount;
    }
}
