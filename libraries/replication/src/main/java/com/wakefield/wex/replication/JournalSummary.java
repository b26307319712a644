package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.replication.log.ArchiveLocation;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.JournalSyncer;
import com.wakefield.wex.replication.log.LogSizes;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.log.ValueFile;
import com.wakefield.wex.transport.Disk;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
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

    /** Reads the whole journal, on the calling thread. */
    public static JournalSummary read(Disk disk, LogSizes sizes) {
        ArchiveLocation.requireMounted(disk);
        MutableLong timestampNs = new MutableLong();
        MutableLong firstEntryEnd = new MutableLong();
        JournalIndex index = new JournalIndex();
        long recordedPosition = SavedEndRecord.readPosition(disk);
        Set<Long> savedPositions = new TreeSet<>(List.of(recordedPosition));
        SnapshotStore.readHeaders(disk)
                .forEach(header -> savedPositions.add(header.journalIndex().getEndPosition()));

        long reachedPosition = JournalSyncer.readSyncedEnd(disk).position();
        Optional<String> readError = Optional.empty();
        try {
            reachedPosition = LogVerifier.verifyJournal(disk, sizes, Long.MAX_VALUE, entry -> {
                        if (entry.getEpoch() != index.getEnd().lastEpoch()) {
                            firstEntryEnd.set(entry.getEndPosition());
                        }
                        index.add(entry);
                        History.findInput(entry).ifPresent(input -> savedPositions.add(input.savedPosition()));
                        if (entry.getPayloadLength() > 0 && History.find(entry).isEmpty()) {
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
}
