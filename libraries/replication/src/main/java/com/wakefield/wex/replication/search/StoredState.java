package com.wakefield.wex.replication.search;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.log.DerivedOutput;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.log.OutputEpochs;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.transport.disk.Disk;
import java.util.Optional;

/** Reads a replica's state from its data directory, without the replica. Every method blocks. */
public final class StoredState {
    private StoredState() {}

    /** Gives a new {@code state} the newest snapshot and the intact entries after it, and returns its output log. */
    public static DerivedOutput loadState(Disk disk, LogSizes sizes, StateMachine state) {
        return applyJournal(disk, sizes, loadSnapshot(disk, state), state);
    }

    /** Gives a new {@code state} the newest snapshot, if there is one. */
    public static Optional<SnapshotStore.Header> loadSnapshot(Disk disk, StateMachine state) {
        return SnapshotStore.readNewest(disk, Long.MAX_VALUE, (header, input) -> {
            state.readSnapshot(input);
            return header;
        });
    }

    /** Applies the intact entries after the snapshot {@code start}, or all, and returns the output log. */
    public static DerivedOutput applyJournal(
            Disk disk, LogSizes sizes, Optional<SnapshotStore.Header> start, StateMachine state) {
        if (state.requiresJournalReplay()) {
            throw new IllegalStateException("the snapshot in " + disk + " is of an earlier release");
        }
        DerivedOutput output = new DerivedOutput(
                disk,
                sizes,
                start.map(SnapshotStore.Header::outputPosition).orElse(0L),
                start.map(SnapshotStore.Header::outputEpochs).orElse(OutputEpochs.INITIAL));
        try (JournalReader reader = openJournal(disk, sizes, start)) {
            for (LogRecord entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                output.onEntry(entry);
                state.apply(entry, output);
            }
            return output;
        } catch (RuntimeException e) {
            output.close();
            throw e;
        }
    }

    /** Returns a reader of the entries after the snapshot {@code start}, or of all. */
    public static JournalReader openJournal(Disk disk, LogSizes sizes, Optional<SnapshotStore.Header> start) {
        return new JournalReader(
                new SegmentFiles(disk, LogKind.JOURNAL, sizes),
                start.map(SnapshotStore.Header::journalIndex).orElseGet(JournalIndex::new));
    }
}
