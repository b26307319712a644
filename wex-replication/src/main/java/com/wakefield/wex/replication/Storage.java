package com.wakefield.wex.replication;

import com.wakefield.wex.replication.log.Journal;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.JournalSyncer;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's data: the journal, the state machine and output log that are derived from it, and their snapshots. */
final class Storage<S extends StateMachine> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

    private final EventLoop loop;
    private final SnapshotStore<S> snapshotStore;
    private final Journal journal;
    private final JournalSyncer syncer;
    private final OutputLog outputLog;
    private final Snapshotter<S> snapshotter;
    private Applier<S> applier;
    private long restoredPosition;
    private long restoredOutputPosition;

    /** Loads the newest intact snapshot and finds the end of the journal. */
    Storage(EventLoop loop, Disk disk, ReplicaOptions options, Worker syncWorker, Supplier<S> stateMachineFactory) {
        this.loop = loop;
        snapshotStore = new SnapshotStore<>(disk, stateMachineFactory);
        Snapshot<S> snapshot = snapshotStore.loadNewest();
        JournalEnd snapshotEnd = snapshot.journalIndex().getEnd();
        Worker ioWorker = loop.createWorker("log-io");
        journal = new Journal(loop, disk, options.logSizes(), ioWorker, snapshot.journalIndex());
        syncer = new JournalSyncer(syncWorker, disk, journal, snapshotEnd.position(), options.syncBeforeAck());
        outputLog = new OutputLog(disk, options.logSizes(), ioWorker);
        snapshotter =
                new Snapshotter<>(loop, loop.createWorker("snapshotter"), snapshotStore, journal, outputLog, options);
        applier = restore(snapshot, snapshotEnd);
        // Later records may derive from a diverged state, or from entries that a power loss removed from every journal.
        outputLog.discardBytesAfterEnd();
        LOG.info("loaded the state at position {}; the journal ends at {}", restoredPosition, journal.getEndPosition());
        if (syncer.getSyncedEnd().isAfter(getJournalEnd())) {
            LOG.warn(
                    "the journal is damaged at position {}, having reached {}; it will be repaired from the primary",
                    journal.getEndPosition(),
                    syncer.getSyncedEnd().position());
        }
    }

    Journal getJournal() {
        return journal;
    }

    JournalEnd getJournalEnd() {
        return journal.getIndex().getEnd();
    }

    JournalSyncer getSyncer() {
        return syncer;
    }

    OutputLog getOutputLog() {
        return outputLog;
    }

    Applier<S> getApplier() {
        return applier;
    }

    SnapshotStore<S> getSnapshotStore() {
        return snapshotStore;
    }

    long getSnapshotPosition() {
        return snapshotter.getNewestPosition();
    }

    /** Returns the journal position of the last restored snapshot. This process has not read what precedes it. */
    long getRestoredPosition() {
        return restoredPosition;
    }

    long getRestoredOutputPosition() {
        return restoredOutputPosition;
    }

    /** Returns whether every entry of the journal is applied, and its output passed to the I/O thread. */
    boolean hasSubmittedAllOutput() {
        return applier.getPosition() == journal.getEndPosition()
                && outputLog.getSubmittedPosition() == outputLog.getEndPosition();
    }

    /** Starts the background work that is due. */
    void poll(long nowNs) {
        syncer.poll(nowNs);
        outputLog.poll(nowNs);
        snapshotter.poll(nowNs, applier);
    }

    /** Continues from a peer's {@code snapshot}, which is in the file {@code name} and is ahead of the journal. */
    void install(String name, Snapshot<S> snapshot) {
        JournalEnd snapshotEnd = snapshot.journalIndex().getEnd();
        journal.discardBytesAfterEnd();
        snapshotStore.publish(name, snapshotEnd.position());
        journal.skipTo(snapshot.journalIndex());
        applier.getStateMachine().close();
        applier = restore(snapshot, snapshotEnd);
    }

    /** Makes the next start derive everything from the journal or from a peer. */
    void discardDerivedState() {
        snapshotStore.deleteAll();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(syncer, journal, outputLog, applier.getStateMachine());
    }

    private Applier<S> restore(Snapshot<S> snapshot, JournalEnd snapshotEnd) {
        restoredPosition = snapshotEnd.position();
        restoredOutputPosition = snapshot.outputPosition();
        outputLog.skipTo(restoredOutputPosition);
        snapshotter.onSnapshotStored(restoredPosition);
        return new Applier<>(loop, journal, outputLog, snapshot.stateMachine(), snapshotEnd);
    }
}
