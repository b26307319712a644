package com.wakefield.wex.load.measurement;

import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The percentiles of a latency in microseconds. A value is null if it is infinite or there are no samples. */
public record Percentiles(
        @Nullable Long p50,
        @Nullable Long p99,
        @Nullable Long p999,
        @Nullable Long max) {
    public static Percentiles of(Histogram histogram) {
        return new Percentiles(
                Latencies.getPercentileUs(histogram, 50),
                Latencies.getPercentileUs(histogram, 99),
                Latencies.getPercentileUs(histogram, 99.9),
                Latencies.getPercentileUs(histogram, 100));
    }

    @Override
    public String toString() {
        return "p50 " + formatValue(p50) + ", p99 " + formatValue(p99) + ", p99.9 " + formatValue(p999) + ", max "
                + formatValue(max);
    }

    public static String formatValue(@Nullable Long valueUs) {
        return valueUs == null ? "-" : valueUs.toString();
    }
}
