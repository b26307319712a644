package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ReplyPolicy;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.List;

/** Chooses the replicas that send one partition's reports to this gateway, and leaves a backup that falls behind. */
final class ReportSourceSelector {
    /** How long a single source may lag an acknowledgement of the primary before another replica replaces it. */
    private static final long MAX_LAG_NS = MILLISECONDS.toNanos(2);

    private final ReplyPolicy policy;
    private final List<ReplicaLink> replicas;
    private final ReportRouter router;
    private final Timer lagTimer;
    private int backupPreference;
    private long epoch;
    private long expectedSequence;

    /** Gateways with consecutive {@code gatewayIndex} values prefer different backups. */
    ReportSourceSelector(
            EventLoop loop, ReplyPolicy policy, int gatewayIndex, List<ReplicaLink> replicas, ReportRouter router) {
        this.policy = policy;
        this.backupPreference = gatewayIndex;
        this.replicas = replicas;
        this.router = router;
        this.lagTimer = loop.createTimer(this::checkLag);
    }

    /** Chooses among the serving replicas of {@code currentEpoch}. */
    void select(long currentEpoch) {
        epoch = currentEpoch;
        List<ReplicaLink> primaries = findReplicas(ReplicaRole.PRIMARY);
        List<ReplicaLink> backups = findReplicas(ReplicaRole.BACKUP);
        if (backups.isEmpty() || (policy == ReplyPolicy.PRIMARY && !primaries.isEmpty())) {
            router.setSources(primaries);
        } else if (policy == ReplyPolicy.BOTH_BACKUPS) {
            router.setSources(backups);
        } else {
            router.setSources(List.of(backups.get(Math.floorMod(backupPreference, backups.size()))));
        }
    }

    /** Some replica has acknowledged the inputs up to {@code linkSequence}. */
    void onAck(long linkSequence) {
        if (policy == ReplyPolicy.ONE_BACKUP && !lagTimer.isScheduled() && isSourceBehind(linkSequence)) {
            expectedSequence = linkSequence;
            lagTimer.schedule(MAX_LAG_NS);
        }
    }

    private void checkLag() {
        if (isSourceBehind(expectedSequence)) {
            backupPreference++;
            select(epoch);
        }
    }

    private boolean isSourceBehind(long linkSequence) {
        List<ReplicaLink> sources = router.getSources();
        return !sources.isEmpty() && sources.get(0).getAcknowledgedSequence() < linkSequence;
    }

    private List<ReplicaLink> findReplicas(ReplicaRole role) {
        return replicas.stream()
                .filter(replica -> replica.getRole() == role && replica.getEpoch() == epoch)
                .toList();
    }
}
