package com.wakefield.wex.server.monitor;

import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A node's counters and gauges at one time. */
public final class Metrics implements MetricSink {
    /** One series. {@code labels} alternate between names and values. */
    record Metric(String name, String help, boolean counter, double value, List<String> labels) {}

    private final List<Metric> metrics = new ArrayList<>();

    @Override
    public void addCounter(String name, String help, long value, String... labels) {
        metrics.add(new Metric(name, help, true, (double) value, List.of(labels)));
    }

    @Override
    public void addGauge(String name, String help, double value, String... labels) {
        metrics.add(new Metric(name, help, false, value, List.of(labels)));
    }

    Metrics copy() {
        Metrics copy = new Metrics();
        copy.metrics.addAll(metrics);
        return copy;
    }

    Map<String, List<Metric>> groupByName() {
        return metrics.stream().collect(Collectors.groupingBy(Metric::name, LinkedHashMap::new, Collectors.toList()));
    }
}
