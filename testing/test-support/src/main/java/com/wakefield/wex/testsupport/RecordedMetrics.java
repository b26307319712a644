package com.wakefield.wex.testsupport;

import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.node.Node;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads a node's metrics for a test. */
public final class RecordedMetrics implements MetricSink {
    private final Map<String, Double> valuesBySeries = new TreeMap<>();

    private RecordedMetrics() {}

    /** Returns the values by name and labels, joined with spaces as in "inputs partition 0". */
    public static Map<String, Double> collectFrom(Node node) {
        return recordMetrics(node::collectMetrics);
    }

    /** Like {@link #collectFrom}, for a part of a node. */
    public static Map<String, Double> recordMetrics(Consumer<MetricSink> collector) {
        RecordedMetrics metrics = new RecordedMetrics();
        collector.accept(metrics);
        return metrics.valuesBySeries;
    }

    @Override
    public void addCounter(String name, String help, long value, String... labels) {
        addGauge(name, help, value, labels);
    }

    @Override
    public void addGauge(String name, String help, double value, String... labels) {
        valuesBySeries.put((name + " " + String.join(" ", labels)).strip(), value);
    }
}
