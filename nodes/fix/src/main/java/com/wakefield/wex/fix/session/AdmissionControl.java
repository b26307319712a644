package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.QueueDelayController;
import com.wakefield.wex.transport.RoundTripEstimator;
import com.wakefield.wex.transport.StageLatencies.Stage;
import org.agrona.collections.LongArrayQueue;

/**
 * Measures how long orders wait in the FIX gateway, and decides which have waited too long. It times a request on the
 * primary's clock, from its arrival in the member's socket until it is saved, less what {@link SaveMeter} does not
 * count.
 */
final class AdmissionControl {
    // After an order has expired, the sessions that send most are refused early, which costs half as much.
    // Otherwise iterations stay so long that every session's orders expire.
    private static final long OVERLOAD_DURATION_NS = MILLISECONDS.toNanos(100);
    private static final int FAIR_BATCH_SIZE = 8;

    /** Less than an iteration of a loaded event loop. */
    private static final long MAX_POLLED_LATENCY_NS = MICROSECONDS.toNanos(100);

    /** Backups that take this long are not running, and polling may take their CPU. */
    private static final long MAX_POLLED_AGE_NS = MICROSECONDS.toNanos(2_000);

    private final EventLoop loop;
    private final Replica<?> replica;
    private final SaveMeter saveMeter;
    private final QueueDelayController journalDelay = new QueueDelayController();
    // The controller forgets its own estimate when idle.
    private final RoundTripEstimator saveLatency = new RoundTripEstimator();
    // For each unsaved request, its wait in the socket, the time at which it was read, and the position of its entry.
    private final LongArrayQueue unsavedRequests = new LongArrayQueue();
    private long endPosition;
    private long savedSocketWaitNs;
    private long savedReadNs;
    private long savedEntryPosition;
    private long lastExpiryNs;

    AdmissionControl(EventLoop loop, Replica<?> replica, SaveMeter saveMeter) {
        this.saveMeter = saveMeter;
        this.loop = loop;
        this.replica = replica;
        this.endPosition = replica.getEndPosition();
    }

    /** Call this after applying entries. */
    void poll(long nowNs) {
        if (replica.getEndPosition() > endPosition) {
            endPosition = replica.getEndPosition();
            journalDelay.onSend(endPosition, nowNs);
        }
        long latencyNs = journalDelay.onAcknowledge(replica.getAppliedPosition(), nowNs);
        if (latencyNs >= 0) {
            saveLatency.addSample(latencyNs, nowNs);
        }
        saveMeter.onApplied(replica.getAppliedPosition(), nowNs);
        if (nowNs - lastExpiryNs > OVERLOAD_DURATION_NS) {
            journalDelay.onQueueEmpty();
        }
    }

    /** Returns whether a backup is about to acknowledge an entry. */
    boolean isAckImminent() {
        return replica.getAppliedPosition() < endPosition
                && saveLatency.getBaseRoundTripNs() < MAX_POLLED_LATENCY_NS
                && journalDelay.getOldestAgeNs(loop.getNowNs()) < MAX_POLLED_AGE_NS;
    }

    /**
     * Returns whether an order gets busy at once. {@code batchIndex} counts its session's requests that were in the
     * socket together.
     */
    boolean refusesOrder(long arrivalNs, int batchIndex) {
        long journalDelayNs = journalDelay.getOldestAgeNs(loop.getNowNs()) - saveMeter.getMaxSaveNs();
        return journalDelayNs > QueueDelayController.MAX_QUEUED_NS
                || loop.getNowNs() - arrivalNs > journalDelay.getMaxQueuedNs(batchIndex >= FAIR_BATCH_SIZE);
    }

    void onRequestAppended(long arrivalNs) {
        unsavedRequests.addLong(loop.getNowNs() - arrivalNs);
        unsavedRequests.addLong(loop.getNowNs());
        unsavedRequests.addLong(replica.getEndPosition());
    }

    void onRequestSaved() {
        savedSocketWaitNs = unsavedRequests.removeLong();
        savedReadNs = unsavedRequests.removeLong();
        savedEntryPosition = unsavedRequests.removeLong();
    }

    /** Returns how long the order that was saved last has waited. Past the queue limit it has expired. */
    long measureSavedOrder() {
        long queuedNs =
                savedSocketWaitNs + saveMeter.measureWaitNs(savedEntryPosition, savedReadNs, loop.refreshTime());
        loop.getStageLatencies().record(Stage.QUEUE, queuedNs);
        if (queuedNs > QueueDelayController.MAX_QUEUED_NS) {
            lastExpiryNs = loop.getNowNs();
            journalDelay.onOrderExpired();
        }
        return queuedNs;
    }
}
