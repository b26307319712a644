package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.EventLoop;

/**
 * Sizes the batches in which a session's overdue cancels go to one partition, so that reading their answers takes at
 * most half of the gateway's time. A larger batch would age the orders in all other members' sockets.
 */
final class BacklogPacer {
    static final long BATCH_INTERVAL_NS = MILLISECONDS.toNanos(2);

    /** Also the size while the gateway's speed is unknown. It bounds the delay of a backlog. */
    static final int MIN_BATCH_SIZE = 32;

    private static final long MAX_READ_DURATION_NS = BATCH_INTERVAL_NS / 2;
    private static final long MAX_SAMPLE_AGE_NS = MILLISECONDS.toNanos(1_000);

    /** With fewer answers, the system call would dominate the sample. */
    private static final int MIN_SAMPLE_COUNT = MIN_BATCH_SIZE / 2;

    private final EventLoop loop;
    private long batchSize;
    private long lastSampledSize;
    private long sampleExpiryNs = Long.MIN_VALUE;

    BacklogPacer(EventLoop loop) {
        this.loop = loop;
    }

    long getBatchSize() {
        return hasRecentSample() ? batchSize : MIN_BATCH_SIZE;
    }

    /** Call this from the handler of an acknowledgement that follows the answers to {@code inputCount} inputs. */
    void onAnswersRead(long inputCount, long readStartNs) {
        if (inputCount >= MIN_SAMPLE_COUNT) {
            long readDurationNs = Math.max(1, loop.getClock().getMonotonicNs() - readStartNs);
            long sampledSize = inputCount * MAX_READ_DURATION_NS / readDurationNs;
            // The answers can have come in an earlier read, so a larger size needs two samples.
            batchSize = Math.max(MIN_BATCH_SIZE, Math.min(sampledSize, hasRecentSample() ? lastSampledSize : 0));
            lastSampledSize = sampledSize;
            sampleExpiryNs = loop.getNowNs() + MAX_SAMPLE_AGE_NS;
        }
    }

    private boolean hasRecentSample() {
        return loop.getNowNs() < sampleExpiryNs;
    }
}
