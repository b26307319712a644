package com.wakefield.wex.load.measurement;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.Arrays;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.WriterReaderPhaser;

/** Times and counts the requests of one thread. Another thread may read the interval histograms. */
@SuppressWarnings("EnumOrdinal")
public // The ordinals index private arrays.
final class RequestMeter {
    private static final long PHASE_POLL_INTERVAL_NS = 100_000;

    private final TimeRange peak;
    private final AckGapTracker[] gapTrackers;
    private final long[] counts = new long[Counter.values().length];
    private final WriterReaderPhaser phaser = new WriterReaderPhaser();
    private volatile Histogram[] activeHistograms = createHistograms();
    private Histogram[] intervalHistograms = createHistograms();
    private long startNs;
    private long lastReportNs;
    private long reportCutoffNs = Long.MAX_VALUE;
    private long lastPeakSendNs;

    /** A request is in {@link #SEND_LAG}, and its latency is in exactly one of the others. */
    public enum Series {
        SEND_LAG,
        OFF_PEAK,
        PEAK_ORDERS,
        PEAK_CANCELS
    }

    public RequestMeter(TimeRange peak, List<AckGapTracker> gapTrackers) {
        this.peak = peak;
        this.gapTrackers = gapTrackers.toArray(AckGapTracker[]::new);
    }

    /** Must enclose the calls that record. Once per loop iteration, it saves two atomic operations per value. */
    public long enterCriticalSection() {
        return phaser.writerCriticalSectionEnter();
    }

    public void exitCriticalSection(long valueAtEnter) {
        phaser.writerCriticalSectionExit(valueAtEnter);
    }

    /** Returns the monotonic time to which intended send times are relative. */
    public long getStartNs() {
        return startNs;
    }

    public void setStartNs(long startNs) {
        this.startNs = startNs;
    }

    /** Returns the arrival time of the last report whose timestamp is not after the cutoff. */
    public long getLastReportNs() {
        return lastReportNs;
    }

    public void setReportCutoffNs(long wallClockNs) {
        reportCutoffNs = wallClockNs;
    }

    /** Returns the time from the start of the peak until its last request was sent. */
    public long getPeakSendDurationNs() {
        return lastPeakSendNs - startNs - peak.startNs();
    }

    public long getCount(Counter counter) {
        return counts[counter.ordinal()];
    }

    public long getPendingCount() {
        return getCount(Counter.SENT) - getCount(Counter.ANSWERED) - getCount(Counter.UNANSWERED);
    }

    /** Makes the values since the previous call available from {@link #getIntervalHistogram}. */
    public void endInterval() {
        phaser.readerLock();
        try {
            Histogram[] emptyHistograms = intervalHistograms;
            Arrays.stream(emptyHistograms).forEach(Histogram::reset);
            intervalHistograms = activeHistograms;
            activeHistograms = emptyHistograms;
            phaser.flipPhase(PHASE_POLL_INTERVAL_NS);
        } finally {
            phaser.readerUnlock();
        }
    }

    public Histogram getIntervalHistogram(Series series) {
        return intervalHistograms[series.ordinal()];
    }

    public void onSend(boolean measured, long intendedTimeNs, int partition, long nowNs) {
        incrementCount(Counter.SENT);
        recordValue(Series.SEND_LAG, Latencies.toMicros(nowNs - startNs - intendedTimeNs));
        if (measured && peak.contains(intendedTimeNs)) {
            lastPeakSendNs = nowNs;
        }
        if (partition >= 0) {
            gapTrackers[partition].onSend(AckGapTracker.roundTime(nowNs));
        }
    }

    public void onReport(ReportDecoder report, boolean isDropCopy, long nowNs) {
        if (report.timestampNs() <= reportCutoffNs) {
            lastReportNs = nowNs;
        }
        if (report.reportType() == ReportType.FILLED && !isDropCopy) {
            incrementCount(Counter.FILLS);
        }
    }

    public void onAnswer(boolean measured, PendingRequests request, ReportDecoder answer, long nowNs) {
        incrementCount(Counter.ANSWERED);
        Series series = selectSeries(measured, request);
        ReportType type = answer.reportType();
        if (type == ReportType.BUSY || type == ReportType.UNAVAILABLE) {
            incrementCount(Counter.BUSY);
            if (request.isCancel()) {
                incrementCount(Counter.CANCELS_REFUSED);
            }
            recordRefusal(series, request, nowNs);
            return;
        }
        recordValue(series, Latencies.toMicros(nowNs - startNs - request.getIntendedTimeNs()));
        if (type == ReportType.REJECTED || type == ReportType.DUPLICATE || type == ReportType.NOT_OPEN) {
            incrementCount(Counter.WITHOUT_EFFECT);
        } else if (series != Series.OFF_PEAK) {
            incrementCount(Counter.EFFECTIVE_AT_PEAK);
        }
        if (answer.reportSequence() != 0) {
            gapTrackers[answer.partition()].onAck(AckGapTracker.roundTime(nowNs));
        }
    }

    public void onTimeout(boolean measured, PendingRequests request, long nowNs) {
        incrementCount(Counter.UNANSWERED);
        recordRefusal(selectSeries(measured, request), request, nowNs);
    }

    private void recordRefusal(Series series, PendingRequests request, long nowNs) {
        recordValue(series, Latencies.INFINITE_US);
        if (request.getPartition() >= 0) {
            gapTrackers[request.getPartition()].onRefusal(AckGapTracker.roundTime(nowNs));
        }
    }

    private Series selectSeries(boolean measured, PendingRequests request) {
        if (!measured || !peak.contains(request.getIntendedTimeNs())) {
            return Series.OFF_PEAK;
        }
        return request.isCancel() ? Series.PEAK_CANCELS : Series.PEAK_ORDERS;
    }

    private void recordValue(Series series, long valueUs) {
        activeHistograms[series.ordinal()].recordValue(valueUs);
    }

    private static Histogram[] createHistograms() {
        return Arrays.stream(Series.values())
                .map(series -> Latencies.createHistogram())
                .toArray(Histogram[]::new);
    }

    private void incrementCount(Counter counter) {
        counts[counter.ordinal()]++;
    }
}
