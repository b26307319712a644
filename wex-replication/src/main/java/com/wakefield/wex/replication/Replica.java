package com.wakefield.wex.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.AppendAckDecoder;
import com.wakefield.wex.protocol.codec.AppendDecoder;
import com.wakefield.wex.protocol.codec.DrainNoticeDecoder;
import com.wakefield.wex.protocol.codec.DrainNoticeEncoder;
import com.wakefield.wex.protocol.codec.FollowRequestDecoder;
import com.wakefield.wex.protocol.codec.FollowResponseDecoder;
import com.wakefield.wex.protocol.codec.HaltDecoder;
import com.wakefield.wex.protocol.codec.HaltEncoder;
import com.wakefield.wex.protocol.codec.HandoverVoteDecoder;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.PeerStatusDecoder;
import com.wakefield.wex.protocol.codec.PeerStatusEncoder;
import com.wakefield.wex.protocol.codec.RepairRequestDecoder;
import com.wakefield.wex.protocol.codec.RepairResponseDecoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.SnapshotChunkDecoder;
import com.wakefield.wex.protocol.codec.SnapshotRequestDecoder;
import com.wakefield.wex.protocol.codec.VoteRequestDecoder;
import com.wakefield.wex.protocol.codec.VoteResponseDecoder;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.LogCursor;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.log.SegmentCompressor;
import com.wakefield.wex.transport.Agent;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.MetricSink;
import com.wakefield.wex.transport.Worker;
import java.util.Optional;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One of the three replicas of a state machine. The primary sequences inputs into journal entries. An entry is
 * <i>saved</i> once it is in the journals of the primary and of one backup, and only saved entries are applied, so the
 * state machine never rolls back. docs/replication.md describes the protocol.
 *
 * <p>The owner calls {@link #doWork} in every iteration of the event loop, after it has appended that iteration's
 * inputs.
 */
public final class Replica<S extends StateMachine> implements Agent, AutoCloseable {
    /** A backup keeps serving through an election, but stops when it has been behind or cut off for this long. */
    private static final long MAX_STALENESS_NS = MILLISECONDS.toNanos(400);

    private final EventLoop loop;
    private final Disk disk;
    private final ReplicaListener listener;
    private final Storage<S> storage;
    private final ReplicaState state;
    private final PeerSet peerSet;
    private final PrimaryRole primaryRole;
    private final BackupRole backupRole;
    private final Election election;
    private final Handover handover;
    private final SnapshotTransfer<S> snapshotTransfer;
    private final LogRepairer journalRepairer;
    private final LogRepairer outputRepairer;
    private final SegmentCompressor journalCompressor;
    private final SegmentCompressor outputCompressor;
    private final DivergenceDetector divergenceDetector;
    private ReplicaRole broadcastRole = ReplicaRole.RECOVERING;
    private ReplicaRole servingRole = ReplicaRole.RECOVERING;
    private long servingEpoch;
    private long staleAfterNs;
    private boolean draining;

    /** Opens the data on {@code disk} and starts to connect to the other replicas. */
    public Replica(
            EventLoop loop,
            Disk disk,
            ReplicaOptions options,
            Supplier<S> stateMachineFactory,
            ReplicaListener listener) {
        HaltMarker.checkAbsent(disk);
        this.loop = loop;
        this.disk = disk;
        this.listener = listener;
        Worker syncWorker = loop.createWorker("journal-sync");
        storage = new Storage<>(loop, disk, options, syncWorker, stateMachineFactory);
        state = new ReplicaState(
                disk, options, syncWorker, storage.getJournalEnd().lastEpoch(), this::onEpochChange);
        peerSet = new PeerSet(loop, options, state, new PeerMessageHandler());
        primaryRole = new PrimaryRole(loop, state, peerSet, storage);
        snapshotTransfer = new SnapshotTransfer<>(loop, disk, storage, this::stopServing);
        backupRole = new BackupRole(state, peerSet, storage, snapshotTransfer, this::halt);
        election = new Election(loop, options.index(), state, peerSet, storage, primaryRole);
        handover = new Handover(state, primaryRole, election, storage);
        journalRepairer = new LogRepairer(loop, storage.getJournal(), peerSet.getPeers(), this::getSavedPosition);
        outputRepairer =
                new LogRepairer(loop, getOutputLog(), peerSet.getPeers(), getOutputLog()::getSubmittedPosition);
        Worker compressionWorker = loop.createWorker("compressor");
        journalCompressor = new SegmentCompressor(storage.getJournal(), compressionWorker);
        outputCompressor = new SegmentCompressor(getOutputLog(), compressionWorker);
        divergenceDetector = new DivergenceDetector(storage, listener, this::halt);
        peerSet.start();
        loop.createTimer(this::onHeartbeatTimer).scheduleRepeating(options.getHeartbeatIntervalNs());
    }

    /** Returns the highest epoch that this replica has adopted. */
    public long getEpoch() {
        return state.getEpoch();
    }

    /** Returns the role in the replica protocol. */
    public ReplicaRole getRole() {
        return state.getRole();
    }

    /**
     * Returns the role toward consumers. It is PRIMARY only once all entries of earlier epochs are applied, and
     * RECOVERING whenever the state machine may be far behind, or a backup is draining.
     */
    public ReplicaRole getServingRole() {
        return servingRole;
    }

    /** Returns the index of the primary, if that is another replica and it is responding. */
    public Optional<Integer> findPrimaryPeerIndex() {
        return Optional.ofNullable(peerSet.findPrimary())
                .filter(peer -> peer.isAlive(loop.getNowNs()))
                .map(Peer::getIndex);
    }

    /** Returns the epoch that {@link #getServingRole} belongs to. */
    public long getServingEpoch() {
        return servingEpoch;
    }

    /** Returns whether inputs for the primary of {@code epoch} may be appended now. */
    public boolean canAppend(long epoch) {
        return servingRole == ReplicaRole.PRIMARY
                && state.isPrimary()
                && epoch == servingEpoch
                && epoch == state.getEpoch();
    }

    /** Returns whether the journal and the output log are intact from the start of the day. */
    public boolean hasCompleteHistory() {
        return journalRepairer.isCompleteUpTo(storage.getRestoredPosition())
                && outputRepairer.isCompleteUpTo(storage.getRestoredOutputPosition());
    }

    public S getStateMachine() {
        return storage.getApplier().getStateMachine();
    }

    /** Like {@link #getStateMachine}, but first applies the entries in its {@link EntryPipeline}, which can block. */
    public S getDrainedStateMachine() {
        storage.getApplier().drainPipeline();
        return getStateMachine();
    }

    public OutputLog getOutputLog() {
        return storage.getOutputLog();
    }

    /** Returns the end of the journal, without the open entry. */
    public long getEndPosition() {
        return storage.getJournal().getEndPosition();
    }

    public long getSavedPosition() {
        return Math.max(state.getSavedPosition(), getAppliedPosition());
    }

    public long getAppliedPosition() {
        return storage.getApplier().getPosition();
    }

    /** Returns the epoch of the last applied entry. */
    public long getAppliedEpoch() {
        return storage.getApplier().getEpoch();
    }

    public void collectMetrics(MetricSink sink) {
        new ReplicaMetrics(state, peerSet, storage).collectMetrics(sink, loop.getNowNs());
    }

    /** Returns a cursor at the entry that starts at {@code position}. Poll it only up to the saved position. */
    public LogCursor createJournalCursor(long position, LogCursor.BatchHandler handler) {
        return new LogCursor(loop, storage.getJournal(), position, handler);
    }

    /** Returns how many more bytes fit in the open entry. The inputs of one entry are saved together or not at all. */
    public int getRemainingEntryLength() {
        return storage.getJournal().getRemainingEntryLength();
    }

    /** Adds an input to the open entry. Requires {@link #canAppend} and enough {@link #getRemainingEntryLength}. */
    public void appendInput(DirectBuffer input, int offset, int length) {
        storage.getJournal().appendInput(input, offset, length);
    }

    /** Writes the open entry and starts another. Requires {@link #canAppend}. */
    public void sealEntry() {
        primaryRole.sealEntry();
    }

    /** Halts the set if this is the primary of {@code epoch} and lacks an entry that a consumer has seen as saved. */
    public void verifySeenEntry(long epoch, JournalEnd seenEnd) {
        if (canAppend(epoch) && !storage.getJournal().getIndex().contains(seenEnd)) {
            halt("the primary of epoch " + epoch + " lacks the saved entry of epoch " + seenEnd.lastEpoch()
                    + " that ends at position " + seenEnd.position() + "; more than one replica has lost data");
        }
    }

    /** Makes a backup the primary, if this replica is the primary and a backup catches up within two seconds. */
    public void startHandover() {
        handover.start(loop.getNowNs());
    }

    /**
     * Prepares for a stop. From now on, this replica hands over whenever it is the primary, and serves no consumers as
     * a backup. It still votes and counts as a copy.
     */
    public void startDrain() {
        draining = true;
        peerSet.broadcastStatus();
    }

    /** Returns whether a draining replica has nothing to wait for: a peer is the primary, or none can become it. */
    public boolean isDrained() {
        boolean hasLeft = servingRole == ReplicaRole.RECOVERING && peerSet.findPrimary() != null;
        return hasLeft || !peerSet.hasPossibleSuccessor();
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = 0;
        election.poll(nowNs);
        if (state.isPrimary()) {
            workCount += primaryRole.doWork();
        } else {
            backupRole.doWork();
        }
        if (draining && state.isPrimary() && peerSet.hasPossibleSuccessor()) {
            handover.start(nowNs);
        }
        workCount += handover.poll(nowNs);
        if (broadcastRole != state.getRole()) {
            broadcastRole = state.getRole();
            peerSet.broadcastStatus();
        }
        storage.poll(nowNs);
        workCount += storage.getApplier().applyUpTo(state.getSavedPosition());
        journalRepairer.poll(nowNs, storage.getRestoredPosition());
        outputRepairer.poll(nowNs, storage.getRestoredOutputPosition());
        journalCompressor.poll(nowNs, journalRepairer.getIntactPosition(storage.getRestoredPosition()));
        outputCompressor.poll(nowNs, outputRepairer.getIntactPosition(storage.getRestoredOutputPosition()));
        return workCount + setServingRole(computeServingRole(nowNs));
    }

    @Override
    public void close() {
        CloseHelper.closeAll(storage, state);
    }

    private ReplicaRole computeServingRole(long nowNs) {
        boolean isServingPrimary = state.isPrimary() && getAppliedEpoch() == state.getEpoch();
        if (isServingPrimary || backupRole.isCurrent(nowNs)) {
            staleAfterNs = nowNs + MAX_STALENESS_NS;
        }
        if (state.isRecovering() || nowNs >= staleAfterNs || (draining && !isServingPrimary)) {
            return ReplicaRole.RECOVERING;
        }
        return isServingPrimary ? ReplicaRole.PRIMARY : ReplicaRole.BACKUP;
    }

    private int setServingRole(ReplicaRole role) {
        if (role == servingRole && servingEpoch == state.getEpoch()) {
            return 0;
        }
        servingRole = role;
        servingEpoch = state.getEpoch();
        listener.onServingRoleChange();
        return 1;
    }

    private void stopServing() {
        staleAfterNs = 0;
        setServingRole(ReplicaRole.RECOVERING);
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
        divergenceDetector.check(loop.getNowNs());
        peerSet.broadcastStatus();
    }

    /** Stops every reachable replica of the set until an operator intervenes. Never returns. */
    private void halt(String cause) {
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

    private LogRepairer getRepairer(LogKind kind) {
        return kind == LogKind.JOURNAL ? journalRepairer : outputRepairer;
    }

    private final class PeerMessageHandler implements PeerSet.Handler {
        private final PeerStatusEncoder statusEncoder = new PeerStatusEncoder();
        private final PeerStatusDecoder statusDecoder = new PeerStatusDecoder();
        private final AppendAckDecoder ackDecoder = new AppendAckDecoder();

        @Override
        public void sendStatus(Connection connection, long echoedNs) {
            JournalEnd end = storage.getJournalEnd();
            JournalEnd syncedEnd = storage.getSyncer().getSyncedEnd();
            connection
                    .append(statusEncoder)
                    .epoch(state.getEpoch())
                    .role(state.getRole())
                    .lastEpoch(end.lastEpoch())
                    .endPosition(end.position())
                    .syncedEpoch(syncedEnd.lastEpoch())
                    .syncedPosition(syncedEnd.position())
                    .appliedPosition(getAppliedPosition())
                    .stateHash(getStateMachine().getStateHash())
                    .divergentPeerCount((short) divergenceDetector.getDivergentPeerCount())
                    .sentNs(loop.getNowNs())
                    .echoedNs(echoedNs)
                    .putGenerations(state.getGeneration(0), state.getGeneration(1), state.getGeneration(2));
            if (draining) {
                connection.append(new DrainNoticeEncoder());
            }
        }

        @Override
        public void onFrame(Peer peer, Frame frame) {
            Connection connection = peer.getConnection();
            switch (frame.getType()) {
                case AppendDecoder.TEMPLATE_ID -> backupRole.onAppend(peer, frame);
                case AppendAckDecoder.TEMPLATE_ID -> primaryRole.onAppendAck(peer, frame.decode(ackDecoder));
                case PeerStatusDecoder.TEMPLATE_ID -> onStatus(peer, frame.decode(statusDecoder));
                case VoteRequestDecoder.TEMPLATE_ID ->
                    election.onVoteRequest(peer, frame.decode(new VoteRequestDecoder()));
                case VoteResponseDecoder.TEMPLATE_ID ->
                    election.onVoteResponse(peer, frame.decode(new VoteResponseDecoder()));
                case HandoverVoteDecoder.TEMPLATE_ID ->
                    election.onHandoverVote(peer, frame.decode(new HandoverVoteDecoder()));
                case DrainNoticeDecoder.TEMPLATE_ID -> peer.onDrainNotice();
                case FollowRequestDecoder.TEMPLATE_ID ->
                    primaryRole.onFollowRequest(peer, frame.decode(new FollowRequestDecoder()));
                case FollowResponseDecoder.TEMPLATE_ID ->
                    backupRole.onFollowResponse(peer, frame.decode(new FollowResponseDecoder()));
                case SnapshotRequestDecoder.TEMPLATE_ID ->
                    snapshotTransfer.onRequest(connection, frame.decode(new SnapshotRequestDecoder()));
                case SnapshotChunkDecoder.TEMPLATE_ID -> snapshotTransfer.onChunk(connection, frame);
                case RepairRequestDecoder.TEMPLATE_ID -> {
                    RepairRequestDecoder request = frame.decode(new RepairRequestDecoder());
                    getRepairer(request.log()).onRequest(connection, request);
                }
                case RepairResponseDecoder.TEMPLATE_ID -> {
                    RepairResponseDecoder response = frame.decode(new RepairResponseDecoder());
                    getRepairer(response.log()).onResponse(frame, response);
                }
                case HaltDecoder.TEMPLATE_ID -> halt(frame.getPayloadText(new HaltDecoder()));
                default -> throw frame.createUnexpectedTypeException();
            }
        }

        @Override
        public void onDisconnect(Peer peer) {
            primaryRole.onDisconnect(peer);
            backupRole.onDisconnect(peer);
            election.onDisconnect(peer);
            divergenceDetector.onDisconnect(peer);
        }

        private void onStatus(Peer peer, PeerStatusDecoder status) {
            // Adopting a voter's epoch would forfeit this replica's vote in the election that is under way.
            if (state.isPrimary() || status.role() == ReplicaRole.PRIMARY) {
                state.adoptEpoch(status.epoch());
            }
            divergenceDetector.onStatus(peer, status);
        }
    }
}
