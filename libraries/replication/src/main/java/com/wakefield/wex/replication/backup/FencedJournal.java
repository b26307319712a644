package com.wakefield.wex.replication.backup;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.consensus.ReplicaState;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.JournalSyncer;
import com.wakefield.wex.replication.log.JournalTail;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.ExternalSavedEnd;
import com.wakefield.wex.replication.storage.HaltMarker;
import com.wakefield.wex.replication.storage.SavedEndRecord;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.replication.storage.StartRecord;
import com.wakefield.wex.transport.disk.Disk;
import java.util.ArrayList;
import java.util.List;

/**
 * The journal of a replica at a fenced site. A promotion reads the old site's last entries from one, and appends them
 * to another. Every method blocks on the disk.
 */
public final class FencedJournal {
    /** What a standby lacks at the peak. Each batch costs several round trips between the sites. */
    private static final int BATCH_LENGTH = 1 << 20;

    private final Disk disk;
    private final LogSizes sizes;
    private final DataIdentity identity;
    private JournalIndex index;

    /** Reads the entries after the newest snapshot. */
    public FencedJournal(Disk disk, LogSizes sizes, DataIdentity identity) {
        this.disk = disk;
        this.sizes = sizes;
        this.identity = identity;
        DataDirectory.assignIdentity(disk, identity, sizes);
        index = DataDirectory.readJournalIndex(disk, sizes);
    }

    public JournalCut readCut() {
        return readCutAt(index.getEndPosition());
    }

    /** Describes the prefix of this journal that ends at {@code endPosition}. */
    public JournalCut readCutAt(long endPosition) {
        try (SegmentFiles files = openFiles()) {
            RecordBuffer first = new RecordBuffer(LogRecord.MAX_LENGTH);
            long lastEntryNs = JournalTail.findLastEntry(files, endPosition)
                    .map(LogRecord::getTimestampNs)
                    .orElse(0L);
            long firstEntryNs =
                    first.load(files, 0, endPosition) > 0 ? first.getRecord(0).getTimestampNs() : lastEntryNs;
            return new JournalCut(
                    identity.owner(), index.getEndAt(endPosition).lastEpoch(), endPosition, firstEntryNs, lastEntryNs);
        }
    }

    /**
     * {@code recordDisk} has the start records of this host. Unless {@code wasActive}, they are from before its site
     * was replaced, and may be of another beginning of the day.
     */
    public JournalEvidence readEvidence(Disk recordDisk, boolean wasActive) {
        List<SavedEntry> savedEntries = new ArrayList<>(ExternalSavedEnd.readEntries(recordDisk, identity));
        long savedPosition = SavedEndRecord.readPosition(disk);
        boolean hasStarted = StartRecord.hasDayBegun(recordDisk, identity);
        int servedRecoveryNumber =
                StartRecord.readLastRecovery(recordDisk, identity).number();
        savedEntries.add(new SavedEntry(Recoveries.moveCounter(0, servedRecoveryNumber), 0, List.of()));
        int highestRecoveryNumber = savedEntries.stream()
                .mapToInt(SavedEntry::getRecoveryNumber)
                .reduce((int) ValueFile.read(disk, DataDirectory.RECOVERY_FILE_NAME, 1)[0], Math::max);
        if (!wasActive) {
            savedEntries.clear();
        }
        SnapshotStore.readHeaders(disk)
                .map(SnapshotStore.Header::journalIndex)
                .findFirst()
                .ifPresent(prefix -> savedEntries.add(SavedEntry.findInJournal(prefix, prefix.getEndPosition())));
        return new JournalEvidence(
                identity.day().dayCounter(),
                readCut(),
                JournalEvidence.encodeIndex(index),
                JournalSyncer.readSyncedEnd(disk),
                !ReplicaState.hasRecoveredIn(disk) || index.getEndPosition() == 0,
                Math.max(savedPosition, hasStarted ? LogRecord.HEADER_LENGTH : 0),
                savedEntries,
                highestRecoveryNumber,
                HaltMarker.readCause(disk).orElse(""));
    }

    /** Returns a batch of whole entries up to {@code limitPosition}; none if no intact one is at {@code position}. */
    public byte[] readEntries(long position, long limitPosition) {
        try (SegmentFiles files = openFiles()) {
            RecordBuffer records = new RecordBuffer(BATCH_LENGTH);
            byte[] entries = new byte[records.load(files, position, Math.min(limitPosition, index.getEndPosition()))];
            records.getBuffer().getBytes(0, entries);
            return entries;
        }
    }

    /** Durably appends those of {@code entries} that are intact and continue this journal. */
    public void appendEntries(byte[] entries) {
        RecordBuffer records = new RecordBuffer(entries.length);
        records.getBuffer().putBytes(0, entries);
        long startPosition = index.getEndPosition();
        int validLength = records.getValidLength(0, entries.length, startPosition);
        int length = 0;
        while (length < validLength && index.add(records.getRecord(length))) {
            length += records.getRecord(length).getLength();
        }
        if (length > 0) {
            try (SegmentFiles files = openFiles()) {
                records.store(files, 0, length);
                files.sync(startPosition, index.getEndPosition());
            }
        }
    }

    private SegmentFiles openFiles() {
        return new SegmentFiles(disk, sizes, index.copyEpochs());
    }
}
