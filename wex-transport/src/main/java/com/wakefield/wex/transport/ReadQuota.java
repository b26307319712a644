package com.wakefield.wex.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Sizes the reads of one socket so that handling each takes about one time slice. While the event loop handles a read,
 * the input of all other sockets ages. With a quota, a sender's excess input waits in its own socket instead.
 */
final class ReadQuota {
    /** A small part of {@link QueueDelayController#MAX_QUEUED_NS}, and many times the cost of a system call. */
    private static final long TIME_SLICE_NS = MICROSECONDS.toNanos(200);

    /** A read of up to this length is not timed, so that it costs no clock read. */
    private static final int MIN_LENGTH = 4 * 1024;

    /** Input that is only queued is cheap now and costs time later, so faster growth would overshoot. */
    private static final int LENGTH_INCREMENT = 256;

    private final EventLoop loop;
    private final int maxLength;
    private int length;

    ReadQuota(EventLoop loop, int maxLength) {
        this.loop = loop;
        this.maxLength = maxLength;
        this.length = maxLength;
    }

    int getLength() {
        return length;
    }

    /** Call this after handling the {@code readLength} bytes of a read that started at {@code startNs}. */
    void onReadHandled(int readLength, long startNs) {
        boolean exceedsSlice = readLength > MIN_LENGTH && loop.getClock().getMonotonicNs() - startNs > TIME_SLICE_NS;
        length = Math.min(maxLength, exceedsSlice ? Math.max(MIN_LENGTH, length / 2) : length + LENGTH_INCREMENT);
    }
}
