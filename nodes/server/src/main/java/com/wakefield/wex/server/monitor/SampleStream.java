package com.wakefield.wex.server.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.server.http.EventStreams;
import com.wakefield.wex.server.http.HttpExchange;
import com.wakefield.wex.server.http.Json;
import com.wakefield.wex.server.monitor.Metrics.Metric;
import com.wakefield.wex.transport.metrics.StageLatencies;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import org.jspecify.annotations.Nullable;

/**
 * Streams a node's state to consoles: once a second, and at once when its role or readiness changes. Without a reader
 * it has no timer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks have no result.
final class SampleStream {
    private static final int VERSION = 2;
    private static final long HEALTH_POLL_INTERVAL_MS = 50;
    private static final int POLLS_PER_SAMPLE = 20;
    /** The ratio of a bucket's bounds. Its middle differs from any of its values by at most 5%. */
    private static final double BUCKET_RATIO = 1.1;

    private final ScheduledExecutorService httpExecutor;
    private final MetricsReader reader;
    private final Supplier<Health> healthSupplier;
    private final StageLatencies latencies;
    private final EventStreams streams = new EventStreams();
    private @Nullable Health sampledHealth;
    private int pollCount;
    private boolean polling;
    private boolean latenciesOutdated;

    SampleStream(ScheduledExecutorService httpExecutor, MetricsReader reader, Supplier<Health> healthSupplier) {
        this.httpExecutor = httpExecutor;
        this.reader = reader;
        this.healthSupplier = healthSupplier;
        this.latencies = reader.createLatencyAccumulator();
    }

    void openStream(HttpExchange exchange) {
        streams.openStream(exchange);
        sampledHealth = null;
        if (!polling) {
            latenciesOutdated = true;
            pollHealth();
        }
    }

    private void pollHealth() {
        polling = !streams.isEmpty();
        if (!polling) {
            return;
        }
        Health health = healthSupplier.get();
        if (++pollCount >= POLLS_PER_SAMPLE || !health.equals(sampledHealth)) {
            pollCount = 0;
            sampledHealth = health;
            reader.readMetrics(this::broadcastSample);
        }
        httpExecutor.schedule(this::pollHealth, HEALTH_POLL_INTERVAL_MS, MILLISECONDS);
    }

    void broadcastSample(Metrics metrics) {
        if (latenciesOutdated) {
            latenciesOutdated = false;
            latencies.reset();
        }
        Health health = healthSupplier.get();
        Map<String, Object> valuesByName = new LinkedHashMap<>();
        metrics.groupByName().forEach((name, series) -> valuesByName.put(name, getValuesByLabel(series)));
        streams.broadcastEvent(Json.formatValue(Map.of(
                "type", "sample",
                "version", VERSION,
                "name", health.name(),
                "pid", health.pid(),
                "role", EnumNames.format(health.role()),
                "ready", health.ready(),
                "monotonic_ms", NANOSECONDS.toMillis(System.nanoTime()),
                "metrics", valuesByName,
                "order_latency_counts", getOrderLatencyCounts(),
                "latencies", takeLatenciesByStage())));
    }

    /**
     * Percentiles cannot be merged over gateways or over time, so a page gets the counts by latency in microseconds.
     */
    private Map<String, Long> getOrderLatencyCounts() {
        Map<String, Long> countsByLatencyUs = new LinkedHashMap<>();
        Histogram histogram = latencies.getHistograms().get(Stage.ORDER);
        if (histogram != null) {
            for (HistogramIterationValue value : histogram.recordedValues()) {
                double latencyUs = Math.max(1, (double) NANOSECONDS.toMicros(value.getValueIteratedTo()));
                double bucket = Math.rint(Math.log(latencyUs) / Math.log(BUCKET_RATIO));
                String middleUs = Long.toString(Math.round(Math.pow(BUCKET_RATIO, bucket)));
                countsByLatencyUs.merge(middleUs, value.getCountAtValueIteratedTo(), Long::sum);
            }
        }
        return countsByLatencyUs;
    }

    private Map<String, Object> takeLatenciesByStage() {
        return LatencySummary.takeSummaries(latencies).stream()
                .collect(Collectors.toMap(
                        LatencySummary::stage,
                        summary -> Map.of("p50_us", summary.p50Us(), "p99_us", summary.p99Us())));
    }

    private static Map<String, Double> getValuesByLabel(List<Metric> series) {
        return series.stream().collect(Collectors.toMap(SampleStream::joinLabelValues, Metric::value));
    }

    private static String joinLabelValues(Metric metric) {
        return IntStream.range(0, metric.labels().size() / 2)
                .mapToObj(index -> metric.labels().get(2 * index + 1))
                .collect(Collectors.joining(","));
    }
}
