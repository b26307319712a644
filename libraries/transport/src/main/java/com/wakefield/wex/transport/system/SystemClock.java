package com.wakefield.wex.transport.system;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.Clock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemEpochNanoClock;

/** The operating system's clocks. All instances in a process have the same monotonic origin. */
public final class SystemClock implements Clock {
    private static final long ORIGIN_NS = System.nanoTime() - 1;

    /** Reading the precise wall clock allocates, so its offset from the monotonic clock is reused for this long. */
    private static final long OFFSET_LIFETIME_NS = MILLISECONDS.toNanos(10);

    private static final long MAX_READING_DURATION_NS = MICROSECONDS.toNanos(10);
    private static final int MAX_ATTEMPT_COUNT = 4;

    /** Loading the bean takes 25 ms, which a client or a command does not need to spend. */
    private static final class ThreadBeanHolder {
        static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
    }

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
            wallClockOffsetNs = measureOffsetNs(this::getMonotonicNs, wallClock);
            offsetExpiryNs = nowNs + OFFSET_LIFETIME_NS;
        }
        return nowNs + wallClockOffsetNs;
    }

    @Override
    public long getCpuTimeNs(Thread thread) {
        // The first form allocates nothing.
        long cpuNs = thread == Thread.currentThread()
                ? ThreadBeanHolder.BEAN.getCurrentThreadCpuTime()
                : ThreadBeanHolder.BEAN.getThreadCpuTime(thread.getId());
        return Math.max(0, cpuNs);
    }

    @Override
    public void sleepUntil(long deadlineNs) {
        for (long nowNs = getMonotonicNs(); nowNs < deadlineNs; nowNs = getMonotonicNs()) {
            LockSupport.parkNanos(deadlineNs - nowNs);
        }
    }

    /** Repeats readings that a preemption has separated. Their order keeps timestamps from being in the future. */
    static long measureOffsetNs(NanoClock monotonicClock, EpochNanoClock wallClock) {
        for (int attemptCount = 1; ; attemptCount++) {
            long startNs = monotonicClock.nanoTime();
            long wallClockNs = wallClock.nanoTime();
            long endNs = monotonicClock.nanoTime();
            if (endNs - startNs <= MAX_READING_DURATION_NS || attemptCount == MAX_ATTEMPT_COUNT) {
                return wallClockNs - endNs;
            }
        }
    }
}
