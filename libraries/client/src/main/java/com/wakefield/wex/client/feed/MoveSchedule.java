package com.wakefield.wex.client.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;

/**
 * Decides when the reader of a lagging server looks for a fresher one. The delays are random, so that the server sheds
 * its readers gradually, and the rest stay once it has recovered. They double while the moves do not help.
 */
public final class MoveSchedule {
    /** The catch-up limit. A server that is further behind is lagging. */
    public static final long MAX_LAG_NS = SECONDS.toNanos(1);

    /** A server stops lagging only below this, and a reader moves only to such a server. */
    public static final long RECOVERY_LAG_NS = MAX_LAG_NS / 2;

    /** Thousands of subscribers move within this time, at about 18 packets each. */
    public static final long SUBSCRIBER_SPREAD_NS = SECONDS.toNanos(4);

    private static final int MAX_DOUBLING_COUNT = 3;

    /** Longer than the longest delay, so that only a reader without lag starts over. */
    private static final long RESET_DELAY_NS = SECONDS.toNanos(60);

    private final EventLoop loop;
    private final long spreadNs;
    private final Timer attemptTimer;
    private boolean lagging;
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

    void setLagNs(long lagNs) {
        lagging = isLagging(lagNs, lagging);
        if (!lagging) {
            attemptTimer.cancel();
        } else if (!attemptTimer.isScheduled()) {
            doublingCount = loop.getNowNs() < resetTimeNs ? doublingCount : 0;
            // The minimum lets a reader work off the backlog of a pause.
            attemptTimer.schedule(RECOVERY_LAG_NS + loop.getRandom().nextLong(spreadNs << doublingCount));
        }
    }
}
