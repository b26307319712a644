package com.wakefield.wex.transport.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The monotonic time of an event loop, less the pauses of its thread. Each step of a loop, such as one socket's read or
 * write, is shorter than {@link #MAX_STEP_NS}. So a longer step was paused, and counts as that long. Sleep counts in
 * full. See journal/pause-backlogs.md.
 */
public final class RunningClock {
    public static final long MAX_STEP_NS = MILLISECONDS.toNanos(1);

    /** Each pause follows a full step, so a wait that spans more of them is far past the queue limit. */
    private static final int HISTORY_LENGTH = 16;

    private final long[] pauseStartsNs = new long[HISTORY_LENGTH];
    private final long[] pauseEndsNs = new long[HISTORY_LENGTH];
    private long pauseCount;
    private long lastPauseEndNs = Long.MIN_VALUE;
    private long pausedNs;
    private long monotonicNs;
    private long sleptNs;

    public RunningClock(long monotonicNs) {
        this.monotonicNs = monotonicNs;
    }

    /** The current step includes {@code durationNs} in which the loop had no work. */
    public void addSleepTime(long durationNs) {
        sleptNs += durationNs;
    }

    /** Ends the current step at the monotonic time {@code nowNs}. */
    public void advanceTo(long nowNs) {
        long pauseStartNs = monotonicNs + sleptNs + MAX_STEP_NS;
        if (nowNs > pauseStartNs) {
            int index = (int) (pauseCount++ % HISTORY_LENGTH);
            pauseStartsNs[index] = pauseStartNs;
            pauseEndsNs[index] = nowNs;
            lastPauseEndNs = nowNs;
            pausedNs += nowNs - pauseStartNs;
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
