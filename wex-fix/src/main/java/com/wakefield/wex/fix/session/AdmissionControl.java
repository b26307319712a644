package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.transport.BaseLatency;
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

    /** A network's round trip varies up to about this multiple of its lowest. */
    private static final int JITTER_FACTOR = 3;

    private static final long MAX_QUEUED_NS = MICROSECONDS.toNanos(MarketRules.MAX_QUEUED_US);
    private static final long MAX_STALL_NS = MILLISECONDS.toNanos(100);
    private static final long UNTIMED = Long.MAX_VALUE;

    private final EventLoop loop;
    private final Replica<?> replica;
    private final BaseLatency saveLatency = new BaseLatency();
    private final LongArrayQueue unsavedArrivalTimesNs = new LongArrayQueue();
    // The end and the time of each iteration's entries.
    private final LongArrayQueue unsavedEndPositions = new LongArrayQueue();
    private final LongArrayQueue unsavedWriteTimesNs = new LongArrayQueue();
    private long savedArrivalNs;
    private long endPosition;
    private boolean stalled;

    AdmissionControl(EventLoop loop, Replica<?> replica) {
        this.loop = loop;
        this.replica = replica;
        this.endPosition = replica.getEndPosition();
    }

    /** Measures the time that saving an entry takes. Call this after applying entries. */
    void poll(long nowNs) {
        if (replica.getEndPosition() > endPosition) {
            endPosition = replica.getEndPosition();
            unsavedEndPositions.addLong(endPosition);
            unsavedWriteTimesNs.addLong(nowNs);
        }
        while (!unsavedEndPositions.isEmpty() && unsavedEndPositions.peekLong() <= replica.getAppliedPosition()) {
            unsavedEndPositions.removeLong();
            saveLatency.addSample(nowNs - unsavedWriteTimesNs.removeLong(), nowNs);
        }
        stalled = !unsavedWriteTimesNs.isEmpty()
                && nowNs - unsavedWriteTimesNs.peekLong() - getDistanceNs() > MAX_STALL_NS;
    }

    /** Returns whether an order that has just been read gets busy at once. */
    boolean refusesOrder(long arrivalNs) {
        return stalled || (hasQueue() && loop.getNowNs() - arrivalNs > MAX_QUEUED_NS);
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
        long queuedNs = Math.max(0, loop.refreshTime() - savedArrivalNs - getDistanceNs());
        loop.getStageLatencies().record(Stage.QUEUE, queuedNs);
        return queuedNs <= MAX_QUEUED_NS;
    }

    private boolean hasQueue() {
        return unsavedArrivalTimesNs.size() >= UNTIMED_REQUEST_COUNT;
    }

    private long getDistanceNs() {
        return JITTER_FACTOR * saveLatency.getNs();
    }
}
