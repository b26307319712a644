package com.wakefield.wex.fix.connection;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.agrona.collections.LongArrayQueue;

/**
 * Chooses the members' connections that an iteration of the event loop reads. An order waits for about three
 * iterations, so all reads share one {@link ReadQuota}, and the other input stays in its sockets.
 *
 * <p>The connection that was read longest ago comes first. So a quiet one does not wait, and the others take turns, in a
 * round that lengthens with the load while its socket calls stay the same. Shortly before its turn, a connection's
 * unread bytes are counted, which shows that the orders after them can still be accepted. A connection with more input
 * than one read takes continues in a queue of its own. See journal/fix-overload.md.
 */
public final class ReadScheduler {
    /** How long before its turn a connection's unread bytes are counted. Older orders are refused anyway. */
    private static final long SAMPLING_HORIZON_NS = MICROSECONDS.toNanos(3_500);

    /** Reading is about a third of a request's work. This limits a burst that the quota's recent rate does not predict. */
    private static final long MAX_READING_NS = ReadQuota.ITERATION_NS / 3;

    private static final Comparator<Reader> MOST_RECENT_FIRST =
            Comparator.comparingLong(reader -> -reader.lastReadNumber);

    private final EventLoop loop;
    private final ReadQuota quota;
    private final List<Reader> waitingReaders = new ArrayList<>();
    private final Queue<Reader> backloggedReaders = new ArrayDeque<>();

    /** Of the turns within the horizon. Their number predicts that of the next ones. */
    private final LongArrayQueue turnTimesNs = new LongArrayQueue();

    private long iterationCost = Long.MAX_VALUE;
    private long remainingCost = Long.MAX_VALUE;
    private long readingEndNs = Long.MAX_VALUE;
    private long readCount;
    private boolean saturated;

    private enum State {
        IDLE,
        QUEUED,
        SELECTED
    }

    public ReadScheduler(EventLoop loop) {
        this.loop = loop;
        this.quota = new ReadQuota(loop);
    }

    /** Returns whether more connections wait than one iteration reads. */
    public boolean isSaturated() {
        return saturated;
    }

    /** Selects the reads of the next iteration. Call this once per iteration, after its poll. */
    public void selectReaders() {
        long nowNs = loop.getRunningClock().getNowNs();
        iterationCost = quota.getIterationCost();
        remainingCost = iterationCost;
        readingEndNs = Long.MAX_VALUE;
        // One flood gets a third of an iteration. The large sessions of an overload need two thirds, or never catch up.
        for (int count = saturated ? 2 : 1; count > 0 && !backloggedReaders.isEmpty(); count--) {
            backloggedReaders.remove().select();
        }
        while (remainingCost > 0 && !waitingReaders.isEmpty()) {
            waitingReaders.remove(waitingReaders.size() - 1).select();
            turnTimesNs.addLong(nowNs);
        }
        saturated = !waitingReaders.isEmpty();
        while (!turnTimesNs.isEmpty() && nowNs - turnTimesNs.peekLong() > SAMPLING_HORIZON_NS) {
            turnTimesNs.removeLong();
        }
        int waitingCount = waitingReaders.size();
        for (int index = Math.max(0, waitingCount - turnTimesNs.size()); index < waitingCount; index++) {
            waitingReaders.get(index).sampler.run();
        }
    }

    /** {@code sampler} counts the connection's unread bytes. */
    Reader createReader(Runnable sampler) {
        return new Reader(sampler);
    }

    /** The scheduling state of one connection. */
    final class Reader {
        private final Runnable sampler;
        private State state = State.IDLE;
        private long lastReadNumber = ++readCount;

        /** Of the latest read, which predicts the next. */
        private long cost;

        private Reader(Runnable sampler) {
            this.sampler = sampler;
        }

        /**
         * Returns the most bytes to read now, or 0. Call this whenever the socket is readable, after
         * {@link EventLoop#refreshTime}.
         */
        int startRead(boolean hasBacklog) {
            long nowNs = loop.getRunningClock().getNowNs();
            readingEndNs = Math.min(readingEndNs, nowNs + MAX_READING_NS);
            if (state == State.IDLE && (remainingCost <= 0 || nowNs > readingEndNs)) {
                state = State.QUEUED;
                waitingReaders.add(-Collections.binarySearch(waitingReaders, this, MOST_RECENT_FIRST) - 1, this);
            }
            return state == State.QUEUED ? 0 : quota.getMaxReadLength(hasBacklog || saturated);
        }

        /** Call this after processing {@code length} bytes. A read that {@code isFull} may have left input. */
        void finishRead(int length, boolean isFull) {
            remainingCost += state == State.SELECTED ? cost : 0;
            // Even two expensive floods leave a part of each iteration to the others.
            cost = Math.min(iterationCost / 3, quota.onRead(length));
            remainingCost -= cost;
            lastReadNumber = ++readCount;
            state = isFull ? State.QUEUED : State.IDLE;
            if (isFull) {
                backloggedReaders.add(this);
            }
        }

        private void select() {
            state = State.SELECTED;
            remainingCost -= cost;
        }
    }
}
