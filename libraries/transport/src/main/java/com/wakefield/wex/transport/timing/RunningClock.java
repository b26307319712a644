package com.wakefield.wex.transport.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * The monotonic time of an event loop, less the pauses of its thread. A step is the time between two readings of the
 * clock, such as one socket's read or write. Sleep and a step of up to {@link #MAX_STEP_NS} count in full. Of a longer
 * step only the thread's CPU time counts, and the rest is a pause. See journal/exact-dating.md.
 */
public final class RunningClock {
    /** A loaded host preempts a thread for less than this all the time, which is a part of its speed. */
    public static final long MAX_STEP_NS = MILLISECONDS.toNanos(1);

    /** Each pause is in a long step, so a wait that spans more of them is past the default deadline. */
    private static final int HISTORY_LENGTH = 32;

    private final long[] pauseStartsNs = new long[HISTORY_LENGTH];
    private final long[] pauseEndsNs = new long[HISTORY_LENGTH];
    private LongSupplier cpuClock = () -> 0;
    private long pauseCount;
    private long lastPauseEndNs = Long.MIN_VALUE;
    private long pausedNs;
    private long monotonicNs;
    private long sleptNs;

    /** When {@code cpuClock} was last read. That is a system call, so it happens at most once per long step's time. */
    private long cpuSampleNs;

    /** That reading, plus the steps since. */
    private long countedCpuNs;

    public RunningClock(long monotonicNs) {
        this.monotonicNs = monotonicNs;
        this.cpuSampleNs = monotonicNs;
    }

    /** Sets the source of the CPU time of the loop's thread. Without one, a long step is all pause. */
    public void setCpuClock(LongSupplier cpuClock) {
        this.cpuClock = cpuClock;
        countedCpuNs = cpuClock.getAsLong();
    }

    /** The current step includes {@code durationNs} in which the loop had no work. */
    public void addSleepTime(long durationNs) {
        sleptNs += durationNs;
    }

    /** Ends the current step at the monotonic time {@code nowNs}. */
    public void advanceTo(long nowNs) {
        long stepNs = nowNs - monotonicNs - sleptNs;
        if (nowNs - cpuSampleNs > MAX_STEP_NS) {
            sampleCpuTime(nowNs, stepNs);
        } else {
            countedCpuNs += stepNs;
        }
        monotonicNs = nowNs;
        sleptNs = 0;
    }

    /** Returns the running time, which is comparable only with other results of this method. */
    public long getNowNs() {
        return monotonicNs - pausedNs;
    }

    /** Returns the running time since the monotonic time {@code startNs}, or 0 if that is in the future. */
    public long measureSinceNs(long startNs) {
        long durationNs = Math.max(0, monotonicNs - startNs);
        return startNs >= lastPauseEndNs ? durationNs : durationNs - sumPausesSinceNs(startNs);
    }

    /** The work of a long step is placed after its pause, so input that arrived during the step has waited for it. */
    private void sampleCpuTime(long nowNs, long stepNs) {
        long cpuNs = cpuClock.getAsLong();
        long workNs = Math.max(0, cpuNs - countedCpuNs);
        if (stepNs > Math.max(MAX_STEP_NS, workNs)) {
            int index = (int) (pauseCount++ % HISTORY_LENGTH);
            lastPauseEndNs = nowNs - workNs;
            pauseStartsNs[index] = nowNs - stepNs;
            pauseEndsNs[index] = lastPauseEndNs;
            pausedNs += stepNs - workNs;
        }
        cpuSampleNs = nowNs;
        countedCpuNs = cpuNs;
    }

    private long sumPausesSinceNs(long startNs) {
        long sumNs = 0;
        for (long count = pauseCount; count > Math.max(0, pauseCount - HISTORY_LENGTH); count--) {
            int index = (int) ((count - 1) % HISTORY_LENGTH);
            if (pauseEndsNs[index] <= startNs) {
                break;
            }
            sumNs += pauseEndsNs[index] - Math.max(startNs, pauseStartsNs[index]);
        }
        return sumNs;
    }
}
