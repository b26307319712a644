package com.wakefield.wex.partition.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Predicts the matcher's time for the unmatched entries. At the start of an overload, that exceeds the queue limit long
 * before any entry's age does.
 *
 * <p>The backlog of a pause is no queue. Wherever the pause was, the matcher has then fallen short of its recent rate by
 * the length of that backlog, so this <i>deficit</i> is subtracted. See journal/sequencing-first.md.
 */
final class WaitPredictor {
    /** Several times the longest pause that an order survives. */
    private static final double AVERAGING_TIME_NS = MILLISECONDS.toNanos(200);

    /** The cost is sampled over this many bytes of uninterrupted matching, about 500 orders. */
    private static final int SAMPLE_LENGTH = 8 * 1024;

    /** The cost falls at once, but rises by at most this factor per sample, since a sweep or a pause can cause that. */
    private static final double MAX_COST_GROWTH = 1.1;

    private long appliedPosition;
    private long updateNs;
    private double bytesPerNs;
    private double deficitLength;
    private long samplePosition;
    private long sampleStartNs;
    private double costNsPerByte;

    /** {@code wasBusy} tells whether saved entries have waited since the previous call. */
    void update(long newAppliedPosition, boolean wasBusy, long nowNs) {
        long appliedLength = appliedPosition == 0 ? 0 : newAppliedPosition - appliedPosition;
        double elapsedNs = Math.min(nowNs - updateNs, AVERAGING_TIME_NS);
        double decay = 1 - elapsedNs / AVERAGING_TIME_NS;
        deficitLength = Math.max(0, deficitLength * decay + bytesPerNs * elapsedNs - appliedLength);
        bytesPerNs = bytesPerNs * decay + appliedLength / AVERAGING_TIME_NS;
        appliedPosition = newAppliedPosition;
        updateNs = nowNs;

        boolean hasSample = wasBusy && appliedPosition - samplePosition >= SAMPLE_LENGTH;
        if (hasSample) {
            double sample = (double) (nowNs - sampleStartNs) / (appliedPosition - samplePosition);
            costNsPerByte = costNsPerByte == 0 ? sample : Math.min(sample, MAX_COST_GROWTH * costNsPerByte);
        }
        if (hasSample || !wasBusy) {
            samplePosition = appliedPosition;
            sampleStartNs = nowNs;
        }
    }

    /** Returns the time for the entries up to {@code endPosition}, or 0 while the matcher's speed is unknown. */
    long predictWaitNs(long endPosition) {
        return (long) (Math.max(0, endPosition - appliedPosition - deficitLength) * costNsPerByte);
    }
}
