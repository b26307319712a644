package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.EventLoop;

/**
 * Slows down a session whose state goes on growing after its restriction to cancels. Each answer takes some memory, so
 * it would otherwise use up the other sessions' shares too.
 */
final class GrowthThrottle {
    private static final long MESSAGE_INTERVAL_NS = MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final ShardLimits limits;
    private final int session;
    private long pauseEndNs = Long.MIN_VALUE;

    GrowthThrottle(EventLoop loop, ShardLimits limits, int session) {
        this.loop = loop;
        this.limits = limits;
        this.session = session;
    }

    boolean isPaused() {
        return loop.getNowNs() < pauseEndNs;
    }

    void chargeMessages(int messageCount) {
        if (limits.exceedsRestrictedGrowth(session)) {
            pauseEndNs = Math.max(pauseEndNs, loop.getNowNs()) + messageCount * MESSAGE_INTERVAL_NS;
        }
    }
}
