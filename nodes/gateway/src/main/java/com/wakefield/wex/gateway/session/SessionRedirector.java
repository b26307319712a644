package com.wakefield.wex.gateway.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.Move;
import com.wakefield.wex.transport.liveness.MoveLog;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Sends members to a named gateway, or makes them try any other: by a query if they forward those, or by a
 * disconnection. A session that returns has found no better one, so it may stay for a while, and trade in the
 * partitions that this gateway reaches.
 */
public final class SessionRedirector {
    /** Enough to try several gateways that do not respond. */
    private static final long RETURN_TIMEOUT_NS = SECONDS.toNanos(10);

    /** The receiving gateway handles this many logins well within the interval between two steps. */
    private static final int REDIRECTS_PER_STEP = 32;

    /** {@code delayNs} is how long the next login of {@code clientId} may stay. */
    private record Disconnection(long clientId, long timeNs, long delayNs) {}

    private final EventLoop loop;
    private final Set<MemberLogin> logins = new LinkedHashSet<>();
    private final Map<Integer, Disconnection> lastMovesBySession = new HashMap<>();
    private final Map<Integer, Long> offerTimesNsBySession = new HashMap<>();
    private final Set<MemberLogin> redirectedLogins = new HashSet<>();
    private final Queue<Runnable> pendingRedirects = new ArrayDeque<>();
    private final MoveLog moveLog;
    private final Timer redirectTimer;
    private long nextWarningNs = Long.MIN_VALUE;

    public SessionRedirector(EventLoop loop, MoveLog moveLog) {
        this.loop = loop;
        this.moveLog = moveLog;
        this.redirectTimer = loop.createTimer(this::sendNextRedirects);
    }

    public int getLoginCount() {
        return logins.size();
    }

    public BitSet findMovableSessions() {
        BitSet sessions = new BitSet();
        for (MemberLogin login : logins) {
            if (login.canMove() && !redirectedLogins.contains(login)) {
                sessions.set(login.getId().session());
            }
        }
        return sessions;
    }

    /** Returns the number of requests of each session's login. */
    public Map<Integer, Long> countRequestsBySession() {
        Map<Integer, Long> counts = new HashMap<>();
        logins.forEach(login -> counts.put(login.getId().session(), login.getRequestCount()));
        return counts;
    }

    /** Asks each login once, since a member may ignore it. */
    public void redirectSessions(BitSet sessions, Endpoint target) {
        for (MemberLogin login : logins) {
            if (sessions.get(login.getId().session()) && login.canMove() && redirectedLogins.add(login)) {
                pendingRedirects.add(() -> login.sendMoveRequest(target));
            }
        }
        sendNextRedirects();
    }

    void addLogin(MemberLogin login) {
        logins.add(login);
    }

    void removeLogin(MemberLogin login) {
        logins.remove(login);
        redirectedLogins.remove(login);
    }

    /** This gateway has told {@code session} that it is better than the session's current one. */
    void onOffer(int session) {
        offerTimesNsBySession.put(session, loop.getNowNs());
    }

    /** Returns whether {@code login} follows one that was sent to another gateway, or an offer. */
    boolean hasReturned(MemberLogin login) {
        return getDelayNs(login) > 0;
    }

    /** If each side of a split has some partitions, members alternate between them, so that they get all reports. */
    public void sendGatewayQueries(int partition) {
        logins.stream()
                .filter(MemberLogin::forwardsQueries)
                .filter(login -> login.hasWaitingInput(partition)
                        || loop.getNowNs() - login.getStartNs() >= Timeouts.DEFAULTS.minMoveIntervalNs())
                .forEach(login -> login.sendGatewayQuery(partition));
    }

    /**
     * Disconnects the logins that match {@code filter} and whose delay has ended.
     *
     * @param backsOff whether each return doubles the delay, because there may be no better gateway
     */
    public void moveSessions(int partition, boolean backsOff, Predicate<MemberLogin> filter) {
        long nowNs = loop.getNowNs();
        for (MemberLogin login : logins.stream().filter(filter).toList()) {
            long delayNs = getDelayNs(login);
            if (nowNs - login.getStartNs()
                    >= (backsOff ? delayNs : Math.min(delayNs, Timeouts.DEFAULTS.minMoveIntervalNs()))) {
                long nextDelayNs = Math.max(
                        Timeouts.DEFAULTS.minMoveIntervalNs(),
                        backsOff ? Math.min(2 * delayNs, Timeouts.DEFAULTS.maxMoveIntervalNs()) : 0);
                lastMovesBySession.put(
                        login.getId().session(), new Disconnection(login.getId().clientId(), nowNs, nextDelayNs));
                login.disconnect("this gateway cannot reach partition " + partition + "; connect to another one");
                logMove(partition, nowNs);
            }
        }
    }

    private long getDelayNs(MemberLogin login) {
        Disconnection move = lastMovesBySession.get(login.getId().session());
        Long offerNs = offerTimesNsBySession.get(login.getId().session());
        long minDelayNs = offerNs != null && login.getStartNs() - offerNs < Timeouts.DEFAULTS.minMoveIntervalNs()
                ? Timeouts.DEFAULTS.minMoveIntervalNs()
                : 0;
        return move != null
                        && move.clientId() == login.getId().clientId()
                        && login.getStartNs() - move.timeNs() < RETURN_TIMEOUT_NS
                ? move.delayNs()
                : minDelayNs;
    }

    private void sendNextRedirects() {
        for (int count = 0; count < REDIRECTS_PER_STEP && !pendingRedirects.isEmpty(); count++) {
            pendingRedirects.remove().run();
        }
        if (!pendingRedirects.isEmpty()) {
            redirectTimer.schedule(Timeouts.DEFAULTS.heartbeatIntervalNs());
        }
    }

    private void logMove(int partition, long nowNs) {
        if (nowNs >= nextWarningNs) {
            nextWarningNs = nowNs + RETURN_TIMEOUT_NS;
            moveLog.recordMove(
                    "disconnects its members",
                    new Move(Move.Reason.UNREACHABLE, "it is cut off from partition " + partition));
        }
    }
}
