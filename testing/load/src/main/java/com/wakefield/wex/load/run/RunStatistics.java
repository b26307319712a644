package com.wakefield.wex.load.run;

import com.wakefield.wex.load.feed.FeedSummary;
import com.wakefield.wex.load.measurement.AckGapTracker;
import com.wakefield.wex.load.measurement.Counter;
import com.wakefield.wex.load.measurement.Latencies;
import com.wakefield.wex.load.measurement.Percentiles;
import com.wakefield.wex.load.measurement.RequestMeter;
import com.wakefield.wex.load.measurement.RequestMeter.Series;
import com.wakefield.wex.load.measurement.TimeRange;
import com.wakefield.wex.load.synthetic.RateSchedule;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Collects the measurements of all sending threads, once a second, on a thread that sends nothing. */
final class RunStatistics {
    private static final long SECOND_NS = 1_000_000_000;

    private final TimeRange peak;
    private final List<AckGapTracker> gapTrackers;
    private final List<RequestMeter> meters = new ArrayList<>();
    private final Histogram latency = Latencies.createHistogram();
    private final Histogram cancelLatency = Latencies.createHistogram();
    private final Histogram sendLag = Latencies.createHistogram();
    private final Histogram interval = Latencies.createHistogram();

    /** The peak's latencies in the latest second. The peak's last second also takes all later answers. */
    private final Histogram peakSecond = Latencies.createHistogram();

    private long worstSecondP99Us;
    private long previousSampleNs;

    RunStatistics(TimeRange peak, int partitionCount) {
        this.peak = peak;
        this.gapTrackers =
                Stream.generate(AckGapTracker::new).limit(partitionCount).toList();
    }

    RequestMeter createMeter() {
        RequestMeter meter = new RequestMeter(peak, gapTrackers);
        meters.add(meter);
        return meter;
    }

    /** Returns the time, relative to the start of the run, of the next sample. Seconds are aligned with the peak. */
    long getNextSampleNs() {
        return previousSampleNs + SECOND_NS - Math.floorMod(previousSampleNs - peak.startNs(), SECOND_NS);
    }

    /** Collects the measurements since the previous sample, and returns them as a line of progress. */
    String takeSample(long elapsedNs) {
        meters.forEach(RequestMeter::endInterval);
        interval.reset();
        addSeries(Series.SEND_LAG);
        sendLag.add(interval);
        long sentCount = interval.getTotalCount();
        long lagP99Us = interval.getValueAtPercentile(99);

        interval.reset();
        addSeries(Series.PEAK_CANCELS);
        cancelLatency.add(interval);
        addSeries(Series.PEAK_ORDERS);
        latency.add(interval);
        if (sentCount > 0 && previousSampleNs + SECOND_NS / 2 < peak.endNs()) {
            closePeakSecond();
        }
        peakSecond.add(interval);
        previousSampleNs = elapsedNs;

        addSeries(Series.OFF_PEAK);
        return String.format(
                Locale.ROOT,
                "%5.1f s  sent %,9d  busy %,7d  latency us: %s  send lag p99 %d us",
                elapsedNs / RateSchedule.NANOS_PER_SECOND,
                sentCount,
                Latencies.countInfinite(interval),
                Percentiles.of(interval),
                lagP99Us);
    }

    /** Returns the totals. The sending threads must have ended. */
    Measurements finish(long elapsedNs, LoadSummary.Generator generator, @Nullable FeedSummary feed) {
        takeSample(elapsedNs);
        closePeakSecond();
        Map<Counter, Long> counts = new EnumMap<>(Counter.class);
        for (Counter counter : Counter.values()) {
            counts.put(
                    counter,
                    meters.stream().mapToLong(meter -> meter.getCount(counter)).sum());
        }
        // A generator that falls behind stretches the peak, which lowers the achieved rate.
        long plannedNs = peak.equals(TimeRange.WHOLE_RUN) ? 1 : peak.endNs() - peak.startNs();
        long peakDurationNs =
                meters.stream().mapToLong(RequestMeter::getPeakSendDurationNs).reduce(plannedNs, Math::max);
        long maxAckGapNs =
                gapTrackers.stream().mapToLong(AckGapTracker::getMaxGapNs).reduce(0, Math::max);
        return new Measurements(
                Measurements.VERSION,
                generator,
                counts,
                latency,
                cancelLatency,
                sendLag,
                peakDurationNs,
                worstSecondP99Us,
                maxAckGapNs,
                feed);
    }

    private void addSeries(Series series) {
        meters.forEach(meter -> interval.add(meter.getIntervalHistogram(series)));
    }

    private void closePeakSecond() {
        worstSecondP99Us = Math.max(worstSecondP99Us, peakSecond.getValueAtPercentile(99));
        peakSecond.reset();
    }
}
