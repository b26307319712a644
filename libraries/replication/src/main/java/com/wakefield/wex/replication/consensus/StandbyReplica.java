package com.wakefield.wex.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.replication.follower.JournalCursor;
import com.wakefield.wex.replication.follower.JournalFollower;
import com.wakefield.wex.replication.log.Journal;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.JournalTail;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.repair.RepairSource;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.HaltMarker;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.Agent;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica at a standby site. It follows the committed journal of its set at the active site, applies it and takes
 * snapshots, so its data directory is that of a replica, and a promotion need not replay the day. It has no peers.
 */
public final class StandbyReplica<S extends StateMachine> implements Agent, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyReplica.class);

    /** The resolution of the lag. */
    private static final long SAMPLE_INTERVAL_NS = MILLISECONDS.toNanos(10);

    private enum Phase {
        FOLLOWING,
        APPLYING_LAST_ENTRIES,
        SAVING_SNAPSHOT,
        STOPPED
    }

    private final EventLoop loop;
    private final Disk disk;
    private final Storage<S> storage;
    private final Journal journal;
    private final List<ActiveReplicaLink> repairLinks;
    private final LogMaintainer logMaintainer;
    private FollowerOptions followerOptions;
    private Phase phase = Phase.FOLLOWING;

    /** Null while the disk catches up, and for a moment when the source has changed. */
    private @Nullable JournalFollower follower;

    private int lastEntryLength;
    /** The last entry that an earlier process knew to be saved, until the active site has confirmed it. */
    private Optional<JournalCursor> unconfirmedEntry;

    private int sourceRecoveryNumber;
    private boolean startVerified;

    // Once the journal is synced up to that position, it has everything that was committed by that time.
    private long sampledPosition;
    private long sampledTimeNs;

    private long completeTimeNs;

    /** Opens the data on {@code disk}, which may be that of an active replica, and starts to follow. */
    public StandbyReplica(
            EventLoop loop,
            Disk disk,
            Disk recordDisk,
            ReplicaOptions options,
            FollowerOptions followerOptions,
            Supplier<S> stateMachineFactory) {
        this.loop = loop;
        this.disk = disk;
        this.followerOptions = followerOptions;
        storage = new Storage<>(loop, disk, recordDisk, options, stateMachineFactory);
        journal = storage.getJournal();
        repairLinks = IntStream.range(0, ReplicaOptions.REPLICA_COUNT)
                .mapToObj(index -> new ActiveReplicaLink(loop, index, this::onRepairResponse))
                .toList();
        // Until the start is verified, the active site's logs may be those of another history.
        List<RepairSource> repairSources = repairLinks.stream()
                .<RepairSource>map(link ->
                        () -> startVerified && follower != null ? link.findConnection(this.followerOptions) : null)
                .toList();
        logMaintainer = new LogMaintainer(loop, storage, repairSources, this::getVerifiedPosition);
        try (SegmentFiles files = new SegmentFiles(disk, LogKind.JOURNAL, options.logSizes())) {
            Optional<LogRecord> lastEntry = JournalTail.findLastEntry(files, journal.getEndPosition());
            lastEntryLength = lastEntry.map(LogRecord::getLength).orElse(0);
            completeTimeNs = lastEntry
                    .map(LogRecord::getTimestampNs)
                    .orElse(loop.getClock().getWallClockNs());
            unconfirmedEntry = JournalTail.findLastEntry(files, computeKnownSavedPosition())
                    .map(entry -> JournalCursor.createAfter(
                            entry, findEntry(entry.getEndPosition()).historyIds()));
        }
        loop.createTimer(this::sampleLag).scheduleRepeating(SAMPLE_INTERVAL_NS);
    }

    /** Call this before the constructor. It moves data aside that is not a prefix of the active site's journal. */
    public static void moveVoidData(DataDirectory directory) {
        if (directory.directory().exists(HaltMarker.FILE_NAME)) {
            directory.moveVoidData();
        }
    }

    /** Follows a replaced machine or a changed address of the active site. */
    public void setFollowerOptions(FollowerOptions newOptions) {
        if (!newOptions.equals(followerOptions)) {
            followerOptions = newOptions;
            stopFollowing();
        }
    }

    /**
     * Stops following, and saves the state at the end of the journal. The replica that continues on this disk then has
     * nothing to replay.
     */
    public void beginStop() {
        phase = Phase.APPLYING_LAST_ENTRIES;
        stopFollowing();
        storage.getSnapshotter().stopReplays();
    }

    public boolean isStopped() {
        return phase == Phase.STOPPED;
    }

    /** Returns whether the replica has nearly every committed entry, has applied those, and has no damage. */
    public boolean isCurrent() {
        return follower != null
                && follower.isCurrent()
                && storage.getApplier().isCurrent(journal.getEndPosition())
                && logMaintainer.hasHistory();
    }

    /** Returns how many nanoseconds of trading the loss of the active site would cost now, by both sites' clocks. */
    public long getLagNs() {
        return Math.max(0, loop.getClock().getWallClockNs() - completeTimeNs);
    }

    public S getStateMachine() {
        return storage.getApplier().getStateMachine();
    }

    public void collectMetrics(MetricSink sink) {
        sink.addGauge("standby_lag_seconds", "The trading time that this standby replica may lack.", getLagNs() / 1e9);
        sink.addGauge("standby_journal_bytes", "The length of this standby replica's journal.", (double)
                journal.getEndPosition());
        storage.getFailures().collectMetrics(sink);
    }

    @Override
    public int doWork(long nowNs) {
        if (phase == Phase.FOLLOWING && follower == null && storage.getSyncer().isIdle()) {
            startFollowing();
        } else if (phase == Phase.APPLYING_LAST_ENTRIES) {
            saveLastSnapshotIfIdle();
        }
        journal.writeIfUnsynced();
        storage.poll(nowNs);
        storage.getSavedEndRecord()
                .recordFollowedPosition(
                        nowNs,
                        Math.min(getVerifiedPosition(), storage.getSyncer().getSyncedPosition()));
        int workCount = storage.applyUpTo(getVerifiedPosition());
        logMaintainer.poll(nowNs);
        return workCount;
    }

    @Override
    public void close() {
        storage.close();
    }

    /** A former active replica's last entries may never have been committed. */
    private long getVerifiedPosition() {
        return startVerified ? journal.getEndPosition() : storage.getApplier().getPosition();
    }

    private void saveLastSnapshotIfIdle() {
        if (!startVerified || storage.getSnapshotPosition() == journal.getEndPosition()) {
            phase = Phase.STOPPED;
        } else if (storage.isIdle()) {
            phase = Phase.SAVING_SNAPSHOT;
            storage.getSnapshotter().saveLiveState(getStateMachine(), () -> phase = Phase.STOPPED);
        } else {
            storage.getOutputLog().requestWrite();
        }
    }

    private long computeKnownSavedPosition() {
        long recordedPosition = Math.max(
                storage.getKnownSavedPosition(), storage.getSavedEndRecord().getFollowedPosition());
        return storage.mayHaveStaleTail()
                ? storage.getApplier().getPosition()
                : Math.min(recordedPosition, journal.getEndPosition());
    }

    private SavedEntry findEntry(long endPosition) {
        return SavedEntry.findInJournal(journal.getIndex(), endPosition);
    }

    /**
     * This may be the last copy of a saved entry, so the follower presents that to the active set, which halts if it
     * lacks it. Only then does a second follower verify the later entries, which may never have been saved.
     */
    private void startFollowing() {
        JournalCursor start = unconfirmedEntry.orElseGet(this::createEndCursor);
        startVerified |= start.position() == 0;
        SavedEntry savedEntry =
                startVerified || unconfirmedEntry.isPresent() ? findEntry(start.position()) : SavedEntry.NONE;
        follower =
                new JournalFollower(loop, followerOptions, start, savedEntry, this::discardData, new EntryListener());
    }

    private JournalCursor createEndCursor() {
        JournalIndex index = journal.getIndex();
        long endPosition = index.getEndPosition();
        if (endPosition > 0 && lastEntryLength == 0) {
            discardData();
        }
        return new JournalCursor(
                index.getLastEpoch(),
                endPosition,
                lastEntryLength,
                index.getLastChecksum(),
                findEntry(endPosition).historyIds());
    }

    private void onRepairResponse(Connection connection, Frame frame) {
        logMaintainer.onFrame(connection, frame);
    }

    private void stopFollowing() {
        repairLinks.forEach(ActiveReplicaLink::close);
        if (follower != null) {
            follower.close();
            follower = null;
        }
    }

    private void discardData() {
        String cause = "the active site's journal lacks the entry that ends at position " + journal.getEndPosition();
        HaltMarker.write(disk, cause);
        throw new DataDeletedException(cause);
    }

    private void sampleLag() {
        if (storage.getSyncer().getSyncedPosition() < sampledPosition) {
            return;
        }
        completeTimeNs = Math.max(completeTimeNs, sampledTimeNs);
        boolean isIdle = sampledPosition == journal.getEndPosition() && follower != null && follower.isCurrent();
        sampledTimeNs = isIdle ? loop.getClock().getWallClockNs() : journal.getLastTimestampNs();
        sampledPosition = journal.getEndPosition();
    }

    private final class EntryListener implements JournalFollower.Listener {
        @Override
        public void onEntry(LogRecord entry) {
            try {
                if (journal.appendEntries(entry.getBuffer(), entry.getOffset(), entry.getLength())) {
                    lastEntryLength = entry.getLength();
                    return;
                }
                LOG.info("the disk is behind; pausing at position {}", journal.getEndPosition());
            } catch (ProtocolException e) {
                LOG.warn("verifying the journal against the active site: {}", e.getMessage());
            }
            stopFollowing();
        }

        @Override
        public void onCurrentChange(boolean current) {}

        @Override
        public void onStartVerified() {
            startVerified = unconfirmedEntry
                    .map(entry -> entry.position() == journal.getEndPosition())
                    .orElse(true);
            unconfirmedEntry = Optional.empty();
            if (!startVerified) {
                stopFollowing();
            }
        }

        /** An operator's recovery may have voided the last entries. A new follower verifies them first. */
        @Override
        public void onServingEpoch(long epoch) {
            if (Recoveries.getRecoveryNumber(epoch) > sourceRecoveryNumber) {
                sourceRecoveryNumber = Recoveries.getRecoveryNumber(epoch);
                loop.execute(StandbyReplica.this::stopFollowing);
            }
        }
    }
}
