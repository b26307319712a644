package com.wakefield.wex.fix.connection;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongPredicate;

/**
 * Chooses the members' connections that an iteration of the event loop reads. An order waits for about four iterations,
 * so all reads share one time slice, and the other input stays in its sockets until it is due.
 *
 * <p>Input whose orders can still be accepted is due on arrival. Expired input is postponed, because its refusals cost
 * less in a larger batch, but only for as long as its cancels can wait. A connection gets at most one {@link ReadQuota}
 * per iteration. See journal/fix-overload.md.
 */
public final class ReadScheduler {
    /** Reading is about a third of a request's work. */
    private static final long SLICE_NS = MICROSECONDS.toNanos(250);

    /** One connection is charged at most this much, so that even an expensive flood leaves time for the others. */
    private static final long MAX_CHARGE_NS = SLICE_NS / 3;

    /** After a pause in an overload, all large sessions count as floods. With less, they would never catch up. */
    private static final long MAX_FLOOD_CHARGE_NS = 2 * MAX_CHARGE_NS;

    /** From the arrival of expired input until it is due. */
    private static final long POSTPONEMENT_NS = MILLISECONDS.toNanos(20);

    /** Keeps several floods, whose input grows ever older, from starving the other connections. */
    private static final long MAX_OVERDUE_NS = MILLISECONDS.toNanos(10);

    /** Input that is older has missed the target for cancels, because its session sends more than its share. */
    private static final long MIN_FLOOD_AGE_NS = MILLISECONDS.toNanos(50);

    private static final long FLOOD_LIMIT_DURATION_NS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final LongPredicate isExpired;
    private final ReadQuota quota;
    private final Queue<Reader> currentReaders = new ArrayDeque<>();
    private final Queue<Reader> expiredReaders = new PriorityQueue<>(Comparator.comparingLong(reader -> reader.dueNs));
    private long remainingSliceNs = SLICE_NS;
    private long floodLimitEndNs = Long.MIN_VALUE;

    private enum State {
        IDLE,
        QUEUED,
        SELECTED
    }

    /** {@code isExpired} tests whether orders that have waited since its argument would be refused at the next read. */
    public ReadScheduler(EventLoop loop, LongPredicate isExpired) {
        this.loop = loop;
        this.isExpired = isExpired;
        this.quota = new ReadQuota(loop);
    }

    /** Selects the reads of the next iteration. Call this once per iteration, after its poll. */
    public void selectReaders() {
        remainingSliceNs = SLICE_NS;
        while (!currentReaders.isEmpty() && isExpired.test(currentReaders.element().arrivalNs)) {
            currentReaders.remove().postpone();
        }
        long floodChargeNs = 0;
        while (remainingSliceNs > 0 && !(currentReaders.isEmpty() && expiredReaders.isEmpty())) {
            Reader expired = expiredReaders.peek();
            if (expired != null && isNext(expired, floodChargeNs)) {
                floodChargeNs += expired.isFlood ? expired.chargeNs : 0;
                expiredReaders.remove().select();
            } else if (currentReaders.isEmpty()) {
                return;
            } else {
                currentReaders.remove().select();
            }
        }
    }

    /** While another connection is active, all floods together get the share of two. */
    private boolean isNext(Reader expired, long floodChargeNs) {
        if (expired.isFlood
                && loop.getNowNs() < floodLimitEndNs
                && floodChargeNs + expired.chargeNs > MAX_FLOOD_CHARGE_NS) {
            return false;
        }
        return currentReaders.isEmpty() || expired.dueNs < currentReaders.element().arrivalNs;
    }

    Reader createReader() {
        return new Reader();
    }

    /** The scheduling state of one connection. */
    final class Reader {
        private State state = State.IDLE;
        private boolean wasExpired;
        private boolean isFlood;
        private long arrivalNs;
        private long dueNs;
        private long startNs;

        /** For the latest read, which predicts the next. */
        private long chargeNs;

        /**
         * Returns the most bytes to read now, or 0. Call this whenever the socket is readable, after
         * {@link EventLoop#refreshTime}.
         */
        int startRead(boolean hasBacklog) {
            if (state == State.IDLE && !hasBacklog) {
                floodLimitEndNs = loop.getNowNs() + FLOOD_LIMIT_DURATION_NS;
            }
            if (state == State.IDLE && remainingSliceNs <= 0) {
                state = State.QUEUED;
                arrivalNs = loop.getEarliestArrivalNs();
                currentReaders.add(this);
            }
            if (state == State.QUEUED) {
                return 0;
            }
            startNs = loop.getRunningClock().getNowNs();
            return quota.getMaxReadLength(hasBacklog || wasExpired);
        }

        /**
         * Call this after processing {@code length} bytes.
         *
         * @param isFull whether the read may have left input, which has then waited since {@code inputArrivalNs}
         */
        void finishRead(int length, boolean isFull, long inputArrivalNs) {
            loop.refreshTime();
            quota.onRead(length);
            remainingSliceNs += state == State.SELECTED ? chargeNs : 0;
            chargeNs = Math.min(MAX_CHARGE_NS, loop.getRunningClock().getNowNs() - startNs);
            remainingSliceNs -= chargeNs;
            state = State.IDLE;
            wasExpired = false;
            if (isFull && isExpired.test(inputArrivalNs)) {
                arrivalNs = inputArrivalNs;
                postpone();
            }
        }

        private void select() {
            state = State.SELECTED;
            remainingSliceNs -= chargeNs;
        }

        private void postpone() {
            state = State.QUEUED;
            wasExpired = true;
            isFlood = loop.getNowNs() - arrivalNs > MIN_FLOOD_AGE_NS;
            dueNs = Math.max(loop.getNowNs() - MAX_OVERDUE_NS, arrivalNs + POSTPONEMENT_NS);
            expiredReaders.add(this);
        }
    }
}
