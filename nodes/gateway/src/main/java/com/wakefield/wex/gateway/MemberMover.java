package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes members try another gateway: by a query if they forward those, or by a disconnection. A session that returns
 * has found no better one, so it may stay for a while, and trade in the partitions that this gateway reaches.
 */
final class MemberMover {
    private static final Logger LOG = LoggerFactory.getLogger(MemberMover.class);

    /** Enough to try several gateways that do not respond. */
    private static final long RETURN_TIMEOUT_NS = SECONDS.toNanos(10);

    private static final long MIN_DELAY_NS = MILLISECONDS.toNanos(1_500);
    private static final long MAX_DELAY_NS = SECONDS.toNanos(24);

    /** {@code delayNs} is how long the next login of {@code clientId} may stay. */
    private record Move(long clientId, long timeNs, long delayNs) {}

    private final EventLoop loop;
    private final Set<MemberLogin> logins = new LinkedHashSet<>();
    private final Map<Integer, Move> lastMovesBySession = new HashMap<>();
    private final Map<Integer, Long> offerTimesNsBySession = new HashMap<>();
    private long nextWarningNs = Long.MIN_VALUE;

    MemberMover(EventLoop loop) {
        this.loop = loop;
    }

    void addLogin(MemberLogin login) {
        logins.add(login);
    }

    void removeLogin(MemberLogin login) {
        logins.remove(login);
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
    void sendGatewayQueries(int partition) {
        logins.stream()
                .filter(MemberLogin::forwardsQueries)
                .filter(login ->
                        login.hasWaitingInput(partition) || loop.getNowNs() - login.getStartNs() >= MIN_DELAY_NS)
                .forEach(login -> login.sendGatewayQuery(partition));
    }

    /**
     * Disconnects the logins that match {@code filter} and whose delay has ended.
     *
     * @param backsOff whether each return doubles the delay, because there may be no better gateway
     */
    void moveSessions(int partition, boolean backsOff, Predicate<MemberLogin> filter) {
        long nowNs = loop.getNowNs();
        for (MemberLogin login : logins.stream().filter(filter).toList()) {
            long delayNs = getDelayNs(login);
            if (nowNs - login.getStartNs() >= (backsOff ? delayNs : Math.min(delayNs, MIN_DELAY_NS))) {
                long nextDelayNs = Math.max(MIN_DELAY_NS, backsOff ? Math.min(2 * delayNs, MAX_DELAY_NS) : 0);
                lastMovesBySession.put(
                        login.getId().session(), new Move(login.getId().clientId(), nowNs, nextDelayNs));
                login.disconnect("this gateway cannot reach partition " + partition + "; connect to another one");
                logMove(partition, nowNs);
            }
        }
    }

    private long getDelayNs(MemberLogin login) {
        Move move = lastMovesBySession.get(login.getId().session());
        Long offerNs = offerTimesNsBySession.get(login.getId().session());
        long minDelayNs = offerNs != null && login.getStartNs() - offerNs < MIN_DELAY_NS ? MIN_DELAY_NS : 0;
        return move != null
                        && move.clientId() == login.getId().clientId()
                        && login.getStartNs() - move.timeNs() < RETURN_TIMEOUT_NS
                ? move.delayNs()
                : minDelayNs;
    }

    private void logMove(int partition, long nowNs) {
        if (nowNs >= nextWarningNs) {
            nextWarningNs = nowNs + RETURN_TIMEOUT_NS;
            LOG.warn("this gateway is cut off from partition {}; disconnecting the members", partition);
        }
    }
}
