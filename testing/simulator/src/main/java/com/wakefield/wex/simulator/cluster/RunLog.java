package com.wakefield.wex.simulator.cluster;

import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.helpers.MessageFormatter;

/**
 * Counts the events of one run by message pattern, and optionally traces them in simulated time. Nodes log each rare
 * path that they take, so the counts measure coverage without instrumenting production code.
 */
public final class RunLog {
    private record Capture(RunLog log, Simulation simulation) {}

    private static final ThreadLocal<Capture> CAPTURE = new ThreadLocal<>();

    private final Map<String, Long> eventCounts = new HashMap<>();
    private final @Nullable Consumer<String> traceOutput;

    /** Creates a log that passes one line per event to {@code traceOutput}, unless that is null. */
    public RunLog(@Nullable Consumer<String> traceOutput) {
        this.traceOutput = traceOutput;
    }

    /** Counts an event, and traces it with its SLF4J {@code pattern} filled in. */
    public static void record(String source, String pattern, Object @Nullable ... arguments) {
        count(pattern);
        trace(source, MessageFormatter.basicArrayFormat(pattern, arguments));
    }

    public static void count(String event) {
        Capture capture = CAPTURE.get();
        if (capture != null) {
            capture.log().eventCounts.merge(event, 1L, Long::sum);
        }
    }

    public static void trace(String source, Object message) {
        Capture capture = CAPTURE.get();
        Consumer<String> output = capture == null ? null : capture.log().traceOutput;
        if (capture != null && output != null) {
            double timeMs = capture.simulation().getNowNs() / 1e6;
            output.accept(String.format(Locale.ROOT, "%10.3f %-14s %s", timeMs, source, message));
        }
    }

    /** Returns the host of the process that the calling thread is simulating. */
    public static String getCurrentHostName() {
        Capture capture = CAPTURE.get();
        SimulatedProcess process = capture == null ? null : capture.simulation().getCurrentProcess();
        return process == null ? "simulator" : process.getHost().getName();
    }

    public Map<String, Long> getEventCounts() {
        return eventCounts;
    }

    /** Directs the events of the calling thread to this log while {@code run} executes. */
    public void capture(Simulation simulation, Runnable run) {
        CAPTURE.set(new Capture(this, simulation));
        try {
            run.run();
        } finally {
            CAPTURE.remove();
        }
    }
}
