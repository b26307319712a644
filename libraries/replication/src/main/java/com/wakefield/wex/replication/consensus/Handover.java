package com.wakefield.wex.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.codec.HandoverNoticeEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.ExponentialBackoff;
import com.wakefield.wex.transport.liveness.HealthMeter;
import com.wakefield.wex.transport.liveness.Move;
import com.wakefield.wex.transport.liveness.MoveLog;
import com.wakefield.wex.transport.liveness.Timeouts;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a primary hands over, and to which backup. The primary keeps sequencing until a backup has acknowledged
 * an entry written after the request, so an unresponsive or lagging backup is never chosen.
 */
final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
    private static final long TIMEOUT_SECONDS = 2;

    private static final long MAX_READ_STALL_NS = SECONDS.toNanos(3);

    private static final int MIN_HEADROOM_PERCENT = 50;

    /** A burst fills the primary's backlog first, while the backups' statuses still show none. */
    private static final long MAX_BURST_NS = MILLISECONDS.toNanos(100);

    /** Limits the handovers while no replica can read the entries. */
    private static final long STALL_HANDOVER_INTERVAL_NS = SECONDS.toNanos(60);

    private final EventLoop loop;
    private final ReplicaOptions options;
    private final ReplicaState state;
    private final PeerSet peerSet;
    private final PrimaryRole primaryRole;
    private final Election election;
    private final Storage<?> storage;
    private final HealthMeter healthMeter;
    private final MoveLog moveLog;
    private final ExponentialBackoff moveBackoff = ExponentialBackoff.createForMoves();

    private boolean requested;
    private long deadlineNs;
    private long nextStallHandoverNs;
    private long lastHeadroomNs;
    private long probePosition;
    private IntPredicate successorFilter = index -> true;
    private @Nullable Move move;

    Handover(
            EventLoop loop,
            ReplicaOptions options,
            ReplicaState state,
            PeerSet peerSet,
            PrimaryRole primaryRole,
            Election election,
            Storage<?> storage) {
        this.loop = loop;
        this.options = options;
        this.state = state;
        this.peerSet = peerSet;
        this.primaryRole = primaryRole;
        this.election = election;
        this.storage = storage;
        this.healthMeter = new HealthMeter(loop, options.getHeartbeatIntervalNs());
        this.moveLog = new MoveLog(loop);
    }

    HealthMeter getHealthMeter() {
        return healthMeter;
    }

    void collectMetrics(MetricSink sink) {
        healthMeter.collectMetrics(sink);
        moveLog.collectMetrics(sink);
    }

    /**
     * Hands over to a backup whose index {@code filter} accepts. It has no effect unless this replica is the primary
     * and no handover is under way. {@code unplannedMove} is null if an operator has asked for it.
     */
    void start(IntPredicate filter, @Nullable Move unplannedMove) {
        if (state.isPrimary() && !requested) {
            requested = true;
            deadlineNs = loop.getNowNs() + SECONDS.toNanos(TIMEOUT_SECONDS);
            probePosition = 0;
            successorFilter = filter;
            move = unplannedMove;
        }
    }

    /**
     * Call this at each heartbeat. Hands over to a clearly healthier backup, unless the set tolerates pauses because a
     * handover disconnects its clients.
     */
    void checkHealth() {
        if (!healthMeter.recordTick(peerSet.getMinRoundTripNs())
                || !state.isPrimary()
                || requested
                || options.pauseToleranceNs() > 0) {
            return;
        }
        Peer healthiest = findHealthiestSuccessor();
        long thresholdNs = healthMeter.getMoveThresholdNs();
        if (healthiest != null
                && healthiest.getMachineDelayNs() < thresholdNs
                && moveBackoff.tryStartAttempt(loop.getNowNs())) {
            // A machine's delay leaves out its disk, so the first of these to sync an entry succeeds.
            List<Integer> indexes = peerSet.getPeers().stream()
                    .filter(peer -> peer.getMachineDelayNs() < thresholdNs)
                    .map(Peer::getIndex)
                    .toList();
            start(indexes::contains, healthMeter.describeMove(healthiest.getMachineDelayNs()));
        }
    }

    /** Hands over if a backup needs entries that this replica cannot read. The other backup may be able to. */
    void startIfReadsStall(long nowNs) {
        if (primaryRole.getReadStallNs(nowNs) > MAX_READ_STALL_NS && nowNs >= nextStallHandoverNs) {
            nextStallHandoverNs = nowNs + STALL_HANDOVER_INTERVAL_NS;
            start(index -> true, new Move(Move.Reason.UNREADABLE, "it cannot read the entries that a backup needs"));
        }
    }

    /** Hands over if this replica cannot take inputs for a while, and a backup could. */
    void startIfReplaying() {
        if (primaryRole.isReplaying() && peerSet.getPeers().stream().anyMatch(this::canSucceed)) {
            start(index -> true, new Move(Move.Reason.SLOW, "it is still applying its journal"));
        }
    }

    /** Call this at each heartbeat. Hands over if this replica's disk sets the pace, and a backup's keeps up. */
    void startIfDiskIsBehind() {
        if (storage.getDiskHeadroomPercent() > MIN_HEADROOM_PERCENT) {
            lastHeadroomNs = loop.getNowNs();
        }
        boolean isLasting = loop.getNowNs() - lastHeadroomNs > MAX_BURST_NS + options.pauseToleranceNs();
        if (!state.isPrimary() || requested || !isLasting || !storage.isDiskBehind()) {
            return;
        }
        List<Integer> indexes = peerSet.getPeers().stream()
                .filter(peer -> canSucceed(peer)
                        && peer.hasRole(ReplicaRole.BACKUP)
                        && peer.getStatus().diskHeadroomPercent() > MIN_HEADROOM_PERCENT)
                .map(Peer::getIndex)
                .toList();
        if (!indexes.isEmpty() && moveBackoff.tryStartAttempt(loop.getNowNs())) {
            start(indexes::contains, new Move(Move.Reason.SLOW, "its disk writes more slowly than its logs grow"));
        }
    }

    /** Takes the successor's sync out of the time without a primary. */
    void onNotice(Peer sender) {
        if (sender.isPrimaryOf(state.getEpoch()) && !state.isRecovering()) {
            deadlineNs = loop.getNowNs() + SECONDS.toNanos(TIMEOUT_SECONDS);
            state.storeEpoch(state.getEpoch() + 1);
        }
    }

    /** Call this when the journal has no open entry. Returns a work count. */
    int poll(long nowNs) {
        requested &= state.isPrimary();
        if (!requested) {
            if (nowNs >= deadlineNs) {
                state.revertStoredEpoch();
            }
            return 0;
        }
        if (probePosition == 0) {
            state.storeEpoch(state.getEpoch() + 1);
            for (Peer peer : peerSet.getPeers()) {
                if (successorFilter.test(peer.getIndex()) && canSucceed(peer)) {
                    peer.getConnection().append(new HandoverNoticeEncoder());
                }
            }
            primaryRole.sealEntry();
            probePosition = storage.getJournal().getEndPosition();
            return 1;
        }
        Peer successor = primaryRole.findCurrentBackup(
                probePosition, peer -> successorFilter.test(peer.getIndex()) && canSucceed(peer));
        if (successor != null && state.isStored()) {
            requested = false;
            election.electSuccessor(successor);
            if (move != null) {
                healthMeter.onWorkMoved();
                moveLog.recordMove("has handed over to ".concat(successor.toString()), move);
            }
        } else if (nowNs >= deadlineNs) {
            requested = false;
            LOG.warn(
                    "cannot hand over: {} within {} s",
                    state.isStored() ? "no backup has caught up" : "the disk has not stored the next epoch",
                    TIMEOUT_SECONDS);
        }
        return 0;
    }

    private @Nullable Peer findHealthiestSuccessor() {
        Peer healthiest = null;
        for (int index = 0; index < peerSet.getPeers().size(); index++) {
            Peer peer = peerSet.getPeers().get(index);
            if (canSucceed(peer)
                    && peer.hasRole(ReplicaRole.BACKUP)
                    && (healthiest == null || peer.getMachineDelayNs() < healthiest.getMachineDelayNs())) {
                healthiest = peer;
            }
        }
        return healthiest;
    }

    /** Consumers retry with a backoff, so they may not yet be connected to a backup that has just started. */
    private boolean canSucceed(Peer peer) {
        return peer.isAlive(loop.getNowNs())
                && peer.hasCurrentState()
                && !peer.isDraining()
                && loop.getNowNs() - peer.getConnectedNs() >= Timeouts.DEFAULTS.settlingTimeNs();
    }
}
