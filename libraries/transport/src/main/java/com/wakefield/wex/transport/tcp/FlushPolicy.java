package com.wakefield.wex.transport.tcp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Limits the packet rate of one event loop on a slow network. Paced connections are written together, in rounds. Each
 * round is charged an estimate of its cost, and the next one waits until that time has passed. See
 * journal/write-pacing.md.
 */
final class FlushPolicy {
    /** Faster connections are never paced: the delay would be a large share of their latency. */
    static final long MIN_PACED_ROUND_TRIP_NS = MICROSECONDS.toNanos(400);

    private static final long ROUND_COST_NS = MICROSECONDS.toNanos(150);

    /** Lets a few rounds follow each other without a delay. */
    private static final long BURST_ALLOWANCE_NS = MICROSECONDS.toNanos(500);

    private long pendingCostNs;
    private long nextRoundNs = Long.MIN_VALUE;

    void addPendingWrite(long costNs) {
        pendingCostNs += costNs;
    }

    long getNextRoundNs() {
        return nextRoundNs;
    }

    void startRound(long nowNs) {
        nextRoundNs = Math.max(nextRoundNs, nowNs - BURST_ALLOWANCE_NS) + ROUND_COST_NS + pendingCostNs;
        pendingCostNs = 0;
    }
}
