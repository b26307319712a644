package com.wakefield.wex.gateway.balancing;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.ExponentialBackoff;
import com.wakefield.wex.transport.liveness.Move;
import com.wakefield.wex.transport.liveness.MoveLog;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * Records the sessions that have left a failed gateway by themselves, which that gateway cannot. They are combined into
 * one move per gateway, and members cannot cause more than a few a minute.
 */
public final class ArrivalLog {
    private final EventLoop loop;
    private final MoveLog moveLog;
    private final Timer timer;
    private final ExponentialBackoff backoff = ExponentialBackoff.createForMoves();
    private final Map<String, BitSet> sessionsByGateway = new TreeMap<>();

    public ArrivalLog(EventLoop loop, MoveLog moveLog) {
        this.loop = loop;
        this.moveLog = moveLog;
        this.timer = loop.createTimer(this::recordMoves);
    }

    public void addSession(int session, String failedGatewayName) {
        sessionsByGateway
                .computeIfAbsent(failedGatewayName, name -> new BitSet())
                .set(session);
        if (!timer.isScheduled()) {
            timer.scheduleRepeating(Timeouts.DEFAULTS.settlingTimeNs());
        }
    }

    private void recordMoves() {
        if (backoff.tryStartAttempt(loop.getNowNs())) {
            sessionsByGateway.forEach((name, sessions) -> moveLog.recordMove(
                    String.join(
                            " ",
                            "has taken over",
                            Integer.toString(sessions.cardinality()),
                            "of the sessions of",
                            name),
                    new Move(Move.Reason.FAILED, "that gateway has stopped answering them")));
            sessionsByGateway.clear();
            timer.cancel();
        }
    }
}
