package com.wakefield.wex.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReplicaStatusEncoder;
import com.wakefield.wex.protocol.codec.SnapshotRequestDecoder;
import com.wakefield.wex.protocol.history.HistoryChain;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.replication.ReplicaListener;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.StartConditions;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.log.CachedLog;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.LogCursor;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.storage.HaltMarker;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.Agent;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.liveness.HealthMeter;
import com.wakefield.wex.transport.liveness.Move;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.node.BackgroundFailures;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;

/**
 * One of the three replicas of a state machine. The primary sequences inputs into journal entries. An entry is
 * <i>saved</i> once it is in any two of the three journals, and only saved entries are applied, so the state machine
 * never rolls back. docs/replication.md describes the protocol.
 *
 * <p>The owner calls {@link #doWork} in every iteration of the event loop, after it has appended that iteration's
 * inputs.
 */
public final class Replica<S extends StateMachine> implements Agent, AutoCloseable {
    /** A backup keeps serving through an election, but stops when it has been behind or cut off for this long. */
    private static final long MAX_STALENESS_NS = MILLISECONDS.toNanos(400);

    private final EventLoop loop;
    private final ReplicaOptions options;
    private final ReplicaListener listener;
    private final Storage<S> storage;
    private final ReplicaProtocol protocol;
    private final ReplicaState state;
    private final PeerSet peerSet;
    private final FollowerServer followerServer;
    private ReplicaRole servingRole = ReplicaRole.RECOVERING;
    private long servingEpoch;
    private long observedAppliedEpoch;
    private List<Long> appliedHistoryIds = List.of();
    private long staleAfterNs;

    /** Opens the data on {@code disk} and starts to connect to the other replicas. */
    public Replica(
            EventLoop loop,
            Disk disk,
            ReplicaOptions options,
            StartConditions conditions,
            Supplier<S> stateMachineFactory,
            ReplicaListener listener) {
        HaltMarker.checkAbsent(disk);
        this.options = options;
        this.loop = loop;
        this.listener = listener;
        storage = new Storage<>(loop, disk, conditions.recordDisk(), options, stateMachineFactory);
        protocol = new ReplicaProtocol(loop, disk, options, storage, listener, this::stopServing);
        state = protocol.getState();
        peerSet = protocol.getPeerSet();
        followerServer = new FollowerServer(loop, this, options.day().tradingDay());
        peerSet.start(followerServer);
        if (conditions.startsRecovered(options) && state.getEpoch() == 0) {
            state.setRole(ReplicaRole.BACKUP);
        }
    }

    /** Returns this replica's options if it is recovered, for the {@link StartConditions} of its next trading day. */
    public Optional<ReplicaOptions> findRecoveredOptions() {
        return state.isRecovering() ? Optional.empty() : Optional.of(options);
    }

    /** Keeps a snapshot in progress from delaying the close of the event loop. */
    public void stopSnapshots() {
        storage.getSnapshotter().stopReplays();
    }

    /** Returns the highest epoch that this replica has adopted. */
    public long getEpoch() {
        return state.getEpoch();
    }

