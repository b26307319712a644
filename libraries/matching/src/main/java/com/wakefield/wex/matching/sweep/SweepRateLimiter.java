package com.wakefield.wex.matching.sweep;

import static com.wakefield.wex.protocol.MarketRules.SWEEP_DEBT_PERIOD_NS;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A leaky bucket of visited orders, which drains by the journal's timestamps. */
public final class SweepRateLimiter {
    private final long sweepsPerPeriod;
    private final long periodNs;
    private long orderCount;
    private long timestampNs;

    /** The debt falls by {@code sweepsPerPeriod} times the sweep limit in each period. */
    public SweepRateLimiter(int sweepsPerPeriod) {
        this(sweepsPerPeriod, SWEEP_DEBT_PERIOD_NS);
    }

    SweepRateLimiter(int sweepsPerPeriod, long periodNs) {
        this.sweepsPerPeriod = sweepsPerPeriod;
        this.periodNs = periodNs;
    }

    boolean exceedsLimit(long nowNs, int sweepLimit) {
        return orderCount > sweepLimit && getOrderCount(nowNs, sweepLimit) > sweepLimit;
    }

    void addOrders(int count, long nowNs, int sweepLimit) {
        orderCount = getOrderCount(nowNs, sweepLimit) + count;
        timestampNs = nowNs;
    }

    public void clear() {
        orderCount = 0;
        timestampNs = 0;
    }

    public void write(DataOutput output) throws IOException {
        output.writeLong(orderCount);
        output.writeLong(timestampNs);
    }

    public void read(DataInput input) throws IOException {
        orderCount = input.readLong();
        timestampNs = input.readLong();
    }

    long getOrderCount(long nowNs, int sweepLimit) {
        // With the absolute value, a clock that steps back does not keep the debt until it has caught up.
        long elapsedNs = Math.abs(nowNs - timestampNs);
        long countPerPeriod = sweepsPerPeriod * sweepLimit;
        // Whole periods are counted apart, and capped, so that neither product overflows.
        long drainedCount = Math.min(elapsedNs / periodNs, orderCount) * countPerPeriod
                + elapsedNs % periodNs * countPerPeriod / periodNs;
        return Math.max(0, orderCount - drainedCount);
    }
}
