package com.wakefield.wex.load.synthetic;

import com.wakefield.wex.load.measurement.TimeRange;

/**
 * The message rate over a run: an optional preload, a base rate, a linear ramp, the peak, and the base rate again.
 * Times are relative to the start of the run, and rates are in messages per second.
 */
public record RateSchedule(
        double peakRate, long preloadEndNs, long rampStartNs, long peakStartNs, long peakEndNs, long endNs) {
    public static final double NANOS_PER_SECOND = 1e9;

    private static final double BASE_SHARE = 0.1;
    private static final double MAX_PRELOAD_RATE = 500_000;

    /** Returns the schedule of {@code profile}, after a phase that enters {@code preloadCount} resting orders. */
    public static RateSchedule of(Profile profile, double peakRate, double seconds, long preloadCount) {
        long startNs = Math.round(preloadCount / Math.min(peakRate, MAX_PRELOAD_RATE) * NANOS_PER_SECOND);
        long tenthNs = Math.round(seconds * NANOS_PER_SECOND / 10);
        long endNs = startNs + 10 * tenthNs;
        return profile == Profile.SURGE
                ? new RateSchedule(
                        peakRate, startNs, startNs + tenthNs, startNs + 2 * tenthNs, startNs + 9 * tenthNs, endNs)
                : new RateSchedule(peakRate, startNs, startNs, startNs, endNs, endNs);
    }

    public double getRate(double timeNs) {
        if (timeNs >= peakStartNs && timeNs < peakEndNs) {
            return peakRate;
        }
        if (timeNs < preloadEndNs) {
            return Math.min(peakRate, MAX_PRELOAD_RATE);
        }
        if (timeNs < rampStartNs || timeNs >= peakEndNs) {
            return BASE_SHARE * peakRate;
        }
        return peakRate * (BASE_SHARE + (1 - BASE_SHARE) * (timeNs - rampStartNs) / (peakStartNs - rampStartNs));
    }

    public TimeRange getPeak() {
        return new TimeRange(peakStartNs, peakEndNs);
    }

    public double getExpectedPeakMessageCount() {
        return peakRate * (peakEndNs - peakStartNs) / NANOS_PER_SECOND;
    }
}
