package com.wakefield.wex.transport.timing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import org.agrona.collections.LongArrayQueue;

/**
 * Bounds how long the input of one socket has waited: no longer than since the socket was last seen without it. That is
 * when it was last empty, or when an iteration counted the bytes that it left unread.
 *
 * <p>A long wait or a burst can fill the receive buffer. More old input then waits at the sender, and follows with gaps
 * in which the socket is empty. TCP sends such input in full segments, so a shorter read shows that it has ended. A few
 * small writes are enough to fill the sender's congestion window, because the kernel delays its acknowledgements until
 * the socket is emptied.
 *
 * <p>That wait at the sender counts toward a deadline. It is no queue of this node, which has had no input meanwhile.
 */
public final class ArrivalEstimator {
    /** Less than this cannot have filled a receive buffer. */
    private static final int MIN_OVERFLOW_LENGTH = 32 * 1024;

    private static final int MIN_FULL_SEGMENT_LENGTH = 1_200;

    /** A fast sender has no short reads. Its overflow ends after as long as the wait, or after one retransmission. */
    private static final long MAX_OVERFLOW_DURATION_NS = MILLISECONDS.toNanos(250);

    /**
     * The read that empties a full receive buffer opens the window, and the sender's next input follows in this time.
     */
    private static final long REFILL_DELAY_NS = MICROSECONDS.toNanos(250);

    /** Four requests, in the fewest segments that a congestion window holds. */
    private static final int MIN_CONGESTION_WINDOW_LENGTH = 250;

    /** An answer or the last read of a backlog acknowledges a full congestion window, and more input follows. */
    private static final long ACKNOWLEDGEMENT_DELAY_NS = MILLISECONDS.toNanos(2);

    private static final long NO_OVERFLOW = Long.MIN_VALUE;

    private final EventLoop loop;

    /** For each count of unread bytes that has not been read yet, the stream's offset after them and its time. */
    private final LongArrayQueue unreadEnds = new LongArrayQueue();

    private long readOffset;
    private long iterationStartOffset;

    /** Whether the receive buffer may have been full since it was last empty. Unread bytes then show no later bound. */
    private boolean mayHaveOverflowed;

    private long arrivalNs;
    private long queueStartNs;
    private long queueEmptyNs;
    private long readNs;
    private long emptySinceNs;

    /** Whether the socket may hold input that was not read since. */
    private boolean hasUnreadInput;

    private long backlogLength;
    private boolean hasLongWait;

    /** What has been read since the socket was last empty. */
    private long runLength;

    private long overflowEndNs = NO_OVERFLOW;
    private long refillEndNs = NO_OVERFLOW;

    public ArrivalEstimator(EventLoop loop) {
        this.loop = loop;
    }

    /**
     * Call this for each read of {@code length} bytes, with {@link EventLoop#refreshTime} before the read and this
     * method after it. A read that has {@code filledBuffer} may have left input behind.
     */
    public void onRead(int length, boolean filledBuffer) {
        applyEmptyPolls();
        while (!unreadEnds.isEmpty() && unreadEnds.peekLong() <= readOffset) {
            unreadEnds.removeLong();
            advanceBounds(unreadEnds.removeLong());
        }
        readOffset += length;
        arrivalNs = emptySinceNs;
        queueStartNs = queueEmptyNs;
        backlogLength += length;
        long nowNs = loop.getNowNs();
        readNs = nowNs;
        boolean awaitsRefill = nowNs - queueStartNs > OrderLimits.MAX_QUEUED_NS
                && backlogLength >= MIN_CONGESTION_WINDOW_LENGTH
                && backlogLength < MIN_OVERFLOW_LENGTH;
        if (awaitsRefill) {
            overflowEndNs = Math.max(overflowEndNs, nowNs + ACKNOWLEDGEMENT_DELAY_NS);
        }
        if (nowNs - arrivalNs > OrderLimits.MAX_QUEUED_NS && !hasLongWait && backlogLength >= MIN_OVERFLOW_LENGTH) {
            hasLongWait = true;
            overflowEndNs = nowNs + Math.min(nowNs - arrivalNs, MAX_OVERFLOW_DURATION_NS);
        }
        runLength = (hasUnreadInput ? runLength : 0) + length;
        if (hasUnreadInput && runLength >= MIN_OVERFLOW_LENGTH) {
            refillEndNs = nowNs + REFILL_DELAY_NS;
        }
        boolean isShort = length < MIN_FULL_SEGMENT_LENGTH && !hasUnreadInput && !awaitsRefill;
        hasUnreadInput = filledBuffer;
        if (!filledBuffer && isShort) {
            overflowEndNs = NO_OVERFLOW;
            refillEndNs = NO_OVERFLOW;
        }
        if (!filledBuffer) {
            onEmpty(nowNs);
        }
    }

    /**
     * Call this after an iteration's last read of {@code socket}. A read that filled its buffer may have emptied it.
     */
    public void onReadEnd(Socket socket) {
        if (hasUnreadInput) {
            int unreadLength = socket.countUnreadBytes();
            mayHaveOverflowed |= readOffset - iterationStartOffset + unreadLength >= MIN_OVERFLOW_LENGTH;
            if (unreadLength == 0) {
                hasUnreadInput = false;
                onEmpty(readNs);
            } else if (!mayHaveOverflowed) {
                unreadEnds.addLong(readOffset + unreadLength);
                unreadEnds.addLong(readNs);
            }
        }
        iterationStartOffset = readOffset;
    }

    /** Call this when the loop stops polling the socket. */
    public void onReadDisabled() {
        applyEmptyPolls();
        hasUnreadInput = true;
    }

    /** Call this when the loop polls {@code socket} again. If it is empty, later input has not waited meanwhile. */
    public void onReadEnabled(Socket socket) {
        if (socket.countUnreadBytes() == 0) {
            hasUnreadInput = false;
            onEmpty(loop.getNowNs());
        }
    }

    /** Returns the earliest time at which the input of the latest read can have arrived. */
    public long getArrivalNs() {
        return arrivalNs;
    }

    /** Returns since when the input of the latest read can have waited for this node. It is not before its arrival. */
    public long getQueueStartNs() {
        return queueStartNs;
    }

    private void applyEmptyPolls() {
        if (!hasUnreadInput) {
            onEmpty(loop.getEarliestArrivalNs());
        }
    }

    private void onEmpty(long timeNs) {
        if (timeNs >= refillEndNs) {
            mayHaveOverflowed = false;
            advanceBounds(timeNs);
        }
    }

    /** The input that is read next was not in the socket at {@code timeNs}. */
    private void advanceBounds(long timeNs) {
        queueEmptyNs = Math.max(queueEmptyNs, timeNs);
        if (timeNs >= overflowEndNs) {
            emptySinceNs = queueEmptyNs;
            backlogLength = 0;
            hasLongWait = false;
        }
    }
}
