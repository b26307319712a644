package com.wakefield.wex.partition.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.QueueDelayController;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Measures what lies behind the sequencer: the entries that are journaled and not yet matched. The wait for the matcher
 * counts toward each order's queue limit. A late sync or a paused matcher is no queue: once it has lasted for 5 ms, the
 * primary <i>holds</i> new orders, and only their deadline runs.
 */
public final class BacklogMonitor {
    /** The queue that gateways aim at. */
    private static final long MAX_BURST_NS = MICROSECONDS.toNanos(1_500);

    private final EventLoop loop;
    private final Replica<?> replica;
    private final OrderLimits limits;
    private final QueueDelayController unsavedEntries;
    private final QueueDelayController unmatchedEntries;
    private final MatcherQueue matcherQueue;
    private long endPosition;
    private long matcherCaughtUpNs;
    private long pollNs;
    private long heldNs;

    /** Whether the oldest unmatched entry is later than an order may be. */
    private boolean isOverdue;

    private boolean isHolding;

    /** {@code matcherCpuClock} gives the CPU time of the matcher's own thread, or 0 without one. */
    public BacklogMonitor(EventLoop loop, Replica<?> replica, OrderLimits limits, LongSupplier matcherCpuClock) {
        this.matcherQueue = new MatcherQueue(matcherCpuClock);
        this.limits = limits;
        this.loop = loop;
        this.replica = replica;

        // Heartbeats show whether the network has become slower while no entry was in flight.
        LongUnaryOperator idleDelayEstimate = lastDelayNs -> Math.max(lastDelayNs, 2 * replica.getPeerDelayNs());
        this.unsavedEntries = new QueueDelayController(idleDelayEstimate);
        this.unmatchedEntries = new QueueDelayController(idleDelayEstimate);
    }

    public void onServingRoleChange() {
        unsavedEntries.clear();
        unmatchedEntries.clear();
        matcherQueue.clear();
        endPosition = replica.getEndPosition();
        isOverdue = false;
        isHolding = false;
    }

    /**
     * Call this after applying entries. Returns whether gateways should stop forwarding, because orders would be
     * refused.
     */
    public boolean poll() {
        long runningNs = loop.getRunningClock().getNowNs();
        long elapsedHoldNs = isHolding ? runningNs - pollNs : 0;
        pollNs = runningNs;
        long appliedPosition = replica.getLeadingAppliedPosition();
        matcherQueue.update(replica.getSavedPosition(), appliedPosition, runningNs);
        if (replica.getServingRole() != ReplicaRole.PRIMARY) {
            return false;
        }
        if (replica.getEndPosition() > endPosition) {
            endPosition = replica.getEndPosition();
            unsavedEntries.onSend(endPosition, runningNs);
            unmatchedEntries.onSend(endPosition, runningNs);
        }
        unsavedEntries.onAcknowledge(replica.getSavedPosition(), runningNs);
        unmatchedEntries.onAcknowledge(appliedPosition, runningNs - matcherCaughtUpNs, runningNs);
        if (appliedPosition == replica.getSavedPosition()) {
            matcherCaughtUpNs = runningNs;
        }
        isOverdue = unmatchedEntries.getQueueDelayNs(runningNs) > limits.getMaxDelayNs();
        isHolding = (unsavedEntries.isOverdue(runningNs) || matcherQueue.isPaused()) && !isOverdue && hasBackup();
        if (!isHolding && elapsedHoldNs > 0) {
            // The hold's cause had ended by this iteration's poll, so the work since then was a queue.
            elapsedHoldNs -= Math.min(elapsedHoldNs, loop.getRunningClock().measureSinceNs(loop.getWorkStartNs()));
        }
        heldNs += elapsedHoldNs;
        return isOverdue || !hasBackup() || getMatcherDelayNs() > OrderLimits.MAX_BACKLOG_NS;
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

    /** Returns whether no order is admitted: in a hold, behind an entry past the deadline, or without a backup. */
    boolean isStalled() {
        return isOverdue || isHolding || !hasBackup();
    }

    /** Returns whether a backup can make the second copy: its next heartbeat is no later than an order may be. */
    private boolean hasBackup() {
        long dueNs = replica.getBackupHeartbeatDueNs();
        return dueNs > 0 && loop.getRunningClock().measureSinceNs(dueNs) <= limits.getMaxDelayNs();
    }
}
