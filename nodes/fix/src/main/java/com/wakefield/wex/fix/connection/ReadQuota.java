package com.wakefield.wex.fix.connection;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.timing.OrderLimits;

/**
 * Limits each connection to one time slice of work per iteration, so that a flood waits in its own socket. Most of a
 * request's work follows its save, so the slice is converted to bytes at the event loop's recent time per byte of
 * members' input. See journal/fix-overload.md.
 */
final class ReadQuota {
    /**
     * Other orders wait for about four iterations. But the time per byte includes an iteration's fixed cost, which can
     * be 300 µs, and a shorter slice than that starves a backlog.
     */
    private static final long BACKLOG_SLICE_NS = MICROSECONDS.toNanos(350);

    /** For a connection without a backlog, whose burst of orders can still be accepted. */
    private static final long BURST_SLICE_NS = OrderLimits.MAX_QUEUED_NS / 4;

    /** Of a mean iteration's input. Where iterations are long, a slice would never let a large session catch up. */
    private static final double MIN_INPUT_SHARE = 1.0 / 3;

    /**
     * The socket calls that one read causes, at the member and at the order gateway, take as long as this much input.
     * Without it, many small reads would make a backlog's bytes seem as expensive as theirs.
     */
    private static final int READ_OVERHEAD_LENGTH = 700;

    /** One or two requests. */
    private static final int MIN_READ_LENGTH = 256;

    /** The weight of an iteration falls by this factor with each later one that reads input. */
    private static final double DECAY_FACTOR = 0.875;

    private final EventLoop loop;
    private long iterationArrivalNs;
    private double recentDurationNs = 1;
    private double recentLength = FixTransport.INPUT_CAPACITY;

    ReadQuota(EventLoop loop) {
        this.loop = loop;
    }

    /** Call this for each read of {@code length} bytes from any member. */
    void onRead(int length) {
        recentLength += length + READ_OVERHEAD_LENGTH;
    }

    /** Call this before each read, after {@link EventLoop#refreshTime}. */
    int getMaxReadLength(boolean hasBacklog) {
        if (loop.getEarliestArrivalNs() != iterationArrivalNs) {
            iterationArrivalNs = loop.getEarliestArrivalNs();
            // The first input of an iteration may have waited for as long as the previous iteration took.
            recentDurationNs = DECAY_FACTOR * recentDurationNs + Math.max(1, loop.getNowNs() - iterationArrivalNs);
            recentLength *= DECAY_FACTOR;
        }
        long sliceNs = hasBacklog ? BACKLOG_SLICE_NS : BURST_SLICE_NS;
        double sliceLength = sliceNs * recentLength / recentDurationNs;
        double shareLength = MIN_INPUT_SHARE * (1 - DECAY_FACTOR) * recentLength;
        return Math.max(MIN_READ_LENGTH, (int) Math.max(sliceLength, shareLength) - READ_OVERHEAD_LENGTH);
    }
}
