package com.wakefield.wex.replication;

import com.wakefield.wex.replication.log.LogSizes;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.log.ValueFile;
import com.wakefield.wex.transport.Disk;
import java.util.Optional;
import org.agrona.collections.MutableLong;

/**
 * What a replica's data directory still holds of the journal.
 *
 * @param intactPosition the end of the consecutive intact entries from position 0
 * @param lastTimestampNs of the last of those entries
 * @param reachedPosition a position that the journal is known to have reached; at least {@code intactPosition}
 * @param highestEpoch the highest that the replica has seen
 */
public record JournalSummary(
        long intactPosition,
        long lastTimestampNs,
        long reachedPosition,
        long highestEpoch,
        Optional<String> haltCause) {
    public static final JournalSummary EMPTY = new JournalSummary(0, 0, 0, 0, Optional.empty());

    /** Reads the whole journal, on the calling thread. */
    public static JournalSummary read(Disk disk, LogSizes sizes) {
        MutableLong timestampNs = new MutableLong();
        MutableLong epoch = new MutableLong(ValueFile.read(disk, ReplicaState.FILE_NAME, 1)[0]);
        LogVerifier.Result result = LogVerifier.verifyJournal(disk, sizes, Long.MAX_VALUE, entry -> {
            timestampNs.set(entry.getTimestampNs());
            epoch.set(Math.max(epoch.get(), entry.getEpoch()));
        });
        return new JournalSummary(
                result.intactPosition(),
                timestampNs.get(),
                Math.max(result.intactPosition(), result.expectedPosition()),
                epoch.get(),
                HaltMarker.readCause(disk));
    }
}
