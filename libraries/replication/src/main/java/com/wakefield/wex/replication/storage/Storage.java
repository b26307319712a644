package com.wakefield.wex.replication.storage;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.history.HistoryChain;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.log.Journal;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.JournalSyncer;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.BackgroundFailures;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's data: the journal, the state machine and output log that are derived from it, and their snapshots. */
public final class Storage<S extends StateMachine> implements AutoCloseable {
    /** The reached end of a journal with an unreadable file, which may be intact. */
    public static final JournalEnd UNKNOWN_END = new JournalEnd(Long.MAX_VALUE, Long.MAX_VALUE);

    /** The reached end of a journal with a bad sector. It is after every real end. */
    private static final JournalEnd DAMAGED_END = new JournalEnd(Long.MAX_VALUE, 0);

    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

    private final EventLoop loop;
    private final BackgroundFailures failures;
    private final SnapshotStore<S> snapshotStore;
    private final Journal journal;
    private final JournalSyncer syncer;
    private final OutputLog outputLog;
    private final Snapshotter<S> snapshotter;
    private final StartRecord startRecord;
    private final SavedEndRecord savedEndRecord;
    private final ExternalSavedEnd externalSavedEnd;
    private Applier<S> applier;
    private long restoredPosition;
    private long restoredOutputPosition;

    /** Loads the newest intact snapshot and finds the end of the journal. */
    public Storage(
            EventLoop loop, Disk disk, Disk recordDisk, ReplicaOptions options, Supplier<S> stateMachineFactory) {
        this.loop = loop;
        DataIdentity identity = options.getDataIdentity();

        startRecord = new StartRecord(recordDisk, options, loop.createWorker("start-record"));
        DataDirectory.assignIdentity(disk, identity, options.logSizes());
        snapshotStore = new SnapshotStore<>(disk, identity, stateMachineFactory);
        Snapshot<S> snapshot = snapshotStore.loadNewest();
        snapshotStore.deleteDamaged(
                position -> position > snapshot.journalIndex().getEndPosition());
        loadFirstChecksums(disk, options.logSizes(), snapshot.journalIndex());
        savedEndRecord = new SavedEndRecord(disk, loop.createWorker("saved-record"));
        JournalEnd snapshotEnd = snapshot.journalIndex().getEnd();
        failures = new BackgroundFailures(loop);
        externalSavedEnd = new ExternalSavedEnd(loop, recordDisk, options, startRecord, failures);
        journal =
                new Journal(loop, disk, options.logSizes(), failures, snapshot.journalIndex(), options.syncBeforeAck());
        outputLog = new OutputLog(loop, disk, options.logSizes(), failures);
        syncer = new JournalSyncer(loop, disk, journal, outputLog.getPacer());
        SnapshotStore<S> pacedSnapshotStore =
                new SnapshotStore<>(loop.getIoScheduler().createPacedDisk(disk), identity, stateMachineFactory);
        snapshotter = new Snapshotter<>(loop, pacedSnapshotStore, journal, outputLog, options);
        applier = restore(snapshot, snapshotEnd);
        snapshotter.verifyOlderSnapshots();
        // Later records may derive from a diverged state, or from entries that a power loss removed from every journal.
        outputLog.discardBytesAfterEnd();
        LOG.info("loaded the state at position {}; the journal ends at {}", restoredPosition, journal.getEndPosition());
        if (syncer.getSyncedEnd().isAfter(getJournalEnd())) {
            LOG.warn(
                    "the journal is damaged at position {}, having reached {}; it will be repaired from the primary",
                    journal.getEndPosition(),
                    syncer.getSyncedEnd().position());
        }
        if (isOutdated()) {
            LOG.warn("the data directory is empty or restored: it lacks {}", externalSavedEnd.getInitialEntry());
        }
    }

    public Journal getJournal() {
        return journal;
    }

    public HistoryChain getHistoryChain() {
        return journal.getIndex().getHistoryChain();
    }

    public JournalEnd getJournalEnd() {
        return journal.getIndex().getEnd();
    }

    /**
     * Returns how far the journal once reached. After a read error, that has no bound while the replica is recovering.
     */
    public JournalEnd getReachedEnd(boolean recovering) {
        if (recovering && journal.findReadError().isPresent()) {
            return journal.findReadError().orElseThrow().isBadSector() ? DAMAGED_END : UNKNOWN_END;
        }
        return syncer.getSyncedEnd();
    }

    public JournalSyncer getSyncer() {
        return syncer;
    }

    public StartRecord getStartRecord() {
        return startRecord;
    }

    /** Returns whether the journal has an operator's recovery after which this replica has seen no entry saved. */
    public boolean hasPendingRecovery() {
        return Recoveries.getRecoveryNumber(getJournalEnd().lastEpoch()) > startRecord.getRecoveryNumber();
    }

    public SavedEndRecord getSavedEndRecord() {
        return savedEndRecord;
    }

    public ExternalSavedEnd getExternalSavedEnd() {
        return externalSavedEnd;
    }

    /** Returns whether an earlier process has saved an entry of which no file in the data directory has a record. */
    public boolean isOutdated() {
        JournalEnd recordedEnd = externalSavedEnd.getInitialEntry().end();
        return recordedEnd.isAfter(getJournalEnd())
                && recordedEnd.isAfter(getReachedEnd(true))
                && recordedEnd.position() > savedEndRecord.getPosition();
    }

