package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.fix.state.ListRequests;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixListStepInputEncoder;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.DirectBuffer;

/**
 * Journals the steps that answer the sessions' {@link ListRequests}: in round-robin order, and one at a time, so that
 * no number of such requests takes more than a small share of the shard. A list continues only while its member reads.
 */
final class ListStepScheduler {
    /** A step stores up to 256 consecutive messages, which take no more memory than this many single ones. */
    private static final int STEP_CHARGE = 10;

    private static final long STEP_INTERVAL_NS = MILLISECONDS.toNanos(5);

    private final SessionServer server;
    private final Timer timer;
    private final Set<SessionState> waitingSessions = new LinkedHashSet<>();
    private long stepPosition = -1;

    ListStepScheduler(EventLoop loop, SessionServer server) {
        this.server = server;
        this.timer = loop.createTimer(this::journalNextStep);
    }

    /** May be called while an entry is being applied. */
    void addSession(SessionState session) {
        if (!session.getListRequests().isEmpty() && waitingSessions.add(session) && !timer.isScheduled()) {
            timer.schedule(STEP_INTERVAL_NS);
        }
    }

    void close() {
        timer.cancel();
    }

    private void journalNextStep() {
        if (waitingSessions.isEmpty()) {
            return;
        }
        timer.schedule(STEP_INTERVAL_NS);
        if (server.getReplica().getAppliedPosition() <= stepPosition) {
            return;
        }
        for (SessionState session : List.copyOf(waitingSessions)) {
            ActiveSession active = server.findActiveSession(session.getSession());
            SessionProtocol protocol = active == null ? null : active.getProtocol();
            if (active == null || protocol == null) {
                // The next Logon adds it again.
                waitingSessions.remove(session);
            } else if (protocol.getSender().isCaughtUp()
                    && !active.getListThrottle().isPaused()) {
                waitingSessions.remove(session);
                active.checkMemoryShare();
                active.getListThrottle().chargeMessages(STEP_CHARGE);
                journalStep(session);
                return;
            }
        }
    }

    private void journalStep(SessionState session) {
        ListRequests requests = session.getListRequests();
        if (!requests.isEmpty()) {
            byte[] payload = requests.needsSymbols()
                    ? server.getDirectory().getSymbolDirectory().copyPage(requests.getLastSymbol())
                    : new byte[0];
            FixListStepInputEncoder step = new FixListStepInputEncoder();
            DirectBuffer frame = Frame.allocate(step, payload);
            step.session(session.getSession());
            server.getInputs().appendInput(frame);
            stepPosition = server.getReplica().getEndPosition();
        }
    }
}
