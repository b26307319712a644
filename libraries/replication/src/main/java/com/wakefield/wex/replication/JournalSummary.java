package com.wakefield.wex.replication;

import com.wakefield.wex.replication.log.ArchiveLocation;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.JournalSyncer;
import com.wakefield.wex.replication.log.LogSizes;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.log.ValueFile;
import com.wakefield.wex.transport.Disk;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.agrona.collections.MutableLong;

/**
 * What a replica's data directory still holds of the journal.
 *
 * @param intactEntries the consecutive intact entries from position 0
 * @param lastInputNs the timestamp of the last input in them, or 0
 * @param reachedPosition a position that the journal is known to have reached; at least their end
 * @param highestEpoch the highest that the replica has seen
 * @param savedPositions those up to which the directory's files show the journal as saved
 * @param hasSavedEndRecord whether one of those positions is recent
 * @param coldStarts newest first
 * @param readError the I/O error at the end of the intact entries
 */
public record JournalSummary(
        JournalIndex intactEntries,
        long lastInputNs,
        long reachedPosition,
        long highestEpoch,
        List<Long> savedPositions,
        boolean hasSavedEndRecord,
        List<ColdStart> coldStarts,
        Optional<String> haltCause,
        Optional<String> readError) {
    public static final JournalSummary EMPTY = new JournalSummary(
            new JournalIndex(), 0, 0, 0, List.of(), false, List.of(), Optional.empty(), Optional.empty());

    /** Reads the whole journal, on the calling thread. */
    public static JournalSummary read(Disk disk, LogSizes sizes) {
        ArchiveLocation.requireMounted(disk);
        MutableLong timestampNs = new MutableLong();
        MutableLong firstEntryEnd = new MutableLong();
        JournalIndex index = new JournalIndex();
        long[] recordedPositions = SavedEndRecord.readPositions(disk);
        Set<Long> savedPositions =
                new TreeSet<>(LongStream.of(recordedPositions).boxed().toList());
        SnapshotStore.readHeaders(disk)
                .forEach(header -> savedPositions.add(header.journalIndex().getEndPosition()));
        List<ColdStart> coldStarts = ColdStart.readAll(disk);
        coldStarts.forEach(start -> savedPositions.add(start.savedPosition()));
        long reachedPosition = JournalSyncer.readSyncedEnd(disk).position();
        Optional<String> readError = Optional.empty();
        try {
            reachedPosition = LogVerifier.verifyJournal(disk, sizes, Long.MAX_VALUE, entry -> {
                        if (entry.getEpoch() != index.getEnd().lastEpoch()) {
                            firstEntryEnd.set(entry.getEndPosition());
                        }
                        index.add(entry);
                        if (entry.getPayloadLength() > 0) {
                            timestampNs.set(entry.getTimestampNs());
                            // A primary takes inputs only once its first entry is saved.
                            savedPositions.add(firstEntryEnd.get());
                        }
                    })
                    .expectedPosition();
        } catch (UncheckedIOException e) {
            readError = Optional.ofNullable(e.getMessage());
        }
        return new JournalSummary(
                index,
                timestampNs.get(),
                Math.max(index.getEndPosition(), Math.max(reachedPosition, Collections.max(savedPositions))),
                Math.max(index.getEnd().lastEpoch(), ValueFile.read(disk, ReplicaState.FILE_NAME, 1)[0]),
                List.copyOf(savedPositions),
                recordedPositions[0] > 0,
                coldStarts,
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

    /** Returns the report for whose loss the replica has halted, if its timestamp is known. */
    public Optional<LostReport> findLostReport() {
        return haltCause.flatMap(LostReport::findInText);
    }

    public long getLastEpoch() {
        return intactEntries.getEnd().lastEpoch();
    }
}
