package com.wakefield.wex.transport.system;

import com.wakefield.wex.transport.Clock;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.SystemEpochNanoClock;

/** The operating system's clocks. All instances in a process have the same monotonic origin. */
public final class SystemClock implements Clock {
    private static final long ORIGIN_NS = System.nanoTime() - 1;

    private final EpochNanoClock wallClock = new SystemEpochNanoClock();

    @Override
    public long getMonotonicNs() {
        return System.nanoTime() - ORIGIN_NS;
    }

    @Override
    public long getWallClockNs() {
        return wallClock.nanoTime();
    }
}
