package com.wakefield.wex.partition;

import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.transport.QueueDelayController;

/**
 * Decides whether a primary would answer a new input in time. It would not while no backup can make the second copy, or
 * while an entry is overdue for saving or matching. An order that is in the journal has to wait out such a stall.
 */
final class StallDetector {
    private final Replica<?> replica;
    private final QueueDelayController entries;
    private long endPosition;
    private long matcherCaughtUpNs;

    StallDetector(Replica<?> replica) {
        this.replica = replica;
        // Heartbeats show whether the network has become slower while no entry was in flight.
        this.entries =
                new QueueDelayController(lastPathDelayNs -> Math.max(lastPathDelayNs, 2 * replica.getPeerDelayNs()));
    }

    void onServingRoleChange() {
        entries.clear();
        endPosition = replica.getEndPosition();
    }

    /** Call this after applying entries. Returns whether gateways should hold their inputs. */
    boolean poll(long nowNs) {
        if (replica.getServingRole() != ReplicaRole.PRIMARY) {
            return false;
        }
        if (replica.getEndPosition() > endPosition) {
            endPosition = replica.getEndPosition();
            entries.onSend(endPosition, nowNs);
        }
        entries.onAcknowledge(replica.getAppliedPosition(), nowNs - matcherCaughtUpNs, nowNs);
        if (replica.getAppliedPosition() == replica.getSavedPosition()) {
            matcherCaughtUpNs = nowNs;
        }
        return entries.isOverdue(nowNs) || !replica.hasBackup();
    }

    /** Orders that were on their way when the stall began are refused no earlier than those that a gateway holds. */
    boolean refusesOrders(long nowNs) {
        return entries.getQueueDelayNs(nowNs) > 2 * QueueDelayController.MAX_QUEUED_NS || !replica.hasBackup();
    }
}
