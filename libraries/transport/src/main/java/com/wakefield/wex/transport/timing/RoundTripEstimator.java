package com.wakefield.wex.transport.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The round-trip time of a path, from a continuous series of samples: its recent minimum, and its smoothed mean and
 * deviation as in RFC 6298. All values are 0 before the first sample.
 */
public final class RoundTripEstimator {
    /**
     * The minimum covers the last two periods. A period also needs several samples, so that one stall cannot fill it.
     */
    private static final long PERIOD_NS = MILLISECONDS.toNanos(400);

    private static final int MIN_PERIOD_SAMPLE_COUNT = 3;

    /** A longer round trip is a stall, not a property of the path. */
    private static final long MAX_SAMPLE_NS = MILLISECONDS.toNanos(500);

    // The ordinary delay of a virtual network is several times its lowest. On a long path it is at most about twice.
    private static final int MAX_JITTER_FACTOR = 6;
    private static final long MAX_EXCESS_JITTER_NS = MILLISECONDS.toNanos(5);

    private long periodMinNs = Long.MAX_VALUE;
    private long previousPeriodMinNs = Long.MAX_VALUE;
    private long periodStartNs;
    private int periodSampleCount;
    private long sampleCount;
    private long baseNs;
    private long meanNs;
    private long deviationNs;
    private long jitterMarginNs;

    public void addSample(long roundTripNs, long nowNs) {
        addSample(roundTripNs, 0, nowNs);
    }

    /**
     * Adds a sample of which up to {@code maxQueuedNs} was spent in a queue instead of on the path. It raises the
     * estimate only as far as the remainder proves, so a standing queue is never taken for distance.
     */
    public void addSample(long roundTripNs, long maxQueuedNs, long nowNs) {
        long sampleNs = Math.min(MAX_SAMPLE_NS, Math.max(roundTripNs - maxQueuedNs, Math.min(roundTripNs, baseNs)));
        updateMinimum(sampleNs, nowNs);
        if (sampleCount++ == 0) {
            meanNs = sampleNs;
            deviationNs = sampleNs / 2;
        } else {
            deviationNs += (Math.abs(sampleNs - meanNs) - deviationNs) / 4;
            meanNs += (sampleNs - meanNs) / 8;
        }
        long maxJitterNs = Math.min(MAX_JITTER_FACTOR * baseNs, baseNs + MAX_EXCESS_JITTER_NS);
        jitterMarginNs = Math.max(0, Math.min(maxJitterNs, getUpperBoundNs() - baseNs));
    }

    public long getSampleCount() {
        return sampleCount;
    }

    /** Returns the lowest recent round trip. */
    public long getBaseRoundTripNs() {
        return baseNs;
    }

    /** Returns the mean plus four deviations, which few samples exceed. Timeouts start from this. */
    public long getUpperBoundNs() {
        return meanNs + 4 * deviationNs;
    }

    /** Returns how far the upper bound is above the base round trip, capped in proportion to that. */
    public long getJitterMarginNs() {
        return jitterMarginNs;
    }

    /** Returns the base round trip plus the jitter margin. Any longer delay is queueing. */
    public long getPathDelayNs() {
        return baseNs + jitterMarginNs;
    }

    /** Forgets all samples. */
    public void reset() {
        periodMinNs = Long.MAX_VALUE;
        previousPeriodMinNs = Long.MAX_VALUE;
        periodSampleCount = 0;
        sampleCount = 0;
        baseNs = 0;
        meanNs = 0;
        deviationNs = 0;
        jitterMarginNs = 0;
    }

    private void updateMinimum(long sampleNs, long nowNs) {
        if (periodSampleCount >= MIN_PERIOD_SAMPLE_COUNT && nowNs - periodStartNs >= PERIOD_NS) {
            previousPeriodMinNs = periodMinNs;
            periodMinNs = Long.MAX_VALUE;
            periodSampleCount = 0;
        }
        if (periodSampleCount++ == 0) {
            periodStartNs = nowNs;
        }
        periodMinNs = Math.min(periodMinNs, sampleNs);
        baseNs = Math.min(periodMinNs, previousPeriodMinNs);
    }
}
