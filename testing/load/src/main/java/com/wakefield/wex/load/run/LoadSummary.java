package com.wakefield.wex.load.run;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.wakefield.wex.load.SenderSettings;
import com.wakefield.wex.load.feed.FeedSummary;
import com.wakefield.wex.load.measurement.Counter;
import com.wakefield.wex.load.measurement.Latencies;
import com.wakefield.wex.load.measurement.Percentiles;
import com.wakefield.wex.load.synthetic.RateSchedule;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The content of summary.json. docs/load-testing.md defines each value. */
public record LoadSummary(
        long sent,
        long answered,
        long busy,
        long unanswered,
        long cancelsRefused,
        long fills,
        long withoutEffect,
        long peakBusyOrUnanswered,
        long achievedRate,
        long effectiveRate,
        Percentiles latencyUs,
        Percentiles cancelLatencyUs,
        @Nullable Long worstSecondP99Us,
        double maxAckGapMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FeedSummary feed,
        Percentiles sendLagUs,
        Generator generator) {
    /** The process that generated the load, and its settings. */
    public record Generator(long seed, int cores, String jdk, int threads, boolean spin, int writeIntervalUs) {
        static Generator of(long seed, SenderSettings settings) {
            return new Generator(
                    seed,
                    Runtime.getRuntime().availableProcessors(),
                    Runtime.version().toString(),
                    settings.threadCount(),
                    settings.spin(),
                    settings.writeIntervalUs());
        }

        @Override
        public String toString() {
            return "seed " + seed + ", cores " + cores + ", JDK " + jdk + ", threads " + threads + ", spin " + spin;
        }
    }

    static LoadSummary of(Measurements measurements) {
        double peakSeconds = measurements.peakDurationNs() / RateSchedule.NANOS_PER_SECOND;
        long infiniteCount = Latencies.countInfinite(measurements.latency());
        return new LoadSummary(
                measurements.getCount(Counter.SENT),
                measurements.getCount(Counter.ANSWERED),
                measurements.getCount(Counter.BUSY),
                measurements.getCount(Counter.UNANSWERED),
                measurements.getCount(Counter.CANCELS_REFUSED),
                measurements.getCount(Counter.FILLS),
                measurements.getCount(Counter.WITHOUT_EFFECT),
                infiniteCount,
                Math.round((measurements.latency().getTotalCount() - infiniteCount) / peakSeconds),
                Math.round(measurements.getCount(Counter.EFFECTIVE_AT_PEAK) / peakSeconds),
                Percentiles.of(measurements.latency()),
                Percentiles.of(measurements.cancelLatency()),
                Latencies.toFiniteOrNull(measurements.worstSecondP99Us()),
                Latencies.toMicros(measurements.maxAckGapNs()) / 1e3,
                measurements.feed(),
                Percentiles.of(measurements.sendLag()),
                measurements.generator());
    }

    /** Returns a few lines for a terminal. */
    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                """
                        requests     %,d sent, %,d busy, %,d unanswered, %,d cancels refused, %,d fills
                        peak rate    %,d/s acknowledged, %,d/s took effect
                        latency us   %s, worst second's p99 %s
                        cancels us   %s
                        send lag us  %s
                        longest gap  %.1f ms%s
                        generator    %s""",
                sent,
                busy,
                unanswered,
                cancelsRefused,
                fills,
                achievedRate,
                effectiveRate,
                latencyUs,
                Percentiles.formatValue(worstSecondP99Us),
                cancelLatencyUs,
                sendLagUs,
                maxAckGapMs,
                feed == null ? "" : "\nfeed         " + feed,
                generator);
    }
}
