package com.wakefield.wex.transport.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.timing.RunningClock;
import java.util.function.LongSupplier;

/**
 * Decides when a silent peer counts as failed. The timeout is a minimum plus three times the recent peak of the peer's
 * delays, so it is short on a quiet network and long on a noisy one. If this process was itself paused when the timeout
 * ended, the peer may have been too, and gets one extension.
 */
public final class FailureDetector {
    private static final int DELAY_MULTIPLIER = 3;

    /** A longer delay was an outage, which says nothing about the next delay. */
    private static final long MAX_DELAY_NS = MILLISECONDS.toNanos(250);

    /** The peak loses this fraction of itself per heartbeat interval, so it halves in about a second. */
    private static final int DECAY_DIVISOR = 128;

    private final EventLoop loop;
    private final long minTimeoutNs;
    private final LongSupplier lastInputNs;
    private final Runnable onTimeout;
    private final Timer timer;
    private long peakDelayNs;
    private long sampleNs;
    private long startNs = Long.MIN_VALUE;
    private long timerDueNs;
    private long extensionEndNs = Long.MIN_VALUE;

    /** {@code lastInputNs} returns when the peer was last heard. {@code onTimeout} runs at most once per start. */
    public FailureDetector(EventLoop loop, long minTimeoutNs, LongSupplier lastInputNs, Runnable onTimeout) {
        this.loop = loop;
        this.minTimeoutNs = minTimeoutNs;
        this.lastInputNs = lastInputNs;
        this.onTimeout = onTimeout;
        this.timer = loop.createTimer(this::checkTimeout);
    }

    /** Expects input from now on. It has no effect while the detector is running. */
    public void start() {
        if (!timer.isScheduled()) {
            startNs = loop.getNowNs();
            scheduleCheck(startNs + getTimeoutNs());
        }
    }

    public void stop() {
        timer.cancel();
    }

    /** Records how long an answer of the peer took, or how late its heartbeat was. */
    public void recordDelay(long delayNs) {
        long elapsedCount = (loop.getNowNs() - sampleNs) / Timeouts.DEFAULTS.heartbeatIntervalNs();
        sampleNs += elapsedCount * Timeouts.DEFAULTS.heartbeatIntervalNs();
        long decayNs = peakDelayNs * Math.min(elapsedCount, DECAY_DIVISOR) / DECAY_DIVISOR;
        peakDelayNs = Math.max(Math.min(delayNs, MAX_DELAY_NS), peakDelayNs - decayNs);
    }

    public long getPeakDelayNs() {
        return peakDelayNs;
    }

    public long getTimeoutNs() {
        return minTimeoutNs + DELAY_MULTIPLIER * peakDelayNs;
    }

    /** Returns whether the timeout since the later of the last input and the last start has yet to end. */
    public boolean isAlive(long nowNs) {
        return nowNs < Math.max(getDeadlineNs(), extensionEndNs);
    }

    private long getDeadlineNs() {
        return Math.max(lastInputNs.getAsLong(), startNs) + getTimeoutNs();
    }

    private void checkTimeout() {
        long nowNs = loop.getNowNs();
        long deadlineNs = getDeadlineNs();
        // An event loop rounds a timer up by at most one step, and then has to wake up.
        boolean wasPaused = nowNs - timerDueNs > 2 * RunningClock.MAX_STEP_NS;
        if (nowNs < deadlineNs) {
            scheduleCheck(deadlineNs);
        } else if (wasPaused && extensionEndNs < deadlineNs) {
            extensionEndNs = nowNs + Math.min(nowNs - timerDueNs, Timeouts.DEFAULTS.linkTimeoutNs());
            scheduleCheck(extensionEndNs);
        } else {
            onTimeout.run();
        }
    }

    private void scheduleCheck(long dueNs) {
        timerDueNs = dueNs;
        timer.schedule(dueNs - loop.getNowNs());
    }
}