    /** Returns a position that the saved entries are recorded to reach, although this journal may have lost them. */
    public long getRecordedSavedPosition() {
        return Math.max(savedEndRecord.getPosition(), startRecord.hasStarted() ? LogRecord.HEADER_LENGTH : 0);
    }

    /** Returns the end of the entries of this journal that this replica has recorded as saved, or applied. */
    public long getKnownSavedPosition() {
        return Math.max(savedEndRecord.getPosition(), applier.getPosition());
    }

    /**
     * Returns whether the journal was synced in a later epoch than it now has. Its last entries may then be truncated
     * ones that a lost write has left, and the recorded positions are not about them.
     */
    public boolean mayHaveStaleTail() {
        return syncer.getSyncedEnd().lastEpoch() > getJournalEnd().lastEpoch();
    }

    /** Records that the entries up to {@code savedPosition} are saved in {@code epoch}, if that is due. */
    public void recordSavedPosition(long nowNs, long epoch, long savedPosition) {
        if (savedPosition > 0) {
            startRecord.onEntrySaved(nowNs, Recoveries.getRecoveryNumber(epoch), journal.getIndex());
        }
        long position = Math.min(savedPosition, syncer.getSyncedPosition());
        savedEndRecord.poll(nowNs, journal.getIndex(), position);
        if (startRecord.isDurable()) {
            externalSavedEnd.poll(nowNs, journal.getIndex(), Math.min(position, savedEndRecord.getPosition()));
        }
    }

    public OutputLog getOutputLog() {
        return outputLog;
    }

    public Applier<S> getApplier() {
        return applier;
    }

    public BackgroundFailures getFailures() {
        return failures;
    }

    /** Returns the snapshots without pacing, for a file that has just been written and so is in the page cache. */
    public SnapshotStore<S> getSnapshotStore() {
        return snapshotStore;
    }

    public Snapshotter<S> getSnapshotter() {
        return snapshotter;
    }

    public long getSnapshotPosition() {
        return snapshotter.getNewestPosition();
    }

    /** Returns the journal position of the last restored snapshot. This process has not read what precedes it. */
    public long getRestoredPosition() {
        return restoredPosition;
    }

    public long getRestoredOutputPosition() {
        return restoredOutputPosition;
    }

    /** Returns whether every entry of the journal is synced and applied, and its output written. */
    public boolean isIdle() {
        return syncer.isIdle()
                && applier.getPosition() == journal.getEndPosition()
                && !applier.getStateMachine().hasDeferredOutput()
                && outputLog.getWrittenPosition() == outputLog.getEndPosition();
    }

    /** Returns whether a disk is so far behind that this replica cannot be the primary. */
    public boolean isStalled(long nowNs) {
        return journal.isBacklogFull() || outputLog.isStalled(nowNs) || startRecord.isStalled(nowNs);
    }

    /** Returns whether the disk would set a primary's pace. */
    public boolean isDiskBehind() {
        return journal.isBacklogHalfFull() || outputLog.isBacklogFull();
    }

    /** Returns what remains until {@link #isDiskBehind}, in the log with the least. */
    public int getDiskHeadroomPercent() {
        return (int) (100 * Math.max(0, 1 - Math.max(journal.getBacklogRatio(), outputLog.getBacklogRatio())));
    }

    /** Starts the background work that is due. */
    public void poll(long nowNs) {
        syncer.poll(nowNs);
        outputLog.poll(nowNs);
        snapshotter.poll(nowNs, applier, syncer.getSyncedPosition());
    }

    /** Applies one batch of the entries up to {@code savedPosition}, unless their output would have to block. */
    public int applyUpTo(long savedPosition) {
        return outputLog.isBacklogFull() ? 0 : applier.applyUpTo(savedPosition);
    }

    /** Continues from a peer's {@code snapshot}, which is in the file {@code name} and is ahead of the journal. */
    public void install(String name, Snapshot<S> snapshot) {
        JournalEnd snapshotEnd = snapshot.journalIndex().getEnd();
        journal.discardBytesAfterEnd();
        snapshotStore.publish(name, snapshotEnd.position());
        journal.skipTo(snapshot.journalIndex());
        applier.getStateMachine().close();
        applier = restore(snapshot, snapshotEnd);
    }

    /** Makes the next start derive everything from the journal or from a peer. */
    public void discardDerivedState() {
        snapshotStore.deleteAll();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(syncer, savedEndRecord, externalSavedEnd, journal, outputLog, applier.getStateMachine());
    }

    private static void loadFirstChecksums(Disk disk, LogSizes sizes, JournalIndex index) {
        try (SegmentFiles files = new SegmentFiles(disk, LogKind.JOURNAL, sizes)) {
            index.loadFirstChecksums(files);
        } catch (UncheckedIOException e) {
            LOG.warn("cannot read the first entries of earlier epochs: {}", e.getMessage());
        }
    }

    private Applier<S> restore(Snapshot<S> snapshot, JournalEnd snapshotEnd) {
        restoredPosition = snapshotEnd.position();
        restoredOutputPosition = snapshot.outputPosition();
        outputLog.skipTo(restoredOutputPosition, snapshot.outputEpochs());
        snapshotter.onSnapshotStored(restoredPosition);
        return new Applier<>(loop, journal, outputLog, snapshot.stateMachine(), snapshotEnd);
    }
}
