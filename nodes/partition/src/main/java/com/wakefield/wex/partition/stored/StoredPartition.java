package com.wakefield.wex.partition.stored;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.PartitionState;
import com.wakefield.wex.partition.ReportBlock;
import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.ReservedCommandIds;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.SnapshotStore;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.log.LogSizes;
import com.wakefield.wex.replication.log.OutputAppender;
import com.wakefield.wex.replication.log.SegmentFiles;
import com.wakefield.wex.transport.Disk;
import java.util.Optional;

/** A partition's state, read from a replica's data directory without the replica. Every method blocks. */
public final class StoredPartition implements AutoCloseable {
    private final Disk disk;
    private final LogSizes sizes;
    private final PartitionState state = new PartitionState(null);

    /** Loads the newest snapshot, and applies the intact entries after it. */
    public StoredPartition(Disk disk, LogSizes sizes) {
        this.disk = disk;
        this.sizes = sizes;
        Optional<SnapshotStore.Header> start = SnapshotStore.readNewest(disk, Long.MAX_VALUE, (header, input) -> {
            state.readSnapshot(input);
            return header;
        });
        OutputAppender output = new OutputAppender.PositionCounter(
                start.map(SnapshotStore.Header::outputPosition).orElse(0L));
        try (JournalReader reader = openJournal(disk, sizes, start)) {
            for (LogRecord entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                state.apply(entry, output);
            }
        }
    }

    /**
     * Restores a new {@code engine} from the newest snapshot at or before {@code limitPosition}, if there is one, and
     * returns a reader of the entries that follow.
     */
    public static JournalReader restoreMatcher(Disk disk, LogSizes sizes, long limitPosition, MatchingEngine engine) {
        return openJournal(disk, sizes, SnapshotStore.readNewest(disk, limitPosition, (header, input) -> {
            PartitionState.readMatcher(input, engine);
            return header;
        }));
    }

    public boolean hasDayEnded() {
        return state.getEngine().hasCommand(ReservedCommandIds.END_OF_DAY);
    }

    /** Passes on the session's reports from its own blocks of the output log. Returns false at a missing block. */
    public boolean readReports(int session, ReportListener listener) {
        DeltaCodec codec = ReportBlock.createCodec();
        try (SegmentFiles files = new SegmentFiles(disk, LogKind.OUTPUT, sizes)) {
            if (!state.getReports(session).readSealedBlocks(files, block -> block.decode(codec, listener))) {
                return false;
            }
        }
        state.copyOpenBlock(session).decode(codec, listener);
        return true;
    }

    @Override
    public void close() {
        state.close();
    }

    private static JournalReader openJournal(Disk disk, LogSizes sizes, Optional<SnapshotStore.Header> start) {
        return new JournalReader(
                new SegmentFiles(disk, LogKind.JOURNAL, sizes),
                start.map(SnapshotStore.Header::journalIndex).orElseGet(JournalIndex::new));
    }
}
