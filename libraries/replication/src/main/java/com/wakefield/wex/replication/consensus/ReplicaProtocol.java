package com.wakefield.wex.replication.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.AppendAckDecoder;
import com.wakefield.wex.protocol.codec.AppendDecoder;
import com.wakefield.wex.protocol.codec.DrainNoticeDecoder;
import com.wakefield.wex.protocol.codec.DrainNoticeEncoder;
import com.wakefield.wex.protocol.codec.FinalStateDecoder;
import com.wakefield.wex.protocol.codec.FollowRequestDecoder;
import com.wakefield.wex.protocol.codec.FollowResponseDecoder;
import com.wakefield.wex.protocol.codec.HaltDecoder;
import com.wakefield.wex.protocol.codec.HaltEncoder;
import com.wakefield.wex.protocol.codec.HandoverNoticeDecoder;
import com.wakefield.wex.protocol.codec.HandoverVoteDecoder;
import com.wakefield.wex.protocol.codec.PeerStatusDecoder;
import com.wakefield.wex.protocol.codec.PeerStatusEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.SnapshotChunkDecoder;
import com.wakefield.wex.protocol.codec.SnapshotRequestDecoder;
import com.wakefield.wex.protocol.codec.UnconfirmedEntryDecoder;
import com.wakefield.wex.protocol.codec.VoteRequestDecoder;
import com.wakefield.wex.protocol.codec.VoteResponseDecoder;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.replication.ReplicaListener;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.repair.RepairSource;
import com.wakefield.wex.replication.storage.Applier;
import com.wakefield.wex.replication.storage.HaltMarker;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The side of a {@link Replica} that faces its peers: polls the parts of the protocol and routes messages to them. */
final class ReplicaProtocol implements PeerSet.Handler {
    /** More than a full entry. A busy primary appends that much per iteration, and must also drain its backlog. */
    private static final int MIN_APPLY_LENGTH = 8 * 1024;

    /** About 2,300 orders, for which replication and the gateways' inputs wait. */
    private static final int MAX_APPLY_LENGTH = 32 * 1024;

    /** With a larger part of the backlog per iteration, gateways would learn too late that an overload has begun. */
    private static final int BACKLOG_DIVISOR = 4;

    /** About 15,000 orders. A primary that lags by this much still counts as current when it becomes a backup. */
    private static final int MAX_PRIMARY_LAG_LENGTH = Applier.MAX_CURRENT_LAG_BYTES / 2;

    private static final int LAGGING_BACKLOG_DIVISOR = 8;

    private final EventLoop loop;
    private final Disk disk;
    private final Storage<?> storage;
    private final ReplicaState state;
    private final PeerSet peerSet;
    private final PrimaryRole primaryRole;
    private final BackupRole backupRole;
    private final Election election;
    private final ColdElectionGuard coldElectionGuard;
    private final Handover handover;
    private final CleanRestart cleanRestart;
    private final SnapshotTransfer<?> snapshotTransfer;
    private final LogMaintainer logMaintainer;
    private final DivergenceDetector divergenceDetector;
    private final RollbackDetector rollbackDetector;
    private final ReplicaListener listener;
    private final PeerStatusEncoder statusEncoder = new PeerStatusEncoder();
    private final PeerStatusDecoder statusDecoder = new PeerStatusDecoder();
    private final AppendAckDecoder ackDecoder = new AppendAckDecoder();
    private ReplicaRole broadcastRole = ReplicaRole.RECOVERING;
    private boolean draining;

