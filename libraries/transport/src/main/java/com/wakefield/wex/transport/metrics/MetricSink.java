package com.wakefield.wex.transport.metrics;

/**
 * Receives a node's current figures. A node counts in plain fields and passes them on only when it is asked, so
 * monitoring adds no shared memory and no timer to its event loop.
 *
 * <p>A name follows Prometheus' conventions (snake case, base units), without the prefix {@code wex_} and without a
 * counter's suffix {@code _total}. {@code labels} alternate between a label's name and its value.
 */
public interface MetricSink {
    /** Adds a value that only grows while the process runs. */
    void addCounter(String name, String help, long value, String... labels);

    void addGauge(String name, String help, double value, String... labels);

    default void addGauge(String name, String help, long value, String... labels) {
        addGauge(name, help, (double) value, labels);
    }
}
