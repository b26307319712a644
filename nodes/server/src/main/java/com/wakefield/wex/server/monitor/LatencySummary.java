package com.wakefield.wex.server.monitor;

import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.transport.metrics.StageLatencies;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/** The percentiles of one stage. */
record LatencySummary(String stage, long count, double p50Us, double p99Us, double p999Us, double maxUs) {
    private static final double NANOS_PER_MICRO = 1_000;

    /** Summarizes the stages that have values, and resets {@code latencies}. */
    static List<LatencySummary> takeSummaries(StageLatencies latencies) {
        List<LatencySummary> summaries = latencies.getHistograms().entrySet().stream()
                .filter(entry -> entry.getValue().getTotalCount() > 0)
                .map(entry -> summarizeStage(EnumNames.format(entry.getKey()), entry.getValue()))
                .toList();
        latencies.reset();
        return summaries;
    }

    static String formatTable(List<LatencySummary> summaries) {
        return "stage count p50_us p99_us p999_us max_us\n"
                + summaries.stream().map(LatencySummary::formatRow).collect(Collectors.joining());
    }

    private static LatencySummary summarizeStage(String stage, Histogram histogram) {
        return new LatencySummary(
                stage,
                histogram.getTotalCount(),
                histogram.getValueAtPercentile(50) / NANOS_PER_MICRO,
                histogram.getValueAtPercentile(99) / NANOS_PER_MICRO,
                histogram.getValueAtPercentile(99.9) / NANOS_PER_MICRO,
                histogram.getMaxValue() / NANOS_PER_MICRO);
    }

    private String formatRow() {
        return String.format(Locale.ROOT, "%s %d %.1f %.1f %.1f %.1f\n", stage, count, p50Us, p99Us, p999Us, maxUs);
    }
}
