package com.wakefield.wex.replication.recovery;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.consensus.ReplicaState;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.log.JournalSyncer;
import com.wakefield.wex.replication.log.JournalTail;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.repair.StoredLogs;
import com.wakefield.wex.replication.segment.ArchiveLocation;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.replication.storage.HaltMarker;
import com.wakefield.wex.replication.storage.SavedEndRecord;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.transport.disk.Disk;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * What a replica's data directory still holds of the journal.
 *
 * @param intactEntries the entries before a usable snapshot, and the consecutive intact ones after it
 * @param lastInputNs the timestamp of the last input in them, or 0
 * @param reachedPosition a position that the journal is known to have reached; at least their end
 * @param highestEpoch the highest that the replica has seen
 * @param savedPositions those up to which the directory's files show the journal as saved
 * @param hasSavedEndRecord whether one of those positions is recent
 * @param readError the I/O error at the end of the intact entries
 */
public record JournalSummary(
        JournalIndex intactEntries,
        long lastInputNs,
        long reachedPosition,
        long highestEpoch,
        List<Long> savedPositions,
        boolean hasSavedEndRecord,

        Optional<String> haltCause,
        Optional<String> readError) {
    public static final JournalSummary EMPTY =
            new JournalSummary(new JournalIndex(), 0, 0, 0, List.of(), false, Optional.empty(), Optional.empty());

    private static final Pattern SHARD_FORK_TEXT = Pattern.compile("from before history ([0-9a-f]{16})");

    /** Reads the journal from its newest {@linkplain StoredLogs#findUsableSnapshot usable snapshot}. This blocks. */
    public static JournalSummary read(Disk disk, LogSizes sizes) {
        ArchiveLocation.requireMounted(disk);
        JournalIndex index = StoredLogs.findUsableSnapshot(disk, sizes, Long.MAX_VALUE)
                .map(SnapshotStore.Header::journalIndex)
                .orElseGet(JournalIndex::new);
        long recordedPosition = SavedEndRecord.readPosition(disk);
        EntryEvidence evidence = new EntryEvidence();
        evidence.savedPositions.add(recordedPosition);
        SnapshotStore.readHeaders(disk)
                .forEach(header ->
                        evidence.savedPositions.add(header.journalIndex().getEndPosition()));
        long reachedPosition = JournalSyncer.readSyncedEnd(disk).position();
        Optional<String> readError = Optional.empty();
        SegmentFiles files = new SegmentFiles(disk, sizes, SnapshotStore.readEpochs(disk));
        try (JournalReader reader = new JournalReader(files, index)) {
            reachedPosition = LogVerifier.findExpectedJournalEnd(disk, sizes);
            evidence.addSkippedEpochs(files, index);
            for (LogRecord entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                evidence.addEntry(entry);
            }
        } catch (UncheckedIOException e) {
            readError = Optional.ofNullable(e.getMessage());
        }
        return new JournalSummary(
                index,
                evidence.lastInputNs,
                Math.max(index.getEndPosition(), Math.max(reachedPosition, Collections.max(evidence.savedPositions))),
                Math.max(index.getEnd().lastEpoch(), ValueFile.read(disk, ReplicaState.FILE_NAME, 1)[0]),
                List.copyOf(evidence.savedPositions),
                recordedPosition > 0,
                HaltMarker.readCause(disk),
                readError);
    }

    public long getIntactPosition() {
        return intactEntries.getEndPosition();
    }

    /** Returns the saved entry for whose loss the replica has halted. */
    public Optional<SavedEntry> findLostEntry() {
        return haltCause.flatMap(SavedEntry::findInText);
    }

    /**
     * Returns the history at whose start a report was lost that a FIX shard has, if the replica has halted for that.
     */
    public OptionalLong findShardForkId() {
        return haltCause.stream()
                .flatMap(cause -> SHARD_FORK_TEXT.matcher(cause).results())
                .mapToLong(match -> HexFormat.fromHexDigitsToLong(match.group(1)))
                .findFirst();
    }

    /** Returns the part of a halt's cause that {@link #findShardForkId} reads. */
    public static String describeShardFork(long historyId) {
        return "its FIX shard has it from before history " + History.formatId(historyId);
    }

    public long getLastEpoch() {
        return intactEntries.getEnd().lastEpoch();
    }

    /** What entries prove to be saved. */
    private static final class EntryEvidence {
        private final Set<Long> savedPositions = new TreeSet<>();
        private long epoch;
        private long firstEntryEnd;
        private long lastInputNs;

        /** Reads the first batch of each epoch of {@code index}, and the last entry. */
        void addSkippedEpochs(SegmentFiles files, JournalIndex index) {
            RecordBuffer batch = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
            for (long position = 0; position < index.getEndPosition(); ) {
                long endPosition = index.getEndOfEpoch(
                                index.getEndAt(position + 1).lastEpoch())
                        .position();
                int length = batch.load(files, position, endPosition);
                for (int offset = 0;
                        offset < length;
                        offset += batch.getRecord(offset).getLength()) {
                    addEntry(batch.getRecord(offset));
                }
                position = endPosition;
            }
            if (index.getEndPosition() > 0) {
                JournalTail.findLastEntry(files, index.getEndPosition()).ifPresent(this::addEntry);
            }
        }

        void addEntry(LogRecord entry) {
            if (entry.getEpoch() != epoch) {
                epoch = entry.getEpoch();
                firstEntryEnd = entry.getEndPosition();
            }
            History.findInput(entry).ifPresent(input -> savedPositions.add(input.savedPosition()));
            if (entry.getPayloadLength() > 0 && History.find(entry).isEmpty()) {
                lastInputNs = entry.getTimestampNs();
                // A primary takes inputs only once its first entry is saved.
                savedPositions.add(firstEntryEnd);
            }
        }
    }
}
