package com.wakefield.wex.replication;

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

    private static final Logger LOG = LoggerFactory.getLogger(EntryClock.class);

    private final EventLoop loop;
    private long wallClockOffsetNs;

    EntryClock(EventLoop loop) {
        this.loop = loop;
        this.wallClockOffsetNs = measureOffsetNs();
    }

    /**
     * Returns the timestamp of an entry that was completed {@code ageNs} ago, after one with
     * {@code previousTimestampNs}.
     */
    long getTimestampNs(long ageNs, long previousTimestampNs) {
        long wallClockNs = loop.getClock().getWallClockNs();
        // The loop's time is free to read, but can be old.
        if (Math.abs(wallClockNs - loop.getNowNs() - wallClockOffsetNs) > MAX_HIDDEN_STEP_NS) {
            logStep();
        }
        if (previousTimestampNs - wallClockNs <= MAX_HIDDEN_STEP_NS) {
            return Math.max(wallClockNs - ageNs, previousTimestampNs);
        }
        LOG.warn(
                "timestamps go back by {} ms, to the wall clock of this primary",
                NANOSECONDS.toMillis(previousTimestampNs - wallClockNs));
        return wallClockNs;
    }

    private void logStep() {
        long stepNs = measureOffsetNs() - wallClockOffsetNs;
        if (Math.abs(stepNs) > MAX_HIDDEN_STEP_NS) {
            wallClockOffsetNs += stepNs;
            LOG.warn("the wall clock has stepped by {} ms", NANOSECONDS.toMillis(stepNs));
        }
    }

    private long measureOffsetNs() {
        return loop.getClock().getWallClockNs() - loop.getClock().getMonotonicNs();
    }
}
