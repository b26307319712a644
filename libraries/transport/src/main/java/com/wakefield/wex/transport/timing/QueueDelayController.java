package com.wakefield.wex.transport.timing;

import static com.wakefield.wex.transport.timing.OrderLimits.MAX_QUEUED_NS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongUnaryOperator;
import org.agrona.collections.LongArrayQueue;

/**
 * Bounds by age the queue of a stage that acknowledges its work in order, such as a link or a journal. The stage's
 * usual latency is not queueing. Once its oldest work has taken longer than that by more than the queue limit, the
 * stage is overdue: its sender holds new orders, and refuses those that it has held for too long. All times are of the
 * sender's running clock.
 */
public final class QueueDelayController {

    /** Work that is sent within this time shares one record. */
    private static final long RESOLUTION_NS = MICROSECONDS.toNanos(100);

    /** The latency of a stage that was idle for this long is unknown. */
    private static final long MAX_ESTIMATE_AGE_NS = MILLISECONDS.toNanos(1_000);

    /** Stands in for an unknown latency, until the first acknowledgement. */
    private static final long INITIAL_PATH_DELAY_NS = MILLISECONDS.toNanos(250);

    private final RoundTripEstimator estimator = new RoundTripEstimator();
    private final LongUnaryOperator idleDelayEstimate;

    // One record per batch that is in flight: its send time and, except for the newest batch, its end.
    private final LongArrayQueue sendTimesNs = new LongArrayQueue();
    private final LongArrayQueue endPositions = new LongArrayQueue();
    private long newestSendNs;
    private long endPosition;

    private long pathDelayNs;
    private long lastSampleNs;

    /** As measured before the last idle period. */
    private long previousPathDelayNs = Long.MAX_VALUE;

    public QueueDelayController() {
        this(lastPathDelayNs -> INITIAL_PATH_DELAY_NS);
    }

    /**
     * {@code idleDelayEstimate} maps the lower latency of the last two busy periods, or 0, to the one to assume after
     * an idle period.
     */
    public QueueDelayController(LongUnaryOperator idleDelayEstimate) {
        this.idleDelayEstimate = idleDelayEstimate;
    }

    /** Returns the estimate of the time from {@link #onSend} to {@link #onAcknowledge}. */
    public RoundTripEstimator getEstimator() {
        return estimator;
    }

    /** The work up to {@code position}, which increases, has entered the stage. */
    public void onSend(long position, long nowNs) {
        if (sendTimesNs.isEmpty()) {
            if (estimator.getSampleCount() == 0 || nowNs - lastSampleNs > MAX_ESTIMATE_AGE_NS) {
                // A period can consist of one late sample, which says nothing about the usual latency.
                pathDelayNs = idleDelayEstimate.applyAsLong(Math.min(estimator.getPathDelayNs(), previousPathDelayNs));
                previousPathDelayNs =
                        estimator.getSampleCount() == 0 ? previousPathDelayNs : estimator.getPathDelayNs();
                estimator.reset();
            }
            startBatch(nowNs);
        } else if (nowNs - newestSendNs >= RESOLUTION_NS) {
            endPositions.addLong(endPosition);
            startBatch(nowNs);
        }
        endPosition = position;
    }

    /** The work up to {@code position} has left the stage. Returns the latency that this has sampled, or -1. */
    public long onAcknowledge(long position, long nowNs) {
        return onAcknowledge(position, 0, nowNs);
    }

    /** The same, for work that is known to have queued for up to {@code maxQueuedNs} inside the stage. */
    public long onAcknowledge(long position, long maxQueuedNs, long nowNs) {
        long latencyNs = -1;
        while (!sendTimesNs.isEmpty() && (endPositions.isEmpty() ? endPosition : endPositions.peekLong()) <= position) {
            endPositions.pollLong();
            long sendNs = sendTimesNs.removeLong();
            // One sample per round trip, as RFC 6298 assumes. Closer samples are correlated, and would hide the jitter.
            if (sendNs >= lastSampleNs) {
                latencyNs = nowNs - sendNs;
                lastSampleNs = nowNs;
                estimator.addSample(latencyNs, maxQueuedNs, nowNs);
                pathDelayNs = estimator.getPathDelayNs();
            }
        }
        return latencyNs;
    }

    /** Forgets the work in flight, and keeps the estimate. */
    public void clear() {
        sendTimesNs.clear();
        endPositions.clear();
    }

    /** Returns the age of the oldest work in flight, or 0. */
    public long getOldestAgeNs(long nowNs) {
        return sendTimesNs.isEmpty() ? 0 : nowNs - sendTimesNs.peekLong();
    }

    /** Returns by how much the oldest work in flight has exceeded the usual latency, or 0. */
    public long getQueueDelayNs(long nowNs) {
        return Math.max(0, getOldestAgeNs(nowNs) - pathDelayNs);
    }

    /**
     * Like {@link #getQueueDelayNs}, for a comparison with a deadline, whose allowance covers the jitter. Work that
     * just misses a group commit still takes twice the lowest latency.
     */
    public long getTransitDelayNs(long nowNs) {
        long excessMarginNs = Math.max(0, estimator.getJitterMarginNs() - estimator.getBaseRoundTripNs());
        return getOldestAgeNs(nowNs) - pathDelayNs + excessMarginNs;
    }

    public boolean isOverdue(long nowNs) {
        return getOldestAgeNs(nowNs) - pathDelayNs > MAX_QUEUED_NS;
    }

    private void startBatch(long nowNs) {
        sendTimesNs.addLong(nowNs);
        newestSendNs = nowNs;
    }
}
