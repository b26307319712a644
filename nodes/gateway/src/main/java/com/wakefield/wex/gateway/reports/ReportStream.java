package com.wakefield.wex.gateway.reports;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ClockStepDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.codec.StreamSegmentDecoder;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.protocol.history.StreamHistory.Segment;
import com.wakefield.wex.transport.Connection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One member connection's position in the reports of one session in one partition. */
public final class ReportStream {
    private static final long NOT_OPEN = Long.MAX_VALUE;

    private final MemberOutput output;
    private final int session;
    private final BiConsumer<ReportStream, SessionStatusDecoder> statusHandler;
    private final ReportDecoder reportDecoder = new ReportDecoder();
    private long nextSequence = NOT_OPEN;
    private LongConsumer announcer = firstSequence -> {};
    private long lastKnownSequence;
    private boolean needsNewerStatus;
    private ReportMerger.@Nullable Input mergerInput;

    private StreamHistory history = StreamHistory.START;
    private Consumer<StreamHistory> historyAnnouncer = unused -> {};

    public ReportStream(
            MemberOutput output, int session, BiConsumer<ReportStream, SessionStatusDecoder> statusHandler) {
        this.output = output;
        this.session = session;
        this.statusHandler = statusHandler;
    }

    /** Makes the reports pass through {@code input}. Call this before the stream is routed. */
    public void setMergerInput(ReportMerger.Input input) {
        mergerInput = input;
    }

    public boolean isMerged() {
        return mergerInput != null;
    }

    public int getHeldCount() {
        return mergerInput == null ? 0 : mergerInput.getHeldCount();
    }

    public int getSession() {
        return session;
    }

    public boolean isOpen() {
        return nextSequence != NOT_OPEN;
    }

    /**
     * Opens the stream. {@code announcer} tells the member where it starts, now and at each recovery notice.
     * {@code historyAnnouncer} tells it the history, now and before the first report of each segment.
     */
    public void open(long firstSequence, LongConsumer announcer, Consumer<StreamHistory> historyAnnouncer) {
        this.historyAnnouncer = historyAnnouncer;
        this.announcer = announcer;
        nextSequence = firstSequence;
        announcer.accept(firstSequence);
        historyAnnouncer.accept(history);
        if (mergerInput != null) {
            mergerInput.open(firstSequence);
        }
    }

    public StreamHistory getHistory() {
        return history;
    }

    public void onSegment(StreamSegmentDecoder segment) {
        if (segment.segmentIndex() == history.size()) {
            history = history.add(new Segment(segment.historyId(), segment.epoch(), segment.previousSequence()));
            historyAnnouncer.accept(history);
        }
    }

    public void disconnectMember(String cause) {
        output.disconnect(cause);
    }

    /** Makes the router ask for another status, because the last came from a replica that was too far behind. */
    public void requestNewerStatus() {
        needsNewerStatus = true;
    }

    public boolean needsReplay() {
        return needsNewerStatus || (nextSequence <= lastKnownSequence && canReplay());
    }

    /** Returns the next report for the member, which grows while the stream makes progress. */
    public long getNextSequence() {
        return nextSequence;
    }

    /** Returns the first report to replay, or a number beyond the end if none can be delivered now. */
    public long getReplaySequence() {
        return canReplay() ? nextSequence : NOT_OPEN;
    }

    /** Returns how many reports the stream can take at once, or 0 for any number. */
    public int getMaxReplayCount() {
        return mergerInput == null ? 0 : mergerInput.getMaxBatchSize();
    }

    /** Delivers a report if it is the next one. Returns false if the stream will need this report again. */
    public boolean offer(Frame report, long reportSequence) {
        if (reportSequence == nextSequence && hasCapacity()) {
            send(report, null);
            nextSequence++;
            return true;
        } else if (reportSequence > nextSequence && skipsNextSequence(report.decode(reportDecoder))) {
            send(report, () -> announcer.accept(reportSequence));
            nextSequence = reportSequence + 1;
            return true;
        }
        lastKnownSequence = Math.max(lastKnownSequence, reportSequence);
        return reportSequence < nextSequence;
    }

    public void onStatus(SessionStatusDecoder status) {
        lastKnownSequence = Math.max(lastKnownSequence, status.lastReportSequence());
        // A status for another stream of the session can precede the segments that this one has asked for.
        needsNewerStatus = !isOpen() && status.segmentCount() > history.size();
        if (!needsNewerStatus) {
            statusHandler.accept(this, status);
        }
    }

    /** See {@link ReportMerger.Input#onLinkProgress}. */
    public void onLinkProgress(Connection link, long lastSequence, boolean isStatus) {
        if (mergerInput != null) {
            mergerInput.onLinkProgress(link, lastSequence, isStatus);
        }
    }

    public void onClockStep(ClockStepDecoder step) {
        if (mergerInput != null) {
            mergerInput.onClockStep(step);
        }
    }

    public void onReportsSkipped(Connection link) {
        if (mergerInput != null) {
            mergerInput.onReportsSkipped(link);
        }
    }

    private boolean canReplay() {
        return output.hasCapacity() && (mergerInput == null || !mergerInput.isFull());
    }

    private boolean hasCapacity() {
        return output.hasCapacity() && (mergerInput == null || mergerInput.hasCapacity());
    }

    private void send(Frame report, @Nullable Runnable announcement) {
        if (mergerInput != null) {
            mergerInput.addReport(report, announcement);
            return;
        }
        if (announcement != null) {
            announcement.run();
        }
        output.send(report);
    }

    /** A recovery notice names the last report that has survived. No report has a number between the two. */
    private boolean skipsNextSequence(ReportDecoder report) {
        return report.reportType() == ReportType.NOTICE
                && report.reason() == Reason.PARTITION_RECOVERED
                && report.previousOrderId() < nextSequence;
    }
}
