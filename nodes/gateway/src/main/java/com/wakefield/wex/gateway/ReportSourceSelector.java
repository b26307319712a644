package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ReplyPolicy;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the replicas that send one partition's reports to this gateway. When a single backup is the source and falls
 * behind, the selector <i>hedges</i>: it adds a second source for a while, and then keeps the one that is further
 * ahead. Adding rather than switching keeps the live reports flowing, so that overload cannot turn into a storm of
 * replays. A replica that {@linkplain LagDetector lags} for much longer is a source only if there is no other.
 */
final class ReportSourceSelector {
    /** How long a source that is behind the primary may be silent, on a network without jitter. */
    private static final long MIN_LAG_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(2);

    /** For how many such intervals a source that makes progress may lag one acknowledgement of the primary. */
    private static final int MAX_LAG_CHECK_COUNT = 4;

    private static final long HEDGE_DURATION_NS = MILLISECONDS.toNanos(100);

    private static final long POSITION_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(50);

    private static final Comparator<ReplicaLink> PREFERENCE = Comparator.comparing((ReplicaLink link) ->
                    !link.isResponsive() || link.getLagDetector().isLagging())
            .thenComparing(ReplicaLinks.PREFERENCE);

    private final EventLoop loop;
    private final HedgeLimiter hedgeLimiter;
    private final ReplyPolicy policy;
    private final ReplicaLinks links;
    private final ReportRouter router;
    private final Timer lagTimer;
    private final Timer hedgeTimer;
    private int backupPreference;
    private long epoch;
    private long expectedSequence;
    private long expectedSinceNs;

    /** Gateways with consecutive {@code gatewayIndex} values prefer different backups. */
    ReportSourceSelector(
            EventLoop loop,
            ReplyPolicy policy,
            int gatewayIndex,
            ReplicaLinks links,
            ReportRouter router,
            HedgeLimiter hedgeLimiter) {
        this.loop = loop;
        this.hedgeLimiter = hedgeLimiter;
        this.policy = policy;
        this.backupPreference = gatewayIndex;
        this.links = links;
        this.router = router;
        this.lagTimer = loop.createTimer(this::startHedgeIfBehind);
        this.hedgeTimer = loop.createTimer(this::endHedge);
        loop.createTimer(this::comparePositions).scheduleRepeating(POSITION_CHECK_INTERVAL_NS);
    }

    /** Chooses among the serving replicas of {@code currentEpoch}. */
    void select(long currentEpoch) {
        epoch = currentEpoch;
        List<ReplicaLink> candidates = links.findLinks(ReplicaRole.BACKUP, epoch);
        Collections.rotate(candidates, backupPreference);
        candidates.addAll(
                policy == ReplyPolicy.PRIMARY ? 0 : candidates.size(), links.findLinks(ReplicaRole.PRIMARY, epoch));
        candidates.sort(PREFERENCE);
        int sourceCount = policy == ReplyPolicy.BOTH_BACKUPS || hedgeTimer.isScheduled() ? 2 : 1;
        router.setSources(candidates.stream().limit(sourceCount).toList(), candidates);
        watchNewestAck();
    }

    /** Returns the credit of the fastest source, whose queue is the one that members wait for. */
    int getCreditPerMs() {
        List<ReplicaLink> sources = router.getSources();
        int creditPerMs = 0;
        for (int index = 0; index < sources.size(); index++) {
            creditPerMs = Math.max(creditPerMs, sources.get(index).getCreditPerMs());
        }
        return creditPerMs;
    }

    /** Starts to time the source, if {@code link} has acknowledged more. */
    void onAck(ReplicaLink link) {
        if (policy == ReplyPolicy.ONE_BACKUP
                && !lagTimer.isScheduled()
                && isOnlySourceBehind(link.getAcknowledgedSequence())) {
            expectedSequence = link.getAcknowledgedSequence();
            expectedSinceNs = link.getProgressNs();
            lagTimer.schedule(expectedSinceNs + getLagCheckIntervalNs() - loop.getNowNs());
        }
    }

    private void comparePositions() {
        long newestPosition = 0;
        for (ReplicaLink link : router.getCandidates()) {
            newestPosition = Math.max(newestPosition, link.getLagDetector().getAppliedPosition());
        }
        boolean hasChanged = false;
        for (ReplicaLink link : router.getCandidates()) {
            hasChanged |= link.getLagDetector().checkLag(newestPosition, loop.getNowNs());
            if (link.getLagDetector().getAppliedPosition() < newestPosition) {
                link.getProber().requestProbe();
            }
        }
        if (hasChanged) {
            select(epoch);
        }
    }

    private long getLagCheckIntervalNs() {
        return Math.max(
                MIN_LAG_CHECK_INTERVAL_NS,
                getSource().getProber().getEstimator().getJitterMarginNs());
    }

    private void startHedgeIfBehind() {
        if (!isOnlySourceBehind(expectedSequence)) {
            watchNewestAck();
        } else if (decideHedge()) {
            hedgeLimiter.onHedgeStart();
            links.requestProbes();
            hedgeTimer.schedule(HEDGE_DURATION_NS);
            select(epoch);
        } else {
            lagTimer.schedule(getLagCheckIntervalNs());
        }
    }

    private boolean decideHedge() {
        long lagNs = loop.getNowNs() - expectedSinceNs;
        long silenceNs = Math.min(lagNs, loop.getNowNs() - getSource().getProgressNs());
        boolean stalled = silenceNs >= getLagCheckIntervalNs();
        // A source without progress for longer than any round trip has probably failed, so its hedge is not limited.
        return (stalled && silenceNs > getSource().getProber().getEstimator().getUpperBoundNs())
                || ((stalled || lagNs >= MAX_LAG_CHECK_COUNT * getLagCheckIntervalNs()) && hedgeLimiter.hasCapacity());
    }

    private ReplicaLink getSource() {
        return router.getSources().get(0);
    }

    private void watchNewestAck() {
        for (int index = 0; index < links.getLinks().size(); index++) {
            onAck(links.getLinks().get(index));
        }
    }

    private void endHedge() {
        hedgeLimiter.onHedgeEnd();
        List<ReplicaLink> sources = router.getSources();
        if (sources.size() == 2
                && sources.get(1).getAcknowledgedSequence() > sources.get(0).getAcknowledgedSequence()) {
            backupPreference++;
        }
        select(epoch);
    }

    private boolean isOnlySourceBehind(long linkSequence) {
        List<ReplicaLink> sources = router.getSources();
        return sources.size() == 1 && sources.get(0).getAcknowledgedSequence() < linkSequence;
    }
}
