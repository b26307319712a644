package com.wakefield.wex.replication.consensus;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.transport.EventLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives journal entries their timestamps: the primary's wall clock, without its small steps backward. A large step is
 * followed, because a clock that was once hours ahead would otherwise freeze all timestamps for hours.
 */
final class EntryClock {
    /** More than synchronized clocks differ by, as between two primaries. */
    static final long MAX_HIDDEN_STEP_NS = MILLISECONDS.toNanos(100);

    private static final long MAX_MEASUREMENT_NS = MICROSECONDS.toNanos(200);

    private static final Logger LOG = LoggerFactory.getLogger(EntryClock.class);

    private final EventLoop loop;
    private long wallClockOffsetNs;

    EntryClock(EventLoop loop) {
        this.loop = loop;
        this.wallClockOffsetNs = measureOffsetNs();
    }

    /** Returns the event loop's time as the timestamp of the entry after one with {@code previousTimestampNs}. */
    long getTimestampNs(long previousTimestampNs) {
        long offsetNs = measureOffsetNs();
        logStep(offsetNs - wallClockOffsetNs);
        long wallClockNs = loop.getClock().getMonotonicNs() + offsetNs;
        if (previousTimestampNs - wallClockNs <= MAX_HIDDEN_STEP_NS) {
            return Math.max(loop.getNowNs() + offsetNs, previousTimestampNs);
        }
        LOG.warn(
                "timestamps go back by {} ms, to the wall clock of this primary",
                NANOSECONDS.toMillis(previousTimestampNs - wallClockNs));
        return wallClockNs;
    }

    private void logStep(long stepNs) {
        if (Math.abs(stepNs) > MAX_HIDDEN_STEP_NS) {
            wallClockOffsetNs += stepNs;
            LOG.warn("the wall clock has stepped by {} ms", NANOSECONDS.toMillis(stepNs));
        }
    }

    /** Repeats a measurement during which the thread may have been descheduled. */
    private long measureOffsetNs() {
        while (true) {
            long startNs = loop.getClock().getMonotonicNs();
            long wallClockNs = loop.getClock().getWallClockNs();
            if (loop.getClock().getMonotonicNs() - startNs <= MAX_MEASUREMENT_NS) {
                return wallClockNs - startNs;
            }
        }
    }
}
