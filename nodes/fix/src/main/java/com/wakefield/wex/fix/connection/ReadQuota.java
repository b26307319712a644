package com.wakefield.wex.fix.connection;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.timing.OrderLimits;

/**
 * Converts time slices of the event loop to amounts of members' input, at the loop's recent rate. Most of a request's
 * work follows its save, so the time of a read does not show it. A read's <i>cost</i> is its length plus a constant for
 * the socket calls that it causes. See journal/fix-overload.md.
 */
final class ReadQuota {
    /** An order waits for about three iterations. Shorter ones spend too much on replication and wake-ups. */
    static final long ITERATION_NS = MICROSECONDS.toNanos(1_200);

    /**
     * For one connection with a backlog, so that a flood waits in its own socket. The rate includes an iteration's fixed
     * cost, which can be 300 µs, and a shorter slice than that starves a backlog.
     */
    private static final long BACKLOG_SLICE_NS = MICROSECONDS.toNanos(350);

    /** For a connection without a backlog, whose burst of orders can still be accepted. */
    private static final long BURST_SLICE_NS = OrderLimits.MAX_QUEUED_NS / 4;

    /** Of a mean iteration's cost. Where iterations are long, a slice would never let a large session catch up. */
    private static final double MIN_INPUT_SHARE = 1.0 / 3;

    /** A read and a write at the member and at the order gateway take about as long as four requests. */
    private static final int READ_COST = 700;

    /** One or two requests. */
    private static final int MIN_READ_LENGTH = 256;

    /** The weight of an iteration falls by this factor with each later one that reads input. */
    private static final double DECAY_FACTOR = 0.875;

    private final EventLoop loop;
    private long iterationArrivalNs;
    private double recentDurationNs = 1;
    private double recentRunningNs = 1;
    private double recentCost = FixTransport.INPUT_CAPACITY;

    ReadQuota(EventLoop loop) {
        this.loop = loop;
    }

    /** Call this for each read of {@code length} bytes from any member. Returns the read's cost. */
    int onRead(int length) {
        recentCost += length + READ_COST;
        return length + READ_COST;
    }

    /** Returns the cost of the reads that fill one iteration. Pauses do not lower it, since that would not avoid them. */
    long getIterationCost() {
        return (long) (ITERATION_NS * recentCost / recentRunningNs);
    }

    /** Call this before each read, after {@link EventLoop#refreshTime}. */
    int getMaxReadLength(boolean hasBacklog) {
        if (loop.getEarliestArrivalNs() != iterationArrivalNs) {
            iterationArrivalNs = loop.getEarliestArrivalNs();
            // The first input of an iteration may have waited for as long as the previous iteration took.
            recentDurationNs = DECAY_FACTOR * recentDurationNs + Math.max(1, loop.getNowNs() - iterationArrivalNs);
            recentRunningNs = DECAY_FACTOR * recentRunningNs
                    + Math.max(1, loop.getRunningClock().measureSinceNs(iterationArrivalNs));
            recentCost *= DECAY_FACTOR;
        }
        long sliceNs = hasBacklog ? BACKLOG_SLICE_NS : BURST_SLICE_NS;
        double sliceCost = sliceNs * recentCost / recentDurationNs;
        double shareCost = MIN_INPUT_SHARE * (1 - DECAY_FACTOR) * recentCost;
        return (int) Math.max(MIN_READ_LENGTH, Math.max(sliceCost, shareCost) - READ_COST);
    }
}