    /** {@code stopServing} runs when a peer's snapshot replaces the state machine. */
    ReplicaProtocol(
            EventLoop loop,
            Disk disk,
            ReplicaOptions options,
            Storage<?> storage,
            ReplicaListener listener,
            Runnable stopServing) {
        this.loop = loop;
        this.disk = disk;
        this.storage = storage;
        state = new ReplicaState(loop, disk, options, storage, this::onEpochChange);
        peerSet = new PeerSet(loop, options, state, this);
        primaryRole = new PrimaryRole(loop, state, peerSet, storage);
        snapshotTransfer = new SnapshotTransfer<>(loop, disk, storage, stopServing);
        backupRole = new BackupRole(
                state,
                peerSet,
                storage,
                snapshotTransfer,
                new TruncationGuard(disk, options.logSizes(), storage),
                this::halt);
        rollbackDetector = new RollbackDetector(disk, state, storage, this::halt);
        coldElectionGuard = new ColdElectionGuard(loop, state, peerSet, storage, rollbackDetector);
        election = new Election(loop, options.index(), state, peerSet, storage, primaryRole, coldElectionGuard);
        handover = new Handover(loop, options, state, peerSet, primaryRole, election, storage);
        cleanRestart = new CleanRestart(options.index(), state, peerSet, storage);
        List<RepairSource> repairSources = peerSet.getPeers().stream()
                .<RepairSource>map(peer -> () -> peer.isAlive(loop.getNowNs()) ? peer.getConnection() : null)
                .toList();
        logMaintainer = new LogMaintainer(loop, storage, repairSources, this::getSavedPosition);
        this.listener = listener;
        divergenceDetector = new DivergenceDetector(storage, listener, this::halt);

        new DeletionDetector(loop, state, peerSet, storage);
        loop.createTimer(this::onHeartbeatTimer).scheduleRepeating(options.getHeartbeatIntervalNs());
    }

    ReplicaState getState() {
        return state;
    }

    PeerSet getPeerSet() {
        return peerSet;
    }

    RollbackDetector getRollbackDetector() {
        return rollbackDetector;
    }

    ColdElectionGuard getColdElectionGuard() {
        return coldElectionGuard;
    }

    void sendSnapshotChunk(Connection connection, SnapshotRequestDecoder request) {
        snapshotTransfer.onRequest(connection, request);
    }

    long getSavedPosition() {
        return Math.max(state.getSavedPosition(), storage.getApplier().getPosition());
    }

    long getLeadingAppliedPosition() {
        long ownPosition = storage.getApplier().getPosition();
        long backupPosition = Math.min(primaryRole.getBackupAppliedPosition(), getSavedPosition());
        return Math.max(ownPosition, Math.min(backupPosition, ownPosition + getAllowedLagLength()));
    }

    LogMaintainer getLogMaintainer() {
        return logMaintainer;
    }

    /** A recovering replica has yet to learn what it lacks. */
    boolean hasHistory() {
        return !state.isRecovering() && logMaintainer.hasHistory();
    }

    boolean isCurrentBackup(long nowNs) {
        return backupRole.isCurrent(nowNs);
    }

    boolean isDraining() {
        return draining;
    }

    void sealEntry() {
        primaryRole.sealEntry();
    }

    Handover getHandover() {
        return handover;
    }

    void startDrain() {
        draining = true;
        peerSet.broadcastStatus();
    }

    void prepareStop() {
        if (cleanRestart.trySendFinalState(loop.getNowNs())) {
            election.cancel();
            primaryRole.stop();
            state.setRole(ReplicaRole.RECOVERING);
        }
    }

    boolean hasResumed() {
        return cleanRestart.hasResumed();
    }

    boolean isStopPending() {
        return cleanRestart.isStopPending();
    }

    /** Stops every reachable replica of the set until an operator intervenes. Never returns. */
    void halt(String cause) {
        HaltMarker.write(disk, cause);
        UnsafeBuffer text = new UnsafeBuffer(cause.getBytes(UTF_8));
        for (Peer peer : peerSet.getPeers()) {
            if (peer.isConnected()) {
                peer.getConnection().append(new HaltEncoder(), text, 0, text.capacity());
                peer.getConnection().flush();
            }
        }
        HaltMarker.checkAbsent(disk);
    }

    int doWork(long nowNs) {
        int workCount = 0;
        election.poll(nowNs);
        if (state.isPrimary()) {
            workCount += primaryRole.doWork();
        } else {
            backupRole.doWork();
        }
        rollbackDetector.checkSeenEntries();
        if (draining && state.isPrimary() && peerSet.hasPossibleSuccessor()) {
            handover.start(index -> true, null);
        }
        handover.startIfReadsStall(nowNs);
        handover.startIfReplaying();
        workCount += handover.poll(nowNs);
        if (broadcastRole != state.getRole()) {
            broadcastRole = state.getRole();
            peerSet.broadcastStatus();
        }
        storage.recordSavedPosition(nowNs, state.getEpoch(), state.getSavedPosition());
        state.recordExternalEpoch(storage.getExternalSavedEnd().getSyncedEpoch());
        storage.poll(nowNs);
        workCount += applySavedEntries();
        logMaintainer.poll(nowNs);
        return workCount;
    }

