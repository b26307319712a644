package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.QueueDelayController;
import com.wakefield.wex.transport.timing.RefusalCause;
import com.wakefield.wex.transport.timing.RoundTripEstimator;
import org.agrona.collections.LongArrayQueue;

/**
 * Applies {@link OrderLimits} in the FIX gateway. An order queues for the primary's event loop twice: until its entry
 * is sent, and from a backup's acknowledgement until it is forwarded. The syncs and the wire between count toward its
 * deadline only.
 */
final class AdmissionControl {
    // An order that expires after its save costs as much as an accepted one. So for a while after that has happened,
    // orders are refused early enough to leave time for their later waits, first in the sessions that send most.
    private static final long OVERLOAD_DURATION_NS = MILLISECONDS.toNanos(100);
    private static final long OVERLOAD_MAX_QUEUED_NS = MICROSECONDS.toNanos(3_300);
    private static final long OVERLOAD_LARGE_BATCH_MAX_QUEUED_NS = MILLISECONDS.toNanos(2);
    private static final int FAIR_BATCH_SIZE = 8;

    /** In an overload, from the selection of a connection until its read in the next iteration. */
    private static final long READ_DELAY_NS = MICROSECONDS.toNanos(600);

    private final EventLoop loop;
    private final Replica<?> replica;
    private final OrderLimits limits;
    private final QueueDelayController journalDelay = new QueueDelayController();

    // The controller forgets its own estimate when idle.
    private final RoundTripEstimator saveLatency = new RoundTripEstimator();

    // For each unsaved request in turn: the start of its wait, or once its entry is sent, the duration; its deadline.
    private final LongArrayQueue waitStartsNs = new LongArrayQueue();
    private final LongArrayQueue waitsNs = new LongArrayQueue();
    private final LongArrayQueue deadlinesNs = new LongArrayQueue();

    private long endPosition;
    private long savedWaitNs;
    private long savedDeadlineNs;
    private long overloadEndNs = Long.MIN_VALUE;

    AdmissionControl(EventLoop loop, Replica<?> replica, OrderLimits limits) {
        this.loop = loop;
        this.replica = replica;
        this.limits = limits;
        this.endPosition = replica.getEndPosition();
    }

    /** Call this after sending and applying entries. */
    void poll() {
        while (!waitStartsNs.isEmpty()) {
            waitsNs.addLong(limits.measureWaitNs(0, waitStartsNs.removeLong()));
        }
        long runningNs = loop.getRunningClock().getNowNs();
        if (replica.getEndPosition() > endPosition) {
            endPosition = replica.getEndPosition();
            journalDelay.onSend(endPosition, runningNs);
        }
        long latencyNs = journalDelay.onAcknowledge(replica.getAppliedPosition(), runningNs);
        if (latencyNs >= 0) {
            saveLatency.addSample(latencyNs, runningNs);
        }
    }

    /**
     * Returns whether an order gets busy at once. It reached the exchange at {@code arrivalNs}, and has been in queues
     * since {@code waitStartNs}. {@code batchIndex} counts its session's requests that were in the socket together.
     */
    boolean refusesOrder(long arrivalNs, long waitStartNs, int batchIndex) {
        long deadlineNs = arrivalNs + limits.getMaxDelayNs();
        boolean isRefused = getOldestEntryAgeNs() > limits.getMaxDelayNs()
                || limits.computeQueuedNs(limits.measureWaitNs(0, waitStartNs), deadlineNs)
                        > getMaxQueuedNs(batchIndex);
        if (isRefused) {
            limits.recordRefusal(RefusalCause.JOURNAL, deadlineNs);
        }
        return isRefused;
    }

    /** Returns whether all orders of a batch that has waited since {@code waitStartNs} would get busy at its read. */
    boolean isBatchExpired(long waitStartNs) {
        return limits.measureWaitNs(isOverloaded() ? READ_DELAY_NS : 0, waitStartNs) > getMaxQueuedNs(0);
    }

    void onRequestAppended(long arrivalNs, long waitStartNs) {
        waitStartsNs.addLong(waitStartNs);
        deadlinesNs.addLong(arrivalNs + limits.getMaxDelayNs());
    }

    void onRequestSaved() {
        savedWaitNs = waitsNs.removeLong();
        savedDeadlineNs = deadlinesNs.removeLong();
    }

    /** Returns the deadline of the order that was saved last. */
    long getSavedDeadlineNs() {
        return savedDeadlineNs;
    }

    /** Returns how long the order that was saved last has been in queues. */
    long measureSavedOrder() {
        loop.refreshTime();
        // The acknowledgement came after the previous poll, and no sooner than the fastest recent one.
        long ackWaitNs = Math.min(
                limits.measureWaitNs(0, loop.getEarliestArrivalNs()),
                getOldestEntryAgeNs() - saveLatency.getBaseRoundTripNs());
        long waitNs = savedWaitNs + Math.max(0, ackWaitNs);
        loop.getStageLatencies().record(Stage.QUEUE, waitNs);
        return waitNs;
    }

    /**
     * Returns {@link OrderLimits#computeQueuedNs} of the order that was saved last. Past the queue limit it has
     * expired.
     */
    long admitSavedOrder(long waitNs) {
        long queuedNs = limits.computeQueuedNs(waitNs, savedDeadlineNs);
        if (queuedNs > OrderLimits.MAX_QUEUED_NS) {
            limits.recordRefusal(RefusalCause.JOURNAL, savedDeadlineNs);
            overloadEndNs = loop.getNowNs() + OVERLOAD_DURATION_NS;
        }
        return queuedNs;
    }

    private boolean isOverloaded() {
        return loop.getNowNs() <= overloadEndNs;
    }

    private long getMaxQueuedNs(int batchIndex) {
        if (!isOverloaded()) {
            return OrderLimits.MAX_QUEUED_NS;
        }
        return batchIndex < FAIR_BATCH_SIZE ? OVERLOAD_MAX_QUEUED_NS : OVERLOAD_LARGE_BATCH_MAX_QUEUED_NS;
    }

    private long getOldestEntryAgeNs() {
        return journalDelay.getOldestAgeNs(loop.getRunningClock().getNowNs());
    }
}
