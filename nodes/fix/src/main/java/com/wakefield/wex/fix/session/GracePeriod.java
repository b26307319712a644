package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;

/**
 * Runs a session's cancel on disconnect at the primary, and journals its progress for each {@link GracePeriodClock}.
 */
final class GracePeriod {
    private static final long PROGRESS_INTERVAL_NS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final InputWriter inputs;
    private final int session;
    private final Timer endTimer;
    private final Timer progressTimer;
    private long startNs;
    private boolean hasStarted;

    GracePeriod(EventLoop loop, InputWriter inputs, int session) {
        this.loop = loop;
        this.inputs = inputs;
        this.session = session;
        this.endTimer = loop.createTimer(this::cancelOrders);
        this.progressTimer = loop.createTimer(this::journalProgress);
    }

    /** Starts a period of {@code durationMs} at the monotonic time {@code timeNs}, unless one has started. */
    void start(int durationMs, long timeNs) {
        if (!hasStarted) {
            hasStarted = true;
            startNs = timeNs;
            if (durationMs != CancelOnDisconnect.OFF) {
                endTimer.schedule(Math.max(0, startNs + MILLISECONDS.toNanos(durationMs) - loop.getNowNs()));
            }
        }
    }

    /** Call this after {@link #start}, once the session has no connection. */
    void journalProgress() {
        inputs.appendLogoff(session, loop.getNowNs() - startNs);
        if (endTimer.isScheduled()) {
            progressTimer.schedule(PROGRESS_INTERVAL_NS);
        }
    }

    void stop() {
        hasStarted = false;
        endTimer.cancel();
        progressTimer.cancel();
    }

    private void cancelOrders() {
        inputs.appendDisconnect(session);
    }
}