    /** Applies slices up to a length, but none while a primary may lag and has input to sequence. */
    private int applySavedEntries() {
        Applier<?> applier = storage.getApplier();
        long position = applier.getPosition();
        if (loop.hasReadBacklog() && getLeadingAppliedPosition() - position < getAllowedLagLength()) {
            return 0;
        }
        long endPosition = position + computeApplyLength(state.getSavedPosition() - position);
        int workCount = 0;
        do {
            position = applier.getPosition();
            workCount += storage.applyUpTo(state.getSavedPosition());
            // Several slices in one step would count as a pause.
            loop.refreshTime();
        } while (applier.getPosition() > position && applier.getPosition() < endPosition);
        return workCount;
    }

    private int getAllowedLagLength() {
        return state.isPrimary() && !listener.isAwaitingResults() ? MAX_PRIMARY_LAG_LENGTH : 0;
    }

    /**
     * An iteration ends with a write to each consumer, so a backlog drains faster in longer ones. A primary that may
     * lag spreads each sync's entries over the shortest iterations that keep up.
     */
    private long computeApplyLength(long backlogLength) {
        if (getAllowedLagLength() > 0) {
            return Math.min(MAX_APPLY_LENGTH, backlogLength / LAGGING_BACKLOG_DIVISOR);
        }
        return Math.max(MIN_APPLY_LENGTH, Math.min(MAX_APPLY_LENGTH, backlogLength / BACKLOG_DIVISOR));
    }

    @Override
    public void sendStatus(Connection connection, long echoedNs, long arrivalNs) {
        JournalEnd end = storage.getJournalEnd();
        JournalEnd syncedEnd = storage.getReachedEnd(state.isRecovering());
        List<Long> parentIds = state.getParentHistoryIds();
        DirectBuffer payload = HistoryIds.encodePayload(parentIds);
        connection
                .append(statusEncoder, payload, 0, payload.capacity())
                .epoch(state.getEpoch())
                .role(state.getRole())
                .lastEpoch(end.lastEpoch())
                .endPosition(end.position())
                .syncedEpoch(syncedEnd.lastEpoch())
                .syncedPosition(syncedEnd.position())
                .appliedPosition(storage.getApplier().getPosition())
                .stateHash(storage.getApplier().getStateMachine().getStateHash())
                .divergentPeerCount((short) divergenceDetector.getDivergentPeerCount())
                .recordedSavedPosition(storage.getRecordedSavedPosition())
                .journalLost(Booleans.encode(state.hasLostJournal()))
                .journalOutdated(Booleans.encode(state.hasOutdatedJournal()))
                .hasHistory(Booleans.encode(hasHistory()))
                .diskHeadroomPercent(storage.getDiskHeadroomPercent())
                .putHistoryIds(
                        storage.getHistoryChain().getLastId(),
                        state.getVotedHistoryId(),
                        parentIds.isEmpty() ? History.NO_ID : parentIds.get(0))
                .priority(computeAnnouncedPriority())
                .sentNs(loop.getNowNs())
                .echoedNs(echoedNs)
                .echoDelayNs(loop.getNowNs() - arrivalNs)
                .machineDelayNs(handover.getHealthMeter().getExpectedDelayNs())
                .putGenerations(state.getGeneration(0), state.getGeneration(1), state.getGeneration(2));
        rollbackDetector.sendUnconfirmedEntry(connection);
        if (draining) {
            connection.append(new DrainNoticeEncoder());
        }
    }

