package com.wakefield.wex.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.config.EnumNames;
import com.wakefield.wex.transport.EventLoop;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The text of a node's {@code /latency} page: one line per stage, covering the time since the previous request. */
final class LatencyReport {
    static final String PATH = "/latency";

    private static final long TIMEOUT_SECONDS = 2;
    private static final double NANOS_PER_MICRO = 1_000;

    private LatencyReport() {}

    /** Takes the histograms from {@code loop} and formats them on the calling thread. */
    static String create(EventLoop loop) {
        StringBuilder text = new StringBuilder("stage count p50_us p99_us p999_us max_us\n");
        CompletableFuture.supplyAsync(loop.getStageLatencies()::takeHistograms, loop::execute)
                .completeOnTimeout(Map.of(), TIMEOUT_SECONDS, SECONDS)
                .join()
                .forEach((stage, histogram) -> text.append(String.format(
                        Locale.ROOT,
                        "%s %d %.1f %.1f %.1f %.1f\n",
                        EnumNames.format(stage),
                        histogram.getTotalCount(),
                        histogram.getValueAtPercentile(50) / NANOS_PER_MICRO,
                        histogram.getValueAtPercentile(99) / NANOS_PER_MICRO,
                        histogram.getValueAtPercentile(99.9) / NANOS_PER_MICRO,
                        histogram.getMaxValue() / NANOS_PER_MICRO)));
        return text.toString();
    }
}
