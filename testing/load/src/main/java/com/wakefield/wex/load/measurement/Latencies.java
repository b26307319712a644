package com.wakefield.wex.load.measurement;

import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Histograms of microseconds in which a reserved value stands for a busy or unanswered request. */
public final class Latencies {
    static final long INFINITE_US = 1L << 32;

    private static final long MAX_FINITE_US = INFINITE_US / 2;
    private static final int SIGNIFICANT_DIGITS = 3;

    private Latencies() {}

    public static Histogram createHistogram() {
        return new Histogram(INFINITE_US, SIGNIFICANT_DIGITS);
    }

    /** Rounds {@code durationNs} up to microseconds, within the finite range of a histogram. */
    public static long toMicros(long durationNs) {
        return Math.min(Math.max(0, (durationNs + 999) / 1_000), MAX_FINITE_US);
    }

    public static long countInfinite(Histogram histogram) {
        return histogram.getCountAtValue(INFINITE_US);
    }

    /** Returns the value at {@code percentile}, or null if that is infinite or {@code histogram} is empty. */
    static @Nullable Long getPercentileUs(Histogram histogram, double percentile) {
        return histogram.getTotalCount() == 0 ? null : toFiniteOrNull(histogram.getValueAtPercentile(percentile));
    }

    public static @Nullable Long toFiniteOrNull(long valueUs) {
        return valueUs >= INFINITE_US ? null : valueUs;
    }
}
