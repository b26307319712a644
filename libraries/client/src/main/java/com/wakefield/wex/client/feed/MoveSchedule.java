package com.wakefield.wex.client.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;

/**
 * Decides when the reader of a lagging server looks for a fresher one. The delays are random, so that the server sheds
 * its readers gradually, and the rest stay once it has recovered. They double while the moves do not help. A server
 * that knows of a fresher one requests the move, which then starts within the catch-up limit.
 */
public final class MoveSchedule {
    /** The catch-up limit. A server that is further behind is lagging. */
    public static final long MAX_LAG_NS = SECONDS.toNanos(1);

    /** A server stops lagging only below this, and a reader moves only to such a server. */
    public static final long RECOVERY_LAG_NS = MAX_LAG_NS / 2;

    /** Requested moves start within this time, which leaves the rest of the catch-up limit for the new connection. */
    public static final long REQUESTED_SPREAD_NS = MILLISECONDS.toNanos(700);
    /** Every server may lag, and then each attempt of thousands of subscribers wastes about 18 packets. */
    private static final long SUBSCRIBER_SPREAD_NS = SECONDS.toNanos(4);

    private static final int MAX_DOUBLING_COUNT = 3;

    /** Longer than the longest delay, so that only a reader without lag starts over. */
    private static final long RESET_DELAY_NS = SECONDS.toNanos(60);

    private final EventLoop loop;
    private final long spreadNs;
    private final Timer attemptTimer;
    private boolean lagging;
    private boolean isMoveRequested;
    private int doublingCount;
    private long resetTimeNs;

    MoveSchedule(EventLoop loop, FailoverOptions failover, Runnable attempt) {
        this.loop = loop;
        this.spreadNs = Math.max(MAX_LAG_NS, Math.min(SUBSCRIBER_SPREAD_NS, failover.probeIntervalNs()));
        this.attemptTimer = loop.createTimer(() -> {
            doublingCount = Math.min(MAX_DOUBLING_COUNT, doublingCount + 1);
            resetTimeNs = loop.getNowNs() + RESET_DELAY_NS;
            attempt.run();
        });
    }

    /** Applies the hysteresis between {@link #RECOVERY_LAG_NS} and {@link #MAX_LAG_NS}. */
    public static boolean isLagging(long lagNs, boolean wasLagging) {
        return lagNs >= (wasLagging ? RECOVERY_LAG_NS : MAX_LAG_NS);
    }

    boolean isLagging() {
        return lagging;
    }

    boolean isMoveRequested() {
        return isMoveRequested;
    }

    void setMoveRequested(boolean requested) {
        if (requested != isMoveRequested) {
            isMoveRequested = requested;
            doublingCount = 0;
            attemptTimer.cancel();
            updateTimer();
        }
    }

    void setLagNs(long lagNs) {
        lagging = isLagging(lagNs, lagging);
        updateTimer();
    }

    private void updateTimer() {
        if (!lagging && !isMoveRequested) {
            attemptTimer.cancel();
        } else if (!attemptTimer.isScheduled()) {
            doublingCount = loop.getNowNs() < resetTimeNs ? doublingCount : 0;
            // The minimum lets a reader work off the backlog of a pause.
            attemptTimer.schedule(
                    isMoveRequested
                            ? loop.getRandom().nextLong(REQUESTED_SPREAD_NS << doublingCount)
                            : RECOVERY_LAG_NS + loop.getRandom().nextLong(spreadNs << doublingCount));
        }
    }
}