    /** A node that reaches a better one ranks just below it, so that a primary can hand over in two steps. */
    private int computeAnnouncedPriority() {
        int priority = listener.getPriority();
        for (int index = 0; index < peerSet.getPeers().size(); index++) {
            Peer peer = peerSet.getPeers().get(index);
            // An odd priority is itself derived from another node's.
            if (peer.getPriority() % 2 == 0
                    && peer.isAlive(loop.getNowNs())
                    && peer.hasRole(ReplicaRole.BACKUP)
                    && !peer.isDraining()) {
                priority = Math.max(priority, peer.getPriority() - 1);
            }
        }
        return priority;
    }

    @Override
    public void onFrame(Peer peer, Frame frame) {
        Connection connection = peer.getConnection();
        switch (frame.getType()) {
            case AppendDecoder.TEMPLATE_ID -> backupRole.onAppend(peer, frame);
            case AppendAckDecoder.TEMPLATE_ID -> onAppendAck(peer, frame.decode(ackDecoder));
            case PeerStatusDecoder.TEMPLATE_ID -> onStatus(peer, frame.decode(statusDecoder));
            case VoteRequestDecoder.TEMPLATE_ID -> election.onVoteRequest(peer, frame.decode(new VoteRequestDecoder()));
            case VoteResponseDecoder.TEMPLATE_ID ->
                election.onVoteResponse(peer, frame.decode(new VoteResponseDecoder()));
            case HandoverVoteDecoder.TEMPLATE_ID ->
                election.onHandoverVote(peer, frame.decode(new HandoverVoteDecoder()));
            case UnconfirmedEntryDecoder.TEMPLATE_ID -> rollbackDetector.onUnconfirmedEntry(frame);
            case HandoverNoticeDecoder.TEMPLATE_ID -> handover.onNotice(peer);
            case DrainNoticeDecoder.TEMPLATE_ID -> peer.onDrainNotice();
            case FinalStateDecoder.TEMPLATE_ID ->
                cleanRestart.onFinalState(peer, frame.decode(new FinalStateDecoder()));
            case FollowRequestDecoder.TEMPLATE_ID ->
                primaryRole.onFollowRequest(peer, frame.decode(new FollowRequestDecoder()));
            case FollowResponseDecoder.TEMPLATE_ID ->
                backupRole.onFollowResponse(peer, frame.decode(new FollowResponseDecoder()));
            case SnapshotRequestDecoder.TEMPLATE_ID ->
                snapshotTransfer.onRequest(connection, frame.decode(new SnapshotRequestDecoder()));
            case SnapshotChunkDecoder.TEMPLATE_ID -> snapshotTransfer.onChunk(connection, frame);
            case HaltDecoder.TEMPLATE_ID -> halt(frame.getPayloadText(new HaltDecoder()));
            default -> logMaintainer.onFrame(connection, frame);
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        primaryRole.onDisconnect(peer);
        backupRole.onDisconnect(peer);
        election.onDisconnect(peer);
        divergenceDetector.onDisconnect(peer);
    }

    private void onAppendAck(Peer peer, AppendAckDecoder ack) {
        peerSet.getQuorum().recordStoredPosition(peer.getIndex(), ack.epoch(), ack.storedPosition());
        primaryRole.onAppendAck(peer, ack);
    }

    private void onStatus(Peer peer, PeerStatusDecoder status) {
        // Adopting a voter's epoch would forfeit this replica's vote in the election that is under way.
        if (state.isPrimary() || status.role() == ReplicaRole.PRIMARY) {
            state.adoptEpoch(status.epoch());
        }
        if (status.role() != ReplicaRole.RECOVERING
                && status.syncedPosition() > 0
                && status.recordedSavedPosition() > 0) {
            state.recordKnownCopy(peer.getIndex());
        }
        divergenceDetector.onStatus(peer, status);

        cleanRestart.returnFinalState(peer);
    }

    private void onEpochChange() {
        primaryRole.stepDown("another replica has started epoch " + state.getEpoch());
        backupRole.stopFollowing();
        election.cancel();
    }

    private void onHeartbeatTimer() {
        if (state.isPrimary()) {
            primaryRole.checkBackups(loop.getNowNs());
        }
        handover.checkHealth();
        handover.startIfDiskIsBehind();
        divergenceDetector.check(loop.getNowNs());
        peerSet.broadcastStatus();
    }
}
