package com.wakefield.wex.load.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.load.feed.FeedSummary;
import com.wakefield.wex.load.measurement.Counter;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The results of a run in a form that can be merged with those of other shards: the content of measurements.json. */
record Measurements(
        int version,
        LoadSummary.Generator generator,
        Map<Counter, Long> counts,
        Histogram latency,
        Histogram cancelLatency,
        Histogram sendLag,
        long peakDurationNs,
        long worstSecondP99Us,
        long maxAckGapNs,
        @Nullable FeedSummary feed) {
    static final int VERSION = 1;

    private static final String FILE_NAME = "measurements.json";

    Measurements {
        if (version != VERSION) {
            throw new IllegalArgumentException("the format version is " + version + ", expected " + VERSION);
        }
    }

    static Measurements read(Path outputDirectory) {
        return JsonFiles.read(outputDirectory.resolve(FILE_NAME), Measurements.class);
    }

    /** Writes measurements.json, and the latency by percentile in the format that HdrHistogram's plotters read. */
    void write(Path outputDirectory) {
        JsonFiles.write(outputDirectory.resolve(FILE_NAME), this);
        ByteArrayOutputStream percentiles = new ByteArrayOutputStream();
        latency.outputPercentileDistribution(new PrintStream(percentiles, true, UTF_8), 1.0);
        TextFiles.write(outputDirectory.resolve("latency.hgrm"), percentiles.toString(UTF_8));
    }

    long getCount(Counter counter) {
        return counts.getOrDefault(counter, 0L);
    }

    /** Combines two shards that ran at the same time. The worst second and the gap are those of the worse shard. */
    Measurements merge(Measurements other) {
        Map<Counter, Long> totalCounts = new EnumMap<>(counts);
        other.counts.forEach((counter, count) -> totalCounts.merge(counter, count, Long::sum));
        return new Measurements(
                VERSION,
                generator,
                totalCounts,
                addHistograms(latency, other.latency),
                addHistograms(cancelLatency, other.cancelLatency),
                addHistograms(sendLag, other.sendLag),
                Math.max(peakDurationNs, other.peakDurationNs),
                Math.max(worstSecondP99Us, other.worstSecondP99Us),
                Math.max(maxAckGapNs, other.maxAckGapNs),
                Stream.of(feed, other.feed)
                        .filter(Objects::nonNull)
                        .reduce(FeedSummary::merge)
                        .orElse(null));
    }

    private static Histogram addHistograms(Histogram first, Histogram second) {
        Histogram sum = first.copy();
        sum.add(second);
        return sum;
    }
}
