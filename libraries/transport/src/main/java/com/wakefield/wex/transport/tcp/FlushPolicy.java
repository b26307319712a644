package com.wakefield.wex.transport.tcp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.transport.timing.OrderLimits;

/**
 * Chooses the least interval between two writes of a connection, from the recent write rate of a group of connections.
 * It is 0 at a low rate, and then rises in proportion to the rate. Each of {@code n} busy connections is so written at
 * an interval that grows with the square root of {@code n}, which minimizes a weighted sum of delay and CPU time. A
 * connection that was quiet for an interval is written at once. See journal/flush-policy.md.
 */
final class FlushPolicy {
    /** The CPU time of a small write. It is not measured: a virtual network spends its part after the call returns. */
    private static final long WRITE_COST_NS = MICROSECONDS.toNanos(5);

    /** The interval on a network without delay, if writes took all of the thread's time. */
    private static final long FULL_LOAD_INTERVAL_NS = MICROSECONDS.toNanos(1_200);

    /** Is subtracted from every interval, so that light traffic is never delayed. */
    private static final long IDLE_ALLOWANCE_NS = MICROSECONDS.toNanos(120);

    /** The wait of an order on its way to the primary counts against the queue limit. */
    private static final long MAX_INTERVAL_NS = OrderLimits.MAX_QUEUED_NS / 3;

    /** Several of the longest intervals, so that one burst does not delay what follows it. */
    private static final double AVERAGING_TIME_NS = 4.0 * MAX_INTERVAL_NS;

    /** The moving average of the share of time that writes take. */
    private double load;

    private long updateNs;

    void recordWrite() {
        load += WRITE_COST_NS / AVERAGING_TIME_NS;
    }

    void advanceTo(long nowNs) {
        double decay = 1 - (nowNs - updateNs) / AVERAGING_TIME_NS;
        // Rounding down to 0 avoids the slow arithmetic of subnormal numbers.
        load = load * decay < 1e-6 ? 0 : load * decay;
        updateNs = nowNs;
    }

    /** A longer {@code roundTripNs} means a costlier packet or a slower peer, and a delay matters less beside it. */
    long computeIntervalNs(long roundTripNs) {
        long intervalNs = (long) (load * (FULL_LOAD_INTERVAL_NS + 2 * roundTripNs)) - IDLE_ALLOWANCE_NS;
        return Math.max(0, Math.min(intervalNs, MAX_INTERVAL_NS));
    }
}
