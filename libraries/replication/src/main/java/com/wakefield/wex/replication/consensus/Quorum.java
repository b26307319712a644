package com.wakefield.wex.replication.consensus;

import com.wakefield.wex.replication.ReplicaOptions;

/**
 * How far the other two replicas have stored the journal of an epoch's primary. An entry of that epoch is saved once
 * any two journals have stored it, so a backup can tell as well as the primary.
 */
public final class Quorum {
    private final long[] epochs = new long[ReplicaOptions.REPLICA_COUNT];
    private final long[] storedPositions = new long[ReplicaOptions.REPLICA_COUNT];
    private final int ownIndex;

    public Quorum(int ownIndex) {
        this.ownIndex = ownIndex;
    }

    public void recordStoredPosition(int peerIndex, long epoch, long storedPosition) {
        storedPositions[peerIndex] = Math.max(getStoredPosition(peerIndex, epoch), storedPosition);
        epochs[peerIndex] = epoch;
    }

    /**
     * Returns the median of the three stored positions, at most the end of this replica's journal. The caller's journal
     * must be a prefix of the primary's, and the result counts only if it is in the entries of {@code epoch}.
     */
    public long computeSavedPosition(long epoch, long ownStoredPosition, long ownEndPosition) {
        long firstPosition = getStoredPosition((ownIndex + 1) % ReplicaOptions.REPLICA_COUNT, epoch);
        long secondPosition = getStoredPosition((ownIndex + 2) % ReplicaOptions.REPLICA_COUNT, epoch);
        long peersPosition = Math.min(Math.min(firstPosition, secondPosition), ownEndPosition);
        return Math.max(peersPosition, Math.min(ownStoredPosition, Math.max(firstPosition, secondPosition)));
    }

    /** In another epoch, the same position can belong to other entries. */
    private long getStoredPosition(int peerIndex, long epoch) {
        return epochs[peerIndex] == epoch ? storedPositions[peerIndex] : 0;
    }
}
