package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.StageLatencies.Stage;
import org.agrona.collections.LongArrayQueue;

/**
 * Decides which orders have queued too long in the FIX gateway. It times a request on the primary's clock, from its
 * arrival in the member's socket until it is saved, and subtracts the distance to the backups.
 */
final class AdmissionControl {
    /**
     * This many unsaved requests are not a queue. Timing them would turn every pause of a process into busy replies.
     */
    private static final int UNTIMED_REQUEST_COUNT = 32;

    private static final long MAX_QUEUED_NS = MICROSECONDS.toNanos(MarketRules.MAX_QUEUED_US);
    private static final long MAX_STALL_NS = MILLISECONDS.toNanos(100);

    // After an order has expired, the sessions that send most are refused early, which costs half as much.
    // Otherwise iterations stay so long that every session's orders expire.
    private static final long OVERLOAD_DURATION_NS = MILLISECONDS.toNanos(100);
    private static final long OVERLOAD_MAX_QUEUED_NS = MILLISECONDS.toNanos(1);
    private static final int FAIR_BATCH_SIZE = 8;

    private static final long UNTIMED = Long.MAX_VALUE;

    private final EventLoop loop;
    private final SaveLatency saveLatency;
    private final LongArrayQueue unsavedArrivalTimesNs = new LongArrayQueue();
    private long savedArrivalNs;
    private long overloadEndNs = Long.MIN_VALUE;

    AdmissionControl(EventLoop loop, SaveLatency saveLatency) {
        this.loop = loop;
        this.saveLatency = saveLatency;
    }

    /**
     * Returns whether an order gets busy at once. {@code batchIndex} counts its session's requests with the same
     * {@code arrivalNs}.
     */
    boolean refusesOrder(long arrivalNs, int batchIndex) {
        boolean exceedsShare = loop.getNowNs() < overloadEndNs && batchIndex >= FAIR_BATCH_SIZE;
        return saveLatency.getUnsavedAgeNs() - saveLatency.getDistanceNs() > MAX_STALL_NS
                || (hasQueue()
                        && loop.getNowNs() - arrivalNs > (exceedsShare ? OVERLOAD_MAX_QUEUED_NS : MAX_QUEUED_NS));
    }

    void onRequestAppended(long arrivalNs) {
        unsavedArrivalTimesNs.addLong(hasQueue() ? arrivalNs : UNTIMED);
    }

    void onRequestSaved() {
        savedArrivalNs = unsavedArrivalTimesNs.pollLong();
    }

    /** Returns whether the order that was saved last may still be forwarded. */
    boolean admitSavedOrder() {
        if (savedArrivalNs == UNTIMED) {
            return true;
        }
        long queuedNs = Math.max(0, loop.refreshTime() - savedArrivalNs - saveLatency.getDistanceNs());
        loop.getStageLatencies().record(Stage.QUEUE, queuedNs);
        if (queuedNs > MAX_QUEUED_NS) {
            overloadEndNs = loop.getNowNs() + OVERLOAD_DURATION_NS;
        }
        return queuedNs <= MAX_QUEUED_NS;
    }

    private boolean hasQueue() {
        return unsavedArrivalTimesNs.size() >= UNTIMED_REQUEST_COUNT;
    }
}
