package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginPresenceDecoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Journals a {@code DisconnectInput} once a login with cancel on disconnect has been disconnected for its grace period.
 *
 * <p>The primary decides, because the gateway may have failed together with the member. A login is connected while a
 * gateway says so on an open link. A new primary starts every grace period anew.
 *
 * <p>A cancel that is due waits while the session may be connected after all: while a later login is on its way into
 * the journal, and while a gateway may be looking for this primary.
 */
final class DisconnectMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DisconnectMonitor.class);
    private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(25);

    /** Each input may cancel a whole step of orders, so those of a failed gateway's sessions are this far apart. */
    private static final long CANCEL_INTERVAL_NS = MILLISECONDS.toNanos(1);

    private final EventLoop loop;
    private final Replica<PartitionState> replica;
    private final Sequencer sequencer;
    private final Timer pollTimer;
    private final Long2ObjectHashMap<Presence> presencesByLoginToken = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<Disconnection> disconnectionsBySession = new Int2ObjectHashMap<>();

    /** Until then, a gateway that has not reached this primary yet may have any login. */
    private long gatewayDeadlineNs;

    /** A login that a gateway has named on {@code link}. {@code expiryNs} is finite once that link has ended. */
    private record Presence(Connection link, int session, int loginNumber, long clientId, long expiryNs) {
        boolean isConnected() {
            return expiryNs == Long.MAX_VALUE;
        }
    }

    /** {@code canceledOrderId} is the mark at the last cancel. Orders that were in flight can raise the mark later. */
    private record Disconnection(long loginToken, long deadlineNs, long canceledOrderId) {}

    DisconnectMonitor(EventLoop loop, Replica<PartitionState> replica, Sequencer sequencer) {
        this.loop = loop;
        this.replica = replica;
        this.sequencer = sequencer;
        this.pollTimer = loop.createTimer(this::pollSessions);
    }

    /** Call this before the gateways learn the new role. They then tell a primary about their logins again. */
    void onServingRoleChange() {
        presencesByLoginToken.clear();
        gatewayDeadlineNs = loop.getNowNs() + ConnectionOptions.INTERNAL.idleTimeoutNs();
        disconnectionsBySession.clear();
        if (replica.getServingRole() == ReplicaRole.PRIMARY) {
            pollTimer.schedule(POLL_INTERVAL_NS);
        } else {
            pollTimer.cancel();
        }
    }

    /** Returns whether this is a primary of whose gateways any has a trading login. */
    boolean hasLogins() {
        return !presencesByLoginToken.isEmpty();
    }

    boolean isAwaitingGateways() {
        return loop.getNowNs() < gatewayDeadlineNs;
    }

    /** Returns whether a client other than that of {@code login} is, or may still be, connected to its session. */
    boolean hasOtherClient(LoginInputDecoder login) {
        return presencesByLoginToken.entrySet().stream()
                .filter(entry -> entry.getKey() != login.loginToken())
                .map(Map.Entry::getValue)
                .anyMatch(presence -> presence.session() == login.session()
                        && (presence.clientId() == 0 || presence.clientId() != login.clientId()));
    }

    void onLoginPresence(Connection link, LoginPresenceDecoder presence) {
        if (Booleans.decode(presence.connected())) {
            presencesByLoginToken.put(
                    presence.loginToken(),
                    new Presence(
                            link, presence.session(), presence.loginNumber(), presence.clientId(), Long.MAX_VALUE));
        } else {
            presencesByLoginToken.remove(presence.loginToken());
        }
    }

    /** The gateway has opened another link, on which it names its logins again. */
    void onLinkReplaced(Connection link) {
        presencesByLoginToken.values().removeIf(presence -> presence.link() == link);
    }

    /** The gateway gets the time to open another link, through a backup. */
    void onLinkClose(Connection link) {
        long expiryNs = loop.getNowNs() + Timeouts.DEFAULTS.maxRetryDelayNs();
        presencesByLoginToken.replaceAll((loginToken, presence) -> presence.link() == link && presence.isConnected()
                ? new Presence(link, presence.session(), presence.loginNumber(), presence.clientId(), expiryNs)
                : presence);
    }

    /** Every gateway of the cluster has opened a link, on which its logins follow. */
    void onAllGatewaysConnected() {
        gatewayDeadlineNs = Math.min(gatewayDeadlineNs, loop.getNowNs() + Timeouts.DEFAULTS.maxRetryDelayNs());
    }

    private void pollSessions() {
        pollTimer.schedule(POLL_INTERVAL_NS);
        if (!replica.canAppend(replica.getServingEpoch())) {
            return;
        }
        presencesByLoginToken.values().removeIf(presence -> presence.expiryNs() <= loop.getNowNs());
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        for (int session = engine.findNextCancelOnDisconnectSession(0);
                session > 0;
                session = engine.findNextCancelOnDisconnectSession(session)) {
            Presence presence = presencesByLoginToken.get(engine.getLoginToken(session));
            if (presence != null && presence.isConnected()) {
                disconnectionsBySession.remove(session);
            } else if (cancelOrdersIfDue(engine, session)) {
                pollTimer.schedule(CANCEL_INTERVAL_NS);
                return;
            }
        }
    }

    private boolean mayBeConnected(int session, int minLoginNumber) {
        return isAwaitingGateways()
                || presencesByLoginToken.values().stream()
                        .anyMatch(
                                presence -> presence.session() == session && presence.loginNumber() >= minLoginNumber);
    }

    private boolean cancelOrdersIfDue(MatchingEngine engine, int session) {
        long loginToken = engine.getLoginToken(session);
        int gracePeriodMs = engine.getGracePeriodMs(session);
        long mark = engine.getHighestOrderId(session);
        int orderCount = engine.getOpenOrderCount(session);
        Disconnection disconnection = disconnectionsBySession.get(session);
        if (disconnection == null || disconnection.loginToken() != loginToken) {
            long deadlineNs = loop.getNowNs() + MILLISECONDS.toNanos(gracePeriodMs);
            disconnectionsBySession.put(session, new Disconnection(loginToken, deadlineNs, 0));
            return false;
        }
        if (loop.getNowNs() < disconnection.deadlineNs()
                || orderCount == 0
                || mark == disconnection.canceledOrderId()
                || mayBeConnected(session, engine.getLoginNumber(session))) {
            return false;
        }
        disconnectionsBySession.put(session, new Disconnection(loginToken, disconnection.deadlineNs(), mark));
        sequencer.appendOwnInput(ControlInputs.encodeDisconnect(session, engine.getLoginNumber(session)));
        LOG.info("session {} did not return within {} ms; canceling its {} orders", session, gracePeriodMs, orderCount);
        return true;
    }
}
