package com.wakefield.wex.partition.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.QueueDelayController;
import java.util.function.LongSupplier;

/**
 * Measures what lies behind the sequencer: the entries that are journaled and not yet matched. A primary admits no
 * order while the oldest is 5 ms later than usual. If the matcher's queue is the cause, it refuses them. A late sync or
 * a paused thread is no queue, so then it <i>holds</i> them, and only their deadline runs.
 */
public final class BacklogMonitor {
    /** The queue that gateways aim at. */
    private static final long MAX_BURST_NS = MICROSECONDS.toNanos(1_500);

    private final EventLoop loop;
    private final Replica<?> replica;
    private final OrderLimits limits;
    private final QueueDelayController entries;
    private final MatcherQueue matcherQueue;
    private long endPosition;
    private long matcherCaughtUpNs;
    private long pollNs;
    private long heldNs;
    private boolean isOverdue;
    private boolean isHolding;

    /** {@code matcherCpuClock} gives the CPU time of the matcher's own thread, or 0 without one. */
    public BacklogMonitor(EventLoop loop, Replica<?> replica, OrderLimits limits, LongSupplier matcherCpuClock) {
        this.matcherQueue = new MatcherQueue(matcherCpuClock);
        this.limits = limits;
        this.loop = loop;
        this.replica = replica;

        // Heartbeats show whether the network has become slower while no entry was in flight.
        this.entries =
                new QueueDelayController(lastPathDelayNs -> Math.max(lastPathDelayNs, 2 * replica.getPeerDelayNs()));
    }

    public void onServingRoleChange() {
        entries.clear();
        matcherQueue.clear();
        endPosition = replica.getEndPosition();
        isOverdue = false;
        isHolding = false;
    }

    /**
     * Call this after applying entries. Returns whether gateways should stop forwarding, because orders are refused.
     */
    public boolean poll() {
        long runningNs = loop.getRunningClock().getNowNs();
        heldNs += isHolding ? runningNs - pollNs : 0;
        pollNs = runningNs;
        long appliedPosition = replica.getLeadingAppliedPosition();
        matcherQueue.update(replica.getSavedPosition(), appliedPosition, runningNs);
        if (replica.getServingRole() != ReplicaRole.PRIMARY) {
            return false;
        }
        if (replica.getEndPosition() > endPosition) {
            endPosition = replica.getEndPosition();
            entries.onSend(endPosition, runningNs);
        }
        entries.onAcknowledge(appliedPosition, runningNs - matcherCaughtUpNs, runningNs);
        if (appliedPosition == replica.getSavedPosition()) {
            matcherCaughtUpNs = runningNs;
        }
        isOverdue = entries.isOverdue(runningNs);
        isHolding = isOverdue
                && matcherQueue.getAgeNs() <= OrderLimits.MAX_QUEUED_NS
                && entries.getQueueDelayNs(runningNs) <= limits.getMaxDelayNs()
                && hasBackup();
        return isStalled() && !isHolding;
    }

    /**
     * Returns the part of {@code waitNs} that shows a standing queue, in a stage that has been busy for {@code busyNs}.
     * The end of a short burst waits too, but a smaller window would then only leave the stage idle for longer.
     */
    public static long computeStandingWaitNs(long waitNs, long busyNs) {
        return Math.min(waitNs, Math.max(MAX_BURST_NS, busyNs - MAX_BURST_NS));
    }

    /**
     * Returns the standing wait for the matcher. While its queue grows, the newest entry waits longer than the oldest.
     */
    public long getStandingWaitNs() {
        return computeStandingWaitNs(
                Math.max(matcherQueue.getAgeNs(), matcherQueue.estimateDrainNs()), matcherQueue.getBusyNs());
    }

    /** Returns about how long a new order would wait for the matcher. */
    long getMatcherDelayNs() {
        return Math.min(matcherQueue.getAgeNs(), matcherQueue.estimateDrainNs());
    }

    /** Returns whether new orders should wait in {@link HeldOrders}. */
    boolean isHolding() {
        return isHolding;
    }

    /** Returns the event loop's running time, less the time for which orders were held. */
    long getAdmissionTimeNs() {
        return (isHolding ? pollNs : loop.getRunningClock().getNowNs()) - heldNs;
    }

    /** Returns whether no order is admitted: the oldest unmatched entry is overdue, or no backup can make a copy. */
    boolean isStalled() {
        return isOverdue || !hasBackup();
    }

    /** Returns whether a backup can make the second copy: its next heartbeat is no later than an order may be. */
    private boolean hasBackup() {
        long dueNs = replica.getBackupHeartbeatDueNs();
        return dueNs > 0 && loop.getRunningClock().measureSinceNs(dueNs) <= limits.getMaxDelayNs();
    }
}
