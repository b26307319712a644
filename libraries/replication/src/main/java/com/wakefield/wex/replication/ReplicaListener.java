package com.wakefield.wex.replication;

/** The node around a {@code Replica}. All calls are on the event loop. */
public interface ReplicaListener {
    /**
     * The serving role, the epoch or the applied history has changed. The state machine is replaced only while the role
     * is RECOVERING.
     */
    void onServingRoleChange();

    /** Returns whether a result of any entry after {@code position} has left this process. */
    boolean hasDeliveredResultsAfter(long position);

    /**
     * Returns how well this node could serve as the primary, as an even number from 0 to 65,534. Each status tells the
     * peers.
     */
    default int getPriority() {
        return 0;
    }

    /** Returns whether anything waits for this replica's own results. Otherwise, a primary may lag its backups. */
    default boolean isAwaitingResults() {
        return true;
    }
}
