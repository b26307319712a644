package com.wakefield.wex.matching.sweep;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.ReportWriter;
import com.wakefield.wex.matching.Session;
import com.wakefield.wex.protocol.MarketRules;

/**
 * Limits the share of the matcher's time that deep sweeps take, for each session and in total. A gateway cannot do
 * this: it would learn the cost of an order only after journaling thousands more.
 */
public final class SweepMeter {
    private final MarketState state;
    private final ReportWriter reports;

    /** The most resting orders or levels that one pass of the current request has visited beyond the free ones. */
    private int chargedCount;

    public SweepMeter(MarketState state, ReportWriter reports) {
        this.state = state;
        this.reports = reports;
    }

    /** Returns the number of resting orders that a request may visit without adding to a debt. */
    public int getFreeCount() {
        return state.rules.maxSweepOrders() / MarketRules.FREE_SWEEP_DIVISOR;
    }

    public void recordPass(int visitedCount) {
        if (visitedCount - getFreeCount() > chargedCount) {
            chargedCount = visitedCount - getFreeCount();
        }
    }

    /**
     * Each order that a sweep meets was an input of its own, but a renewed slice was not. So only the first is free.
     */
    public void recordRenewals(int sliceCount) {
        if (sliceCount - 1 > chargedCount && state.rules.chargesRenewedSlices()) {
            chargedCount = sliceCount - 1;
        }
    }

    /** Adds the passes since the last call to the debts of {@code session}, its member and the partition. */
    public void chargeSession(Session session) {
        if (chargedCount > 0) {
            session.sweepLimiter.addOrders(chargedCount, reports.getTimestampNs(), state.rules.maxSweepOrders());
            // Over the limit, every pass is short. Charging those would let the debt grow without bound.
            if (!state.rules.checksWholeSweep() || !isPartitionOverLimit(session)) {
                state.sweepLimiter.addOrders(chargedCount, reports.getTimestampNs(), state.rules.maxSweepOrders());
            }
            if (state.rules.hasMemberSweepDebts()) {
                state.memberSweepDebts.addOrders(
                        session.memberId, chargedCount, reports.getTimestampNs(), state.rules.maxSweepOrders());
            }
            chargedCount = 0;
        }
    }

    /**
     * Members that keep sweeping take the partition's debt at most one sweep above the limit. So twice the limit for
     * the others leaves them room.
     */
    public boolean isPartitionOverLimit(Session session) {
        if (!isOverLimit(state.sweepLimiter)) {
            return false;
        }
        long nowNs = reports.getTimestampNs();
        int sweepLimit = state.rules.maxSweepOrders();
        return !state.rules.hasMemberSweepDebts()
                || state.memberSweepDebts.exceedsLimit(session.memberId, nowNs, sweepLimit)
                || state.sweepLimiter.getOrderCount(nowNs, sweepLimit) > 2L * sweepLimit;
    }

    public boolean isOverLimit(SweepRateLimiter limiter) {
        return limiter.exceedsLimit(reports.getTimestampNs(), state.rules.maxSweepOrders());
    }
}
