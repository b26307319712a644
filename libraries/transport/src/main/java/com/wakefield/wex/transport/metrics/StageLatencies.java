package com.wakefield.wex.transport.metrics;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Histograms of the time that one event loop's work spends in each stage of the order path. */
public final class StageLatencies {
    private static final long MAX_DURATION_NS = SECONDS.toNanos(10);
    private static final long RESOLUTION_NS = 16;
    private static final int SIGNIFICANT_DIGITS = 2;

    /** The stages, in the order in which an order passes them. */
    public enum Stage {
        /** Gateway: from a request's arrival until its answer, unless that is busy. It spans the next six stages. */
        ORDER,
        /** Gateway or FIX gateway: the wait of an input that could not be forwarded at once. */
        QUEUE,
        /** Gateway: from forwarding an input until a replica has acknowledged it. Sampled. */
        PARTITION,
        /** Primary: from writing an entry until it is saved. Sampled. */
        REPLICATION,
        /** Replica: from appending an entry until this journal has synced it. Sampled. */
        SYNC,
        /** Replica: applying one entry. */
        MATCH,
        /** Replica: from one input's answer to the next within an entry. Sampled. */
        MATCH_INPUT,
        /** Publisher or relay: from the primary's timestamp of an event until it arrives here. Relays sample it. */
        FEED,
        /** Any node: writing one iteration's output to the sockets. */
        REPLY,
        /** Any node: a whole iteration of the event loop that had work. */
        ITERATION
    }

    private Map<Stage, Histogram> histograms = new EnumMap<>(Stage.class);

    public void record(Stage stage, long durationNs) {
        record(stage, durationNs, 1);
    }

    /** Records a sample that stands for {@code count} values. */
    public void record(Stage stage, long durationNs, int count) {
        getHistogram(stage).recordValueWithCount(Math.max(0, Math.min(durationNs, MAX_DURATION_NS)), count);
    }

    /** Returns the nanosecond histograms of the stages that have ever had a value. */
    public Map<Stage, Histogram> getHistograms() {
        return Collections.unmodifiableMap(histograms);
    }

    /** Exchanges all histograms with {@code other}, which moves them to another thread without a copy. */
    public void swapWith(StageLatencies other) {
        Map<Stage, Histogram> ownHistograms = histograms;
        histograms = other.histograms;
        other.histograms = ownHistograms;
    }

    public void addAll(StageLatencies other) {
        other.histograms.forEach((stage, histogram) -> getHistogram(stage).add(histogram));
    }

    public void reset() {
        histograms.values().forEach(Histogram::reset);
    }

    private Histogram getHistogram(Stage stage) {
        return histograms.computeIfAbsent(
                stage, key -> new Histogram(RESOLUTION_NS, MAX_DURATION_NS, SIGNIFICANT_DIGITS));
    }
}
