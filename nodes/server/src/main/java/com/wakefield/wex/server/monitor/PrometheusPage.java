package com.wakefield.wex.server.monitor;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.server.monitor.Metrics.Metric;
import com.wakefield.wex.transport.metrics.StageLatencies;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** A node's metrics in Prometheus' text format. */
final class PrometheusPage {
    private static final String NAME_PREFIX = "wex_";
    private static final double MICROS_PER_SECOND = 1e6;
    private static final double NANOS_PER_SECOND = 1e9;
    private static final long[] BUCKET_BOUNDS_US = {
        10, 25, 50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
        2_500_000
    };
    /** Neighbors differ by about a quarter, which bounds the error of a percentile that Prometheus interpolates. */
    private static final long[] ORDER_BUCKET_BOUNDS_US = LongStream.of(1, 10, 100, 1_000, 10_000)
            .flatMap(scale ->
                    LongStream.of(25, 32, 40, 50, 64, 80, 100, 125, 160, 200).map(bound -> bound * scale))
            .toArray();

    private static final PrometheusTextFormatWriter WRITER = PrometheusTextFormatWriter.create();
    static final String CONTENT_TYPE = WRITER.getContentType();
    private static final PrometheusRegistry JVM_REGISTRY = new PrometheusRegistry();

    static {
        // The library's thread metrics are left out, because reading them stops all threads.
        ProcessMetrics.builder().register(JVM_REGISTRY);
        JvmGarbageCollectorMetrics.builder().register(JVM_REGISTRY);
    }

    private final Labels nodeLabels;

    PrometheusPage(List<String> nodeLabels) {
        this.nodeLabels = createLabels(nodeLabels);
    }

    byte[] formatPage(Metrics metrics, StageLatencies latencies) {
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
        JVM_REGISTRY.scrape().forEach(snapshots::metricSnapshot);
        for (List<Metric> series : metrics.groupByName().values()) {
            snapshots.metricSnapshot(series.get(0).counter() ? createCounter(series) : createGauge(series));
        }
        snapshots.metricSnapshot(createHistogram(latencies));
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try {
            WRITER.write(body, snapshots.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return body.toByteArray();
    }

    private CounterSnapshot createCounter(List<Metric> series) {
        CounterSnapshot.Builder counter = CounterSnapshot.builder()
                .name(NAME_PREFIX + series.get(0).name())
                .help(series.get(0).help());
        for (Metric metric : series) {
            counter.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(mergeLabels(metric))
                    .value(metric.value())
                    .build());
        }
        return counter.build();
    }

    private GaugeSnapshot createGauge(List<Metric> series) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name(NAME_PREFIX + series.get(0).name())
                .help(series.get(0).help());
        for (Metric metric : series) {
            gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(mergeLabels(metric))
                    .value(metric.value())
                    .build());
        }
        return gauge.build();
    }

    private HistogramSnapshot createHistogram(StageLatencies latencies) {
        HistogramSnapshot.Builder snapshot = HistogramSnapshot.builder()
                .name(NAME_PREFIX + "stage_latency_seconds")
                .help("The time spent in each stage of the order path and the feed.");
        latencies
                .getHistograms()
                .forEach((stage, histogram) -> snapshot.dataPoint(HistogramDataPointSnapshot.builder()
                        .labels(nodeLabels.add("stage", EnumNames.format(stage)))
                        .classicHistogramBuckets(createBuckets(
                                histogram, stage == Stage.ORDER ? ORDER_BUCKET_BOUNDS_US : BUCKET_BOUNDS_US))
                        .sum(Math.rint(histogram.getMean() * histogram.getTotalCount()) / NANOS_PER_SECOND)
                        .build()));
        return snapshot.build();
    }

    private static ClassicHistogramBuckets createBuckets(Histogram histogram, long[] boundsUs) {
        ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
        long previousCount = 0;
        for (long boundUs : boundsUs) {
            long count = histogram.getCountBetweenValues(0, MICROSECONDS.toNanos(boundUs));
            buckets.bucket(boundUs / MICROS_PER_SECOND, count - previousCount);
            previousCount = count;
        }
        return buckets.bucket(Double.POSITIVE_INFINITY, histogram.getTotalCount() - previousCount)
                .build();
    }

    private Labels mergeLabels(Metric metric) {
        return nodeLabels.merge(createLabels(metric.labels()));
    }

    private static Labels createLabels(List<String> namesAndValues) {
        return Labels.of(namesAndValues.toArray(String[]::new));
    }
}
