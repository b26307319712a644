package com.wakefield.wex.replication.backup;

import com.wakefield.wex.replication.log.JournalEnd;

/**
 * Where a follower's copy of a replica set's journal ends.
 *
 * @param firstEntryNs the timestamp of the day's first entry, which all copies share
 */
public record JournalCut(String replicaSet, long lastEpoch, long endPosition, long firstEntryNs, long lastEntryNs) {
    public JournalEnd toJournalEnd() {
        return new JournalEnd(lastEpoch, endPosition);
    }
}
