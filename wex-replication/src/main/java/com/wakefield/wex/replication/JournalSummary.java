package com.wakefield.wex.replication;

import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.LogSizes;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.log.ValueFile;
import com.wakefield.wex.transport.Disk;
import java.util.Optional;
import org.agrona.collections.MutableLong;

/**
 * What a replica's data directory still holds of the journal.
 *
 * @param intactEntries the consecutive intact entries from position 0
 * @param lastInputNs the timestamp of the last input in them, or 0
 * @param reachedPosition a position that the journal is known to have reached; at least their end
 * @param highestEpoch the highest that the replica has seen
 */
public record JournalSummary(
        JournalIndex intactEntries,
        long lastInputNs,
        long reachedPosition,
        long highestEpoch,
        Optional<String> haltCause) {
    public static final JournalSummary EMPTY = new JournalSummary(new JournalIndex(), 0, 0, 0, Optional.empty());

    /** Reads the whole journal, on the calling thread. */
    public static JournalSummary read(Disk disk, LogSizes sizes) {
        MutableLong timestampNs = new MutableLong();
        JournalIndex index = new JournalIndex();
        LogVerifier.Result result = LogVerifier.verifyJournal(disk, sizes, Long.MAX_VALUE, entry -> {
            index.add(entry);
            if (entry.getPayloadLength() > 0) {
                timestampNs.set(entry.getTimestampNs());
            }
        });
        return new JournalSummary(
                index,
                timestampNs.get(),
                Math.max(result.intactPosition(), result.expectedPosition()),
                Math.max(index.getEnd().lastEpoch(), ValueFile.read(disk, ReplicaState.FILE_NAME, 1)[0]),
                HaltMarker.readCause(disk));
    }

    public long getIntactPosition() {
        return intactEntries.getEndPosition();
    }
}
