package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ReplyPolicy;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Chooses the replicas that send one partition's reports to this gateway. When a single backup is the source and falls
 * behind, the selector <i>hedges</i>: it adds a second source for a while, and then keeps the one that is further
 * ahead. Adding rather than switching keeps the live reports flowing, so that overload cannot turn into a storm of
 * replays.
 */
final class ReportSourceSelector {
    /** How long a source that is behind the primary may be silent, on a network without jitter. */
    private static final long MIN_LAG_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(2);

    /** For how many such intervals a source that makes progress may lag one acknowledgement of the primary. */
    private static final int MAX_LAG_CHECK_COUNT = 4;

    private static final long HEDGE_DURATION_NS = MILLISECONDS.toNanos(100);

    /** A source that makes no progress for this many round trips has probably failed, so its hedge is not limited. */
    private static final int STALL_ROUND_TRIP_COUNT = 16;

    private final EventLoop loop;
    private final HedgeLimiter hedgeLimiter;
    private final ReplyPolicy policy;
    private final List<ReplicaLink> replicas;
    private final ReportRouter router;
    private final Timer lagTimer;
    private final Timer hedgeTimer;
    private int backupPreference;
    private long epoch;
    private long acknowledgedSequence;
    private long answeredSequence;
    private long expectedSequence;
    private long checkedSequence;
    private int lagCheckCount;
    private long lastProgressNs;

    /** Gateways with consecutive {@code gatewayIndex} values prefer different backups. */
    ReportSourceSelector(
            EventLoop loop,
            ReplyPolicy policy,
            int gatewayIndex,
            List<ReplicaLink> replicas,
            ReportRouter router,
            HedgeLimiter hedgeLimiter) {
        this.loop = loop;
        this.hedgeLimiter = hedgeLimiter;
        this.policy = policy;
        this.backupPreference = gatewayIndex;
        this.replicas = replicas;
        this.router = router;
        this.lagTimer = loop.createTimer(this::startHedgeIfBehind);
        this.hedgeTimer = loop.createTimer(this::endHedge);
    }

    /** Chooses among the serving replicas of {@code currentEpoch}. */
    void select(long currentEpoch) {
        epoch = currentEpoch;
        List<ReplicaLink> candidates = findReplicas(ReplicaRole.BACKUP);
        Collections.rotate(candidates, backupPreference);
        candidates.addAll(policy == ReplyPolicy.PRIMARY ? 0 : candidates.size(), findReplicas(ReplicaRole.PRIMARY));
        int sourceCount = policy == ReplyPolicy.BOTH_BACKUPS || hedgeTimer.isScheduled() ? 2 : 1;
        router.setSources(candidates.stream().limit(sourceCount).toList());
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

    /** Returns the number of acknowledged inputs whose answers have not arrived from a source. */
    long getUnansweredCount() {
        return acknowledgedSequence - answeredSequence;
    }

    /** Some replica has acknowledged the inputs up to {@code linkSequence}. */
    void onAck(long linkSequence) {
        acknowledgedSequence = Math.max(acknowledgedSequence, linkSequence);
        List<ReplicaLink> sources = router.getSources();
        for (int index = 0; index < sources.size(); index++) {
            answeredSequence = Math.max(answeredSequence, sources.get(index).getAcknowledgedSequence());
        }
        if (policy == ReplyPolicy.ONE_BACKUP && !lagTimer.isScheduled() && isOnlySourceBehind(linkSequence)) {
            expectedSequence = linkSequence;
            lagCheckCount = 0;
            lastProgressNs = loop.getNowNs();
            scheduleLagCheck();
        }
    }

    private void scheduleLagCheck() {
        ReplicaLink source = router.getSources().get(0);
        checkedSequence = source.getAcknowledgedSequence();
        lagCheckCount++;
        lagTimer.schedule(Math.max(MIN_LAG_CHECK_INTERVAL_NS, source.getJitterAllowanceNs()));
    }

    private void startHedgeIfBehind() {
        if (!isOnlySourceBehind(expectedSequence)) {
            watchNewestAck();
        } else if (decideHedge()) {
            hedgeLimiter.onHedgeStart();
            hedgeTimer.schedule(HEDGE_DURATION_NS);
            select(epoch);
        } else {
            scheduleLagCheck();
        }
    }

    private boolean decideHedge() {
        long nowNs = loop.getNowNs();
        boolean stalled = isOnlySourceBehind(checkedSequence + 1);
        lastProgressNs = stalled ? lastProgressNs : nowNs;
        long roundTripNs = router.getSources().get(0).getConnection().getRoundTripNs();
        return nowNs - lastProgressNs > STALL_ROUND_TRIP_COUNT * roundTripNs
                || ((stalled || lagCheckCount >= MAX_LAG_CHECK_COUNT) && hedgeLimiter.hasCapacity());
    }

    private void watchNewestAck() {
        for (int index = 0; index < replicas.size(); index++) {
            onAck(replicas.get(index).getAcknowledgedSequence());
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
        watchNewestAck();
    }

    private boolean isOnlySourceBehind(long linkSequence) {
        List<ReplicaLink> sources = router.getSources();
        return sources.size() == 1 && sources.get(0).getAcknowledgedSequence() < linkSequence;
    }

    private List<ReplicaLink> findReplicas(ReplicaRole role) {
        return replicas.stream()
                .filter(replica -> replica.getRole() == role && replica.getEpoch() == epoch)
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
