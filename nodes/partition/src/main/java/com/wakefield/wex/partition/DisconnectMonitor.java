package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.ClientLogins.StaleLogin;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.ControlInputs;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.LoginPresenceDecoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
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
 *
 * <p>The grace period of a {@link StaleLogin} replaces that of the current login, unless that is still connected.
 */
final class DisconnectMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DisconnectMonitor.class);
    private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(25);

    /** Each input may cancel a whole step of orders, so those of a failed gateway's sessions are this far apart. */
    private static final long CANCEL_INTERVAL_NS = MILLISECONDS.toNanos(1);

    /** How long a gateway whose link has closed may need to open another, through a backup. */
    private static final long DETOUR_TIMEOUT_NS = MILLISECONDS.toNanos(250);

    private final EventLoop loop;
    private final Replica<PartitionState> replica;
    private final Sequencer sequencer;
    private final PostponedCancels postponedCancels;
    private final Timer pollTimer;
    private final Long2ObjectHashMap<Presence> presencesByLoginToken = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<Disconnection> disconnectionsBySession = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<StaleLogin> dismissedLoginsBySession = new Int2ObjectHashMap<>();

    /** Until then, a gateway that has not reached this primary yet may have any login. */
    private long gatewayDeadlineNs;

    /** A login that a gateway has named on {@code link}. {@code expiryNs} is finite once that link has ended. */
    private record Presence(Connection link, int session, int loginNumber, long expiryNs) {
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
        this.postponedCancels = new PostponedCancels(loop, sequencer);
        this.pollTimer = loop.createTimer(this::pollSessions);
    }

    /** Call this before the gateways learn the new role. They then tell a primary about their logins again. */
    void onServingRoleChange() {
        presencesByLoginToken.clear();
        gatewayDeadlineNs = loop.getNowNs() + ConnectionOptions.INTERNAL.idleTimeoutNs();
        disconnectionsBySession.clear();
        dismissedLoginsBySession.clear();
        postponedCancels.onServingRoleChange();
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

    void onLoginPresence(Connection link, LoginPresenceDecoder presence) {
        if (Booleans.decode(presence.connected())) {
            presencesByLoginToken.put(
                    presence.loginToken(),
                    new Presence(link, presence.session(), presence.loginNumber(), Long.MAX_VALUE));
        } else {
            presencesByLoginToken.remove(presence.loginToken());
        }
    }

    /** The gateway has opened another link, on which it names its logins again. */
    void onLinkReplaced(Connection link) {
        presencesByLoginToken.values().removeIf(presence -> presence.link() == link);
    }

    void onLinkClose(Connection link) {
        long expiryNs = loop.getNowNs() + DETOUR_TIMEOUT_NS;
        presencesByLoginToken.replaceAll((loginToken, presence) -> presence.link() == link && presence.isConnected()
                ? new Presence(link, presence.session(), presence.loginNumber(), expiryNs)
                : presence);
    }

    void onGatewayConnected() {
        postponedCancels.onGatewayConnected();
    }

    /** Call this before each message of a gateway is handled. */
    void onGatewayFrame(Frame frame) {
        if (!postponedCancels.isEmpty() && replica.canAppend(replica.getServingEpoch())) {
            postponedCancels.onGatewayInput(frame);
            if (frame.getType() == LoginInputDecoder.TEMPLATE_ID) {
                withdrawCancelForStaleLogin(frame.decode(new LoginInputDecoder()));
            }
        }
    }

    /**
     * Only a higher login number makes a DisconnectInput ineffective. A stale login with an opening number follows a
     * takeover, so {@link LoginFilter} discards it.
     */
    private void withdrawCancelForStaleLogin(LoginInputDecoder login) {
        PartitionState state = replica.getDrainedStateMachine();
        Disconnection disconnection = disconnectionsBySession.get(login.session());
        if (disconnection != null
                && disconnection.loginToken() != login.loginToken()
                && login.openingLoginNumber() == 0
                && state.getClientLogins()
                        .replacesGracePeriod(login, loop.getClock().getWallClockNs())
                && postponedCancels.withdrawCancel(login.session())) {
            disconnectionsBySession.remove(login.session());
        }
    }

    /** Every gateway of the cluster has opened a link, on which its logins follow. */
    void onAllGatewaysConnected() {
        gatewayDeadlineNs = Math.min(gatewayDeadlineNs, loop.getNowNs() + DETOUR_TIMEOUT_NS);
    }

    private void pollSessions() {
        pollTimer.schedule(POLL_INTERVAL_NS);
        if (!replica.canAppend(replica.getServingEpoch())) {
            return;
        }
        postponedCancels.poll();
        presencesByLoginToken.values().removeIf(presence -> presence.expiryNs() <= loop.getNowNs());
        PartitionState state = replica.getDrainedStateMachine();
        MatchingEngine engine = state.getEngine();
        for (int session = findNextSession(state, 0); session > 0; session = findNextSession(state, session)) {
            Presence presence = presencesByLoginToken.get(engine.getLoginToken(session));
            if (presence != null && presence.isConnected()) {
                disconnectionsBySession.remove(session);
                dismissStaleLogin(state, session);
            } else if (cancelOrdersIfDue(engine, session, findStaleLogin(state, session))) {
                pollTimer.schedule(CANCEL_INTERVAL_NS);
                return;
            }
        }
    }

    /** Returns the lowest session above {@code previousSession} that may have a grace period, or -1. */
    private static int findNextSession(PartitionState state, int previousSession) {
        int session = state.getEngine().findNextCancelOnDisconnectSession(previousSession);
        int staleSession = state.getClientLogins().findNextStaleLoginSession(previousSession);
        return session < 0 || staleSession < 0 ? Math.max(session, staleSession) : Math.min(session, staleSession);
    }

    /** Omits a stale login whose dismissal is journaled but not yet applied. */
    private @Nullable StaleLogin findStaleLogin(PartitionState state, int session) {
        StaleLogin login = state.getClientLogins().findStaleLogin(session);
        return login == null || login.equals(dismissedLoginsBySession.get(session)) ? null : login;
    }

    /** Journals the current login again, which makes it the newest and has no other effect. */
    private void dismissStaleLogin(PartitionState state, int session) {
        StaleLogin login = findStaleLogin(state, session);
        if (login == null) {
            return;
        }
        dismissedLoginsBySession.put(session, login);
        LoginInputEncoder encoder = new LoginInputEncoder();
        UnsafeBuffer input = Frame.allocate(encoder);
        encoder.session(session)
                .loginNumber(state.getEngine().getLoginNumber(session))
                .loginToken(state.getEngine().getLoginToken(session))
                .clientId(state.getClientLogins().getFirstLogin(session).clientId())
                .cancelOnDisconnectMs(state.getEngine().getGracePeriodMs(session));
        sequencer.appendOwnInput(input);
    }

    private boolean mayBeConnected(int session, int minLoginNumber) {
        return isAwaitingGateways()
                || presencesByLoginToken.values().stream()
                        .anyMatch(
                                presence -> presence.session() == session && presence.loginNumber() >= minLoginNumber);
    }

    private boolean cancelOrdersIfDue(MatchingEngine engine, int session, @Nullable StaleLogin staleLogin) {
        long loginToken = staleLogin == null ? engine.getLoginToken(session) : staleLogin.loginToken();
        int gracePeriodMs = staleLogin == null ? engine.getGracePeriodMs(session) : staleLogin.gracePeriodMs();
        if (gracePeriodMs == CancelOnDisconnect.OFF) {
            return false;
        }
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
        postponedCancels.submitCancel(session, ControlInputs.encodeDisconnect(session, engine.getLoginNumber(session)));
        LOG.info("session {} did not return within {} ms; canceling its {} orders", session, gracePeriodMs, orderCount);
        return true;
    }
}
