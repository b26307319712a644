package com.wakefield.wex.transport.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.Clock;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.SystemEpochNanoClock;

/** The operating system's clocks. All instances in a process have the same monotonic origin. */
public final class SystemClock implements Clock {
    private static final long ORIGIN_NS = System.nanoTime() - 1;

    /** Reading the precise wall clock allocates, so its offset from the monotonic clock is reused for this long. */
    private static final long OFFSET_LIFETIME_NS = MILLISECONDS.toNanos(10);

    private final EpochNanoClock wallClock = new SystemEpochNanoClock();
    private volatile long wallClockOffsetNs;
    private volatile long offsetExpiryNs;

    @Override
    public long getMonotonicNs() {
        return System.nanoTime() - ORIGIN_NS;
    }

    @Override
    public long getWallClockNs() {
        long nowNs = getMonotonicNs();
        if (nowNs >= offsetExpiryNs) {
            wallClockOffsetNs = wallClock.nanoTime() - nowNs;
            offsetExpiryNs = nowNs + OFFSET_LIFETIME_NS;
        }
        return nowNs + wallClockOffsetNs;
    }
}
