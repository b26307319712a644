package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.MarketRules;

/**
 * Limits the share of the matcher's time that one session's sweeps take, with a leaky bucket on the journal's
 * timestamps. A gateway cannot do this: it would learn the cost of an order only after journaling thousands more.
 */
final class SweepMeter {
    /** After this time any debt is 0. Clamping to it prevents an overflow. */
    private static final long MAX_ELAPSED_NS = 10 * MarketRules.SWEEP_DEBT_PERIOD_NS;

    private final MarketState state;
    private final ReportWriter reports;

    /** The most resting orders or levels that one pass of the current request has visited beyond the free ones. */
    private int chargedCount;

    SweepMeter(MarketState state, ReportWriter reports) {
        this.state = state;
        this.reports = reports;
    }

    void recordPass(int visitedCount) {
        int freeCount = state.rules.maxSweepOrders() / MarketRules.FREE_SWEEP_DIVISOR;
        if (visitedCount - freeCount > chargedCount) {
            chargedCount = visitedCount - freeCount;
        }
    }

    /** Adds the passes since the last call to the debt of {@code session}. */
    void chargeSession(Session session) {
        if (chargedCount > 0) {
            session.sweepDebt = getDebt(session) + chargedCount;
            session.sweepDebtTimestampNs = reports.getTimestampNs();
            chargedCount = 0;
        }
    }

    boolean isOverLimit(Session session) {
        return session.sweepDebt > state.rules.maxSweepOrders() && getDebt(session) > state.rules.maxSweepOrders();
    }

    private long getDebt(Session session) {
        // With the absolute value, a clock that steps back does not block the session until it has caught up.
        long elapsedNs = Math.min(MAX_ELAPSED_NS, Math.abs(reports.getTimestampNs() - session.sweepDebtTimestampNs));
        return Math.max(
                0, session.sweepDebt - elapsedNs * state.rules.maxSweepOrders() / MarketRules.SWEEP_DEBT_PERIOD_NS);
    }
}