    /** Returns the histories of the journal. The newest may be unsaved. */
    public HistoryChain getHistoryChain() {
        return storage.getHistoryChain();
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

    /** Returns a time that precedes the primary's newest status, or {@code Long.MIN_VALUE} without one. */
    public long getEarliestPrimaryStatusNs() {
        Peer primary = peerSet.findPrimary();
        return primary == null ? Long.MIN_VALUE : primary.getEarliestStatusNs();
    }

    /**
     * Returns an upper bound of what any replica knows to be saved in this epoch: the end of the primary's journal, on
     * a backup as of the primary's last message.
     */
    public long getPrimaryEndPosition() {
        Peer primary = peerSet.findPrimary();
        return Math.max(
                getEndPosition(),
                primary == null ? 0 : primary.getStatus().journalEnd().position());
    }

    /** Returns the epoch that {@link #getServingRole} belongs to. */
    public long getServingEpoch() {
        return servingEpoch;
    }

    /** Appends the serving role and epoch for a consumer, with the histories of the applied entries. */
    public ReplicaStatusEncoder appendStatus(Connection connection) {
        DirectBuffer ids = HistoryIds.encodePayload(appliedHistoryIds);
        return connection
                .append(new ReplicaStatusEncoder(), ids, 0, ids.capacity())
                .epoch(servingEpoch)
                .role(servingRole);
    }

    /** Returns whether inputs for the primary of {@code epoch} may be appended now. */
    public boolean canAppend(long epoch) {
        return servingRole == ReplicaRole.PRIMARY
                && state.isPrimary()
                && epoch == servingEpoch
                && epoch == state.getEpoch();
    }

    /** Returns whether the journal and the output log are readable from the start of the day, without known damage. */
    public boolean hasHistory() {
        return protocol.hasHistory();
    }

    /** Like {@link #hasHistory}, and this process has read all that precedes its snapshot. */
    public boolean hasVerifiedHistory() {
        return protocol.getLogMaintainer().hasVerifiedHistory();
    }

    /**
     * Returns whether this replica serves and is a full copy. A peer's history does not count: it may have damage that
     * only fetching it reveals.
     */
    public boolean isReady() {
        return servingRole != ReplicaRole.RECOVERING && hasHistory();
    }

    public S getStateMachine() {
        return storage.getApplier().getStateMachine();
    }

    /** Applies the entries in the state machine's {@code EntryPipeline}, which can block. */
    public void drainPipeline() {
        storage.getApplier().drainPipeline();
    }

    /** Returns the state machine after {@link #drainPipeline}. */
    public S getDrainedStateMachine() {
        drainPipeline();
        return getStateMachine();
    }

    public FollowerServer getFollowerServer() {
        return followerServer;
    }

    /** Returns the journal for reading. Only the entries up to {@link #getSavedPosition} are final. */
    public CachedLog getJournalLog() {
        return storage.getJournal();
    }

    public JournalEnd getJournalEnd() {
        return storage.getJournalEnd();
    }

    /** Returns the journal position of the newest snapshot, or 0. */
    public long getSnapshotPosition() {
        return storage.getSnapshotPosition();
    }

    public void sendSnapshotChunk(Connection connection, SnapshotRequestDecoder request) {
        protocol.sendSnapshotChunk(connection, request);
    }

    /** Answers a follower's {@code RepairRequest} like a peer's. */
    public void sendRecords(Connection connection, Frame request) {
        protocol.getLogMaintainer().onFrame(connection, request);
    }

    public OutputLog getOutputLog() {
        return storage.getOutputLog();
    }

    /** Returns the end of the journal, without the open entry. */
    public long getEndPosition() {
        return storage.getJournal().getEndPosition();
    }

    /** Returns whether the disk is half as far behind as makes a primary step down. */
    public boolean isDiskBacklogHalfFull() {
        return storage.getJournal().isBacklogHalfFull();
    }

    public long getSavedPosition() {
        return protocol.getSavedPosition();
    }

    public long getAppliedPosition() {
        return storage.getApplier().getPosition();
    }

    /**
     * Returns how far the fastest replica has applied the journal, and so how far consumers can have the results. Only
     * a primary knows more than its own position, and it counts a backup only up to a bounded distance from that.
     */
    public long getLeadingAppliedPosition() {
        return protocol.getLeadingAppliedPosition();
    }

    /** Returns the epoch of the last applied entry. */
    public long getAppliedEpoch() {
        return storage.getApplier().getEpoch();
    }

    public void collectMetrics(MetricSink sink) {
        new ReplicaMetrics(state, peerSet, storage).collectMetrics(sink, loop.getNowNs());
        sink.addGauge(
                "has_history",
                "1 if both logs are readable from the start of the day, without known damage.",
                hasHistory() ? 1 : 0);
        protocol.getHandover().collectMetrics(sink);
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
        if (state.isPrimary()) {
            storage.getJournal().appendInput(input, offset, length);
        }
    }

    /**
     * Appends the open entry and starts another. Requires {@link #canAppend}. If the disk is too far behind, the
     * replica steps down instead, and discards the caller's further inputs as a crash would.
     */
    public void sealEntry() {
        protocol.sealEntry();
    }

    /** Halts the set if its current or next primary lacks {@code entry}, which a running consumer has seen as saved. */
    public void verifyObservedEntry(SavedEntry entry) {
        protocol.getRollbackDetector().addObservedEntry(entry, false);
    }

    /**
     * Like {@link #verifyObservedEntry}, for an entry from a file, which may have been written in a copy of the
     * cluster.
     */
    public void verifyStoredEntry(SavedEntry entry) {
        protocol.getRollbackDetector().addObservedEntry(entry, true);
    }

    /** Returns why this replica, whose journal is the most advanced, keeps refusing to start a cold election. */
    public Optional<String> findElectionRefusal() {
        return protocol.getColdElectionGuard().findLastingRefusal();
    }

    /**
     * Returns whether this replica has started without a journal that it may once have had, or with a backup of it, and
     * not recovered since.
     */
    public boolean hasLostJournal() {
        return state.hasLostJournal() || state.hasOutdatedJournal();
    }

    /** Returns whether an operator's recovery has chosen this journal, and the set has yet to resume from it. */
    public boolean isRecoverySource() {
        return !hasLostJournal() && storage.hasPendingRecovery();
    }

    public BackgroundFailures getFailures() {
        return storage.getFailures();
    }

    /** Makes a backup the primary, if this replica is the primary and a backup catches up within two seconds. */
    public void startHandover() {
        protocol.getHandover().start(index -> true, null);
    }

    /** Like {@link #startHandover()}, but only to the replica {@code successorIndex}. */
    public void startHandover(int successorIndex) {
        protocol.getHandover().start(index -> index == successorIndex, null);
    }

    /** Like {@link #startHandover(int)}, and records {@code move} if the handover happens. */
    public void startHandover(int successorIndex, Move move) {
        protocol.getHandover().start(index -> index == successorIndex, move);
    }

    /** Returns the index of the responding backup with the highest priority, if that exceeds this node's. */
    public Optional<Integer> findHigherPriorityBackupIndex() {
        return peerSet.getPeers().stream()
                .filter(peer -> peer.isAlive(loop.getNowNs()) && peer.hasRole(ReplicaRole.BACKUP) && !peer.isDraining())
                .filter(peer -> peer.getPriority() > listener.getPriority())
                .max(Comparator.comparingInt(Peer::getPriority))
                .map(Peer::getIndex);
    }

    /** Returns whether a recovered peer is responding. Without one, a primary can save nothing. */
    public boolean hasBackup() {
        return getBackupHeartbeatDueNs() > 0;
    }

    /**
     * Returns by when the next message of a recovered, responding peer should arrive, or 0 if there is no such peer.
     */
    public long getBackupHeartbeatDueNs() {
        long dueNs = 0;
        for (int index = 0; index < peerSet.getPeers().size(); index++) {
            Peer peer = peerSet.getPeers().get(index);
            if (peer.isAlive(loop.getNowNs()) && !peer.hasRole(ReplicaRole.RECOVERING)) {
                dueNs = Math.max(dueNs, peer.getHeartbeatDueNs());
            }
        }
        return dueNs;
    }

    /** Returns this node's {@link HealthMeter#getTypicalDelayNs}. */
    public long getMachineDelayNs() {
        return protocol.getHandover().getHealthMeter().getTypicalDelayNs();
    }

    /** Returns the recent peak of the heartbeats' round trips to the nearer live peer, or 0 if none is alive. */
    public long getPeerDelayNs() {
        return peerSet.getPeers().stream()
                .filter(peer -> peer.isAlive(loop.getNowNs()))
                .mapToLong(Peer::getPeakDelayNs)
                .min()
                .orElse(0);
    }

    /**
     * Prepares for a stop. From now on, this replica hands over whenever it is the primary, and serves no consumers as
     * a backup. It still votes and counts as a copy.
     */
    public void startDrain() {
        protocol.startDrain();
    }

    /** Returns whether a draining replica has nothing to wait for: a peer is the primary, or none can become it. */
    public boolean isDrained() {
        boolean hasLeft = servingRole == ReplicaRole.RECOVERING && peerSet.findPrimary() != null;
        return hasLeft || !peerSet.hasPossibleSuccessor();
    }

    /**
     * Call this after the drain, when the process is certain to stop. If a peer is down, the replica takes no further
     * part in the protocol, and lets its next process resume with the other peer alone.
     */
    public void prepareStop() {
        protocol.prepareStop();
    }

    /**
     * Returns whether {@link #prepareStop} needs more iterations of the event loop. Stopping earlier is like a crash.
     */
    public boolean isStopPending() {
        return protocol.isStopPending();
    }

    /** Returns whether this process has continued from the final state of a clean stop, instead of recovering. */
    public boolean hasResumed() {
        return protocol.hasResumed();
    }

    /** Stops every reachable replica of the set until an operator intervenes. Never returns. */
    public void haltSet(String cause) {
        protocol.halt(cause);
    }

    @Override
    public int doWork(long nowNs) {
        return protocol.doWork(nowNs) + setServingRole(computeServingRole(nowNs));
    }

    @Override
    public void close() {
        CloseHelper.closeAll(storage, state);
    }

    private ReplicaRole computeServingRole(long nowNs) {
        boolean isServingPrimary = state.isPrimary() && getAppliedEpoch() == state.getEpoch();
        if (isServingPrimary || protocol.isCurrentBackup(nowNs)) {
            staleAfterNs = nowNs + MAX_STALENESS_NS;
        }
        if (state.isRecovering()
                || !storage.getStartRecord().isDurable()
                || nowNs >= staleAfterNs
                || (protocol.isDraining() && !isServingPrimary)) {
            return ReplicaRole.RECOVERING;
        }
        return isServingPrimary ? ReplicaRole.PRIMARY : ReplicaRole.BACKUP;
    }

    private int setServingRole(ReplicaRole role) {
        if (!updateAppliedHistories() && role == servingRole && servingEpoch == state.getEpoch()) {
            return 0;
        }
        servingRole = role;
        servingEpoch = state.getEpoch();
        listener.onServingRoleChange();
        followerServer.onServingRoleChange();
        return 1;
    }

    /** Returns whether they have changed. A serving primary has applied its own epoch, so its histories never do. */
    private boolean updateAppliedHistories() {
        if (observedAppliedEpoch == getAppliedEpoch()) {
            return false;
        }
        List<Long> previousIds = appliedHistoryIds;
        observedAppliedEpoch = getAppliedEpoch();
        appliedHistoryIds = HistoryIds.retainNewest(getHistoryChain().listIds(observedAppliedEpoch));
        return !appliedHistoryIds.equals(previousIds);
    }

    private void stopServing() {
        staleAfterNs = 0;
        setServingRole(ReplicaRole.RECOVERING);
    }
}
