package com.wakefield.wex.partition.admission;

import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.QueueDelayController;
import com.wakefield.wex.transport.timing.OrderLimits;

/** Measures the queue behind a primary's sequencer: the entries that are journaled and not yet matched. */
public final class BacklogMonitor {
    private final EventLoop loop;
    private final Replica<?> replica;

    private final OrderLimits limits;
    private final QueueDelayController entries;
    private long endPosition;
    private long matcherCaughtUpNs;

    public BacklogMonitor(EventLoop loop, Replica<?> replica, OrderLimits limits) {
        this.limits = limits;
        this.loop = loop;
        this.replica = replica;

        // Heartbeats show whether the network has become slower while no entry was in flight.
        this.entries =
                new QueueDelayController(lastPathDelayNs -> Math.max(lastPathDelayNs, 2 * replica.getPeerDelayNs()));
    }

    public void onServingRoleChange() {
        entries.clear();
        endPosition = replica.getEndPosition();
    }

    /** Call this after applying entries. Returns whether gateways should hold their inputs. */
    public boolean poll() {
        if (replica.getServingRole() != ReplicaRole.PRIMARY) {
            return false;
        }
        long runningNs = loop.getRunningClock().getNowNs();
        if (replica.getEndPosition() > endPosition) {
            endPosition = replica.getEndPosition();
            entries.onSend(endPosition, runningNs);
        }
        entries.onAcknowledge(replica.getAppliedPosition(), runningNs - matcherCaughtUpNs, runningNs);
        if (replica.getAppliedPosition() == replica.getSavedPosition()) {
            matcherCaughtUpNs = runningNs;
        }
        return isStalled();
    }

    /** Returns for how long the matcher has been behind, beyond what is usual. A new order waits about as long. */
    long getMatcherDelayNs() {
        long runningNs = loop.getRunningClock().getNowNs();
        return replica.getAppliedPosition() == replica.getSavedPosition()
                ? 0
                : Math.min(entries.getQueueDelayNs(runningNs), runningNs - matcherCaughtUpNs);
    }

    /**
     * Returns whether no order is admitted: the oldest unmatched entry is overdue, or no backup can make the second
     * copy.
     */
    boolean isStalled() {
        return entries.isOverdue(loop.getRunningClock().getNowNs()) || !hasBackup();
    }

    /** Returns whether a backup can make the second copy: its next heartbeat is no later than an order may be. */
    private boolean hasBackup() {
        long dueNs = replica.getBackupHeartbeatDueNs();
        return dueNs > 0 && loop.getRunningClock().measureSinceNs(dueNs) <= limits.getMaxDelayNs();
    }
}
