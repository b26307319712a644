package com.wakefield.wex.partition;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.MarketRules;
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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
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
 * <p>A poll checks only the sessions whose inputs or logins have changed, and those whose period has ended.
 */
final class DisconnectMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DisconnectMonitor.class);
    private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(25);

    /** Per iteration of the event loop, which must also replicate while a full gateway's sessions are due. */
    private static final int MAX_CHECK_COUNT = 256;

    private final EventLoop loop;
    private final Replica<PartitionState> replica;
    private final Sequencer sequencer;
    private final Timer pollTimer;
    private final Int2ObjectHashMap<List<Presence>> presencesBySession = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Disconnection> disconnectionsBySession = new Int2ObjectHashMap<>();
    private final TreeSet<Disconnection> runningPeriods =
            new TreeSet<>(Comparator.comparingLong(Disconnection::deadlineNs).thenComparingInt(Disconnection::session));

    /** Since the last poll. */
    private final BitSet changedSessions = new BitSet(MarketRules.MAX_SESSION + 1);

    /** The sessions that changed earlier, whose inputs before {@link #pendingPosition} may not be applied yet. */
    private final BitSet pendingSessions = new BitSet(MarketRules.MAX_SESSION + 1);

    private final BitSet uncheckedSessions = new BitSet(MarketRules.MAX_SESSION + 1);
    private long pendingPosition;
    private long nextPollNs;
    private boolean isPolling;

    /** Until then, a gateway that has not reached this primary yet may have any login. */
    private long gatewayDeadlineNs;

    /** A login that a gateway has named on {@code link}. {@code expiryNs} is finite once that link has ended. */
    private record Presence(Connection link, long loginToken, int loginNumber, long clientId, long expiryNs) {
        boolean isConnected() {
            return expiryNs == Long.MAX_VALUE;
        }
    }

    /** {@code canceledOrderId} is the mark at the last cancel. Orders that were in flight can raise the mark later. */
    private record Disconnection(int session, long loginToken, long deadlineNs, long canceledOrderId) {}

    DisconnectMonitor(EventLoop loop, Replica<PartitionState> replica, Sequencer sequencer) {
        this.loop = loop;
        this.replica = replica;
        this.sequencer = sequencer;
        this.pollTimer = loop.createTimer(this::pollSessions);
    }

    /** Call this before the gateways learn the new role. They then tell a primary about their logins again. */
    void onServingRoleChange() {
        presencesBySession.clear();
        gatewayDeadlineNs = loop.getNowNs() + ConnectionOptions.INTERNAL.idleTimeoutNs();
        disconnectionsBySession.clear();
        runningPeriods.clear();
        changedSessions.clear();
        pendingSessions.clear();
        uncheckedSessions.clear();
        isPolling = false;
        if (replica.getServingRole() != ReplicaRole.PRIMARY) {
            pollTimer.cancel();
            return;
        }
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        for (int session = engine.findNextCancelOnDisconnectSession(0);
                session > 0;
                session = engine.findNextCancelOnDisconnectSession(session)) {
            changedSessions.set(session);
        }
        pollTimer.schedule(POLL_INTERVAL_NS);
    }

    /** Returns whether this is a primary of whose gateways any has a login. */
    boolean hasLogins() {
        return !presencesBySession.isEmpty();
    }

    boolean isAwaitingGateways() {
        return loop.getNowNs() < gatewayDeadlineNs;
    }

    /** Returns whether a client other than that of {@code login} is, or may still be, connected to its session. */
    boolean hasOtherClient(LoginInputDecoder login) {
        return findOtherClients(login).findAny().isPresent();
    }

    /** Like {@link #hasOtherClient}, but only for the client of the login with {@code loginToken}. */
    boolean hasOtherClient(LoginInputDecoder login, long loginToken) {
        return findOtherClients(login).anyMatch(presence -> presence.loginToken() == loginToken);
    }

    /** The sequencer has got a request or a login of {@code session}. */
    void onInput(int session) {
        changedSessions.set(session);
    }

    void onLoginPresence(Connection link, LoginPresenceDecoder presence) {
        int session = GatewayLink.checkSession(presence.session());
        removePresences(session, known -> known.loginToken() == presence.loginToken());
        if (Booleans.decode(presence.connected())) {
            presencesBySession
                    .computeIfAbsent(session, unused -> new ArrayList<>(1))
                    .add(new Presence(
                            link, presence.loginToken(), presence.loginNumber(), presence.clientId(), Long.MAX_VALUE));
        }
        changedSessions.set(session);
    }

    /** The gateway has opened another link, on which it names its logins again. */
    void onLinkReplaced(Connection link) {
        expirePresences(link, loop.getNowNs());
    }

    /** The gateway gets the time to open another link, through a backup. */
    void onLinkClose(Connection link) {
        expirePresences(link, loop.getNowNs() + Timeouts.DEFAULTS.maxRetryDelayNs());
    }

    /** Every gateway of the cluster has opened a link, on which its logins follow. */
    void onAllGatewaysConnected() {
        gatewayDeadlineNs = Math.min(gatewayDeadlineNs, loop.getNowNs() + Timeouts.DEFAULTS.maxRetryDelayNs());
    }

    private List<Presence> getPresences(int session) {
        return presencesBySession.getOrDefault(session, List.of());
    }

    private Stream<Presence> findOtherClients(LoginInputDecoder login) {
        return getPresences(login.session()).stream()
                .filter(presence -> presence.loginToken() != login.loginToken()
                        && presence.expiryNs() > loop.getNowNs()
                        && (presence.clientId() == 0 || presence.clientId() != login.clientId()));
    }

    private void removePresences(int session, Predicate<Presence> filter) {
        List<Presence> presences = presencesBySession.get(session);
        if (presences != null && presences.removeIf(filter) && presences.isEmpty()) {
            presencesBySession.remove(session);
        }
    }

    private void expirePresences(Connection link, long expiryNs) {
        presencesBySession.forEachInt((session, presences) -> presences.replaceAll(presence -> {
            if (presence.link() != link || !presence.isConnected()) {
                return presence;
            }
            changedSessions.set(session);
            return new Presence(link, presence.loginToken(), presence.loginNumber(), presence.clientId(), expiryNs);
        }));
    }

    private void pollSessions() {
        nextPollNs = isPolling ? nextPollNs : loop.getNowNs() + POLL_INTERVAL_NS;
        pollTimer.schedule(nextPollNs - loop.getNowNs());
        if (!replica.canAppend(replica.getServingEpoch())) {
            isPolling = false;
            return;
        }
        if (!isPolling) {
            startPoll();
        }

        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        BitSet dueSessions = new BitSet();
        int count = 0;
        for (int session; count < MAX_CHECK_COUNT && (session = takeUncheckedSession()) >= 0; count++) {
            if (checkSession(engine, session)) {
                dueSessions.set(session);
            }
        }
        isPolling = count == MAX_CHECK_COUNT;
        if (isPolling) {
            // Any delay above 0 ends in a later iteration.
            pollTimer.schedule(1);
        }
        sequencer.journalBatch();
        pendingPosition = replica.getEndPosition();
        if (!dueSessions.isEmpty()) {
            cancelOrders(engine, dueSessions);
        }
    }

    private void startPoll() {
        pendingSessions.or(changedSessions);
        uncheckedSessions.or(pendingSessions);
        if (replica.getAppliedPosition() >= pendingPosition) {
            pendingSessions.and(changedSessions);
        }
        changedSessions.clear();
    }

    /** Returns -1 if the poll is complete. */
    private int takeUncheckedSession() {
        if (!runningPeriods.isEmpty() && runningPeriods.first().deadlineNs() <= loop.getNowNs()) {
            return requireNonNull(runningPeriods.pollFirst()).session();
        }
        int session = uncheckedSessions.length() - 1;
        if (session >= 0) {
            uncheckedSessions.clear(session);
        }
        return session;
    }

    /** Returns whether the orders of {@code session} must be canceled now. */
    private boolean checkSession(MatchingEngine engine, int session) {
        removePresences(session, presence -> presence.expiryNs() <= loop.getNowNs());
        long loginToken = engine.getLoginToken(session);
        boolean isConnected = false;
        boolean mayBeConnected = isAwaitingGateways();
        for (Presence presence : getPresences(session)) {
            isConnected |= presence.isConnected() && presence.loginToken() == loginToken;
            mayBeConnected |= presence.loginNumber() >= engine.getLoginNumber(session);
            if (!presence.isConnected()) {
                changedSessions.set(session);
            }
        }

        Disconnection disconnection = disconnectionsBySession.get(session);
        int gracePeriodMs = engine.getGracePeriodMs(session);
        if (disconnection != null && (isConnected || disconnection.loginToken() != loginToken)) {
            runningPeriods.remove(disconnection);
            disconnectionsBySession.remove(session);
            disconnection = null;
        }
        if (isConnected || gracePeriodMs == CancelOnDisconnect.OFF) {
            return false;
        }
        if (disconnection == null) {
            disconnection =
                    new Disconnection(session, loginToken, loop.getNowNs() + MILLISECONDS.toNanos(gracePeriodMs), 0);
            disconnectionsBySession.put(session, disconnection);
            runningPeriods.add(disconnection);
        }
        if (loop.getNowNs() < disconnection.deadlineNs()
                || engine.getOpenOrderCount(session) == 0
                || engine.getHighestOrderId(session) == disconnection.canceledOrderId()) {
            return false;
        }
        if (mayBeConnected) {
            changedSessions.set(session);
            return false;
        }
        disconnectionsBySession.put(
                session,
                new Disconnection(session, loginToken, disconnection.deadlineNs(), engine.getHighestOrderId(session)));
        return true;
    }

    /** All orders stop trading at once. Only the first input removes any, which bounds the matcher's work. */
    private void cancelOrders(MatchingEngine engine, BitSet sessions) {
        int firstSession = sessions.nextSetBit(0);
        int orderCount = 0;
        for (int session = firstSession; session >= 0; session = sessions.nextSetBit(session + 1)) {
            orderCount += engine.getOpenOrderCount(session);
            sequencer.appendOwnInput(
                    ControlInputs.encodeDisconnect(session, engine.getLoginNumber(session), session != firstSession));
        }
        int otherCount = sessions.cardinality() - 1;
        LOG.info(
                "session {} did not return within {} ms{}; canceling {} orders",
                firstSession,
                engine.getGracePeriodMs(firstSession),
                otherCount == 0 ? "" : ", nor did " + otherCount + " others within their grace periods",
                orderCount);
    }
}
