package com.wakefield.wex.transport.tcp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.transport.timing.OrderLimits;

/**
 * Chooses the least interval between two writes of a connection, from the recent write rate of a group of connections.
 * It is 0 at a low rate, and then rises in proportion to the rate. It is shorter while more messages wait, so a
 * connection's interval falls with the square root of its message rate, which minimizes a weighted sum of delay and CPU
 * time. A connection that was quiet for an interval is written at once. See journal/flush-policy.md.
 */
final class FlushPolicy {
    /** The CPU time of a small write. It is not measured: a virtual network spends its part after the call returns. */
    private static final long WRITE_COST_NS = MICROSECONDS.toNanos(5);

    /** The interval of a small batch on a network without delay, if writes took all of the thread's time. */
    private static final long FULL_LOAD_INTERVAL_NS = MICROSECONDS.toNanos(3_600);

    /** Three or four orders or reports. */
    private static final long SMALL_BATCH_LENGTH = 300;

    /** Even a short message on a prioritized link, such as an acknowledgement, has many orders waiting for it. */
    private static final long MIN_PRIORITIZED_BATCH_LENGTH = 1_000;

    /** The interval of a prioritized link if the writes of the other connections took all of the thread's time. */
    private static final long FULL_LOAD_LINK_INTERVAL_NS = MICROSECONDS.toNanos(1_300);

    /** A longer interval would save little, and every order waits for it. */
    private static final long MAX_LINK_INTERVAL_NS = MICROSECONDS.toNanos(140);

    /** From this load on, the intervals are several times as long as the shortest sleep. */
    private static final double HIGH_LOAD = 0.18;

    /** Is subtracted from every interval, so that light traffic is never delayed. */
    private static final long IDLE_ALLOWANCE_NS = MICROSECONDS.toNanos(120);

    /** The wait of an order on its way to the primary counts against the queue limit. */
    private static final long MAX_PRIORITIZED_INTERVAL_NS = OrderLimits.MAX_QUEUED_NS / 3;

    /** The wait of an order in the client counts against its deadline, which is at least the queue limit. */
    private static final long MAX_ORDINARY_INTERVAL_NS = 2 * MAX_PRIORITIZED_INTERVAL_NS;

    /** At the highest load that a slow network bears, about 0.12, the interval is then one round trip. */
    private static final int NETWORK_DELAY_WEIGHT = 9;

    /** Links are a small part of the packets, and each order waits for four of them. */
    private static final int PRIORITIZED_NETWORK_DELAY_WEIGHT = 2;

    /** A tenth of a round trip, rounded to a power of 2. */
    private static final long MAX_BURST_PERIOD_NS = 1 << 18;

    /** Several usual intervals, so that one burst does not delay what follows it. */
    private static final double AVERAGING_TIME_NS = 4.0 * MAX_PRIORITIZED_INTERVAL_NS;

    private final boolean prioritized;

    /** The moving average of the share of time that writes take. */
    private double load;

    private long updateNs;

    FlushPolicy(boolean prioritized) {
        this.prioritized = prioritized;
    }

    void recordWrite() {
        load += WRITE_COST_NS / AVERAGING_TIME_NS;
    }

    void advanceTo(long nowNs) {
        double decay = 1 - (nowNs - updateNs) / AVERAGING_TIME_NS;
        // Rounding down to 0 avoids the slow arithmetic of subnormal numbers.
        load = load * decay < 1e-6 ? 0 : load * decay;
        updateNs = nowNs;
    }

    boolean hasHighLoad() {
        return load >= HIGH_LOAD;
    }

    /** Returns the least interval of the prioritized links that share a thread with this policy's connections. */
    long computeLinkIntervalNs() {
        return Math.min(MAX_LINK_INTERVAL_NS, (long) (load * FULL_LOAD_LINK_INTERVAL_NS) - IDLE_ALLOWANCE_NS);
    }

    /**
     * A longer path means a costlier packet, and a delay matters less beside it.
     *
     * @param networkDelayNs the usual round trip beyond that of a LAN
     * @param lowestRoundTripNs the lowest recent one, which also shows a peer that has become slow
     */
    long computeIntervalNs(int batchLength, long networkDelayNs, long lowestRoundTripNs) {
        int delayWeight = prioritized ? PRIORITIZED_NETWORK_DELAY_WEIGHT : NETWORK_DELAY_WEIGHT;
        long pathIntervalNs = delayWeight * networkDelayNs + lowestRoundTripNs;
        long weight = Math.max(batchLength, prioritized ? MIN_PRIORITIZED_BATCH_LENGTH : SMALL_BATCH_LENGTH);
        double localIntervalNs = (double) (FULL_LOAD_INTERVAL_NS * SMALL_BATCH_LENGTH) / weight;
        long intervalNs = (long) (load * (localIntervalNs + pathIntervalNs)) - IDLE_ALLOWANCE_NS;
        return Math.max(0, Math.min(intervalNs, prioritized ? MAX_PRIORITIZED_INTERVAL_NS : MAX_ORDINARY_INTERVAL_NS));
    }

    /**
     * Rounds {@code dueNs} up to a grid that the ordinary connections share, so that a tunnel wakes up once for several
     * packets. The period is a power of 2, and so the grids of different delays coincide.
     */
    long alignToBurst(long dueNs, long networkDelayNs) {
        long periodNs = Long.highestOneBit(Math.min(MAX_BURST_PERIOD_NS, (long) (2 * load * networkDelayNs)));
        return prioritized || periodNs < IDLE_ALLOWANCE_NS ? dueNs : (dueNs + periodNs - 1) & -periodNs;
    }
}
