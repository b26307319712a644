package com.wakefield.wex.fix.session;

import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.transport.EventLoop;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Dates the sessions' grace periods on this node's monotonic clock, so that it can continue them as the next primary
 * whatever its wall clock says. Each FixLogoffInput is applied after it was appended, and so bounds the start from
 * above.
 */
public final class GracePeriodClock implements FixState.Listener {
    private final EventLoop loop;
    private final Int2ObjectHashMap<Start> startsBySession = new Int2ObjectHashMap<>();

    /** {@code wallClockNs} identifies the period. */
    private record Start(long wallClockNs, long monotonicNs) {}

    public GracePeriodClock(EventLoop loop) {
        this.loop = loop;
    }

    @Override
    public void onLogoff(SessionState session, long elapsedNs) {
        long startNs = loop.refreshTime() - elapsedNs;
        Start known = findStart(session);
        if (known == null || startNs < known.monotonicNs()) {
            startsBySession.put(session.getSession(), new Start(session.getGracePeriodStartNs(), startNs));
        }
    }

    /** A node that has only replayed the period's inputs, as after a restart of the shard, needs the wall clock. */
    long getStartNs(SessionState session) {
        Start known = findStart(session);
        return known == null
                ? loop.getNowNs() - Math.max(0, loop.getClock().getWallClockNs() - session.getGracePeriodStartNs())
                : known.monotonicNs();
    }

    private @Nullable Start findStart(SessionState session) {
        Start start = startsBySession.get(session.getSession());
        return start != null && start.wallClockNs() == session.getGracePeriodStartNs() ? start : null;
    }
}
