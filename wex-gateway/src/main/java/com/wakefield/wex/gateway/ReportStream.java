package com.wakefield.wex.gateway;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/** One member connection's position in the reports of one session in one partition. */
final class ReportStream {
    private static final long NOT_OPEN = Long.MAX_VALUE;

    private final MemberOutput output;
    private final int session;
    private final BiConsumer<ReportStream, SessionStatusDecoder> statusHandler;
    private final ReportDecoder reportDecoder = new ReportDecoder();
    private long nextSequence = NOT_OPEN;
    private LongConsumer announcer = firstSequence -> {};
    private long lastKnownSequence;
    private boolean needsNewerStatus;

    ReportStream(MemberOutput output, int session, BiConsumer<ReportStream, SessionStatusDecoder> statusHandler) {
        this.output = output;
        this.session = session;
        this.statusHandler = statusHandler;
    }

    int getSession() {
        return session;
    }

    boolean isOpen() {
        return nextSequence != NOT_OPEN;
    }

    /** Opens the stream. {@code announcer} tells the member where it starts, now and at each recovery notice. */
    void open(long firstSequence, LongConsumer announcer) {
        this.announcer = announcer;
        nextSequence = firstSequence;
        announcer.accept(firstSequence);
    }

    void disconnectMember(String cause) {
        output.disconnect(cause);
    }

    /** Makes the router ask for another status, because the last came from a replica that was too far behind. */
    void requestNewerStatus() {
        needsNewerStatus = true;
    }

    boolean needsReplay() {
        return needsNewerStatus || (nextSequence <= lastKnownSequence && output.hasCapacity());
    }

    /** Returns the next report for the member, which grows while the stream makes progress. */
    long getNextSequence() {
        return nextSequence;
    }

    /** Returns the first report to replay, or a number beyond the end if none can be delivered now. */
    long getReplaySequence() {
        return output.hasCapacity() ? nextSequence : NOT_OPEN;
    }

    /** Delivers a report if it is the next one. Returns false if the stream will need this report again. */
    boolean offer(Frame report, long reportSequence) {
        if (reportSequence == nextSequence && output.hasCapacity()) {
            output.send(report);
            nextSequence++;
            return true;
        }
        if (reportSequence > nextSequence && skipsNextSequence(report.decode(reportDecoder))) {
            open(reportSequence, announcer);
            return offer(report, reportSequence);
        }
        lastKnownSequence = Math.max(lastKnownSequence, reportSequence);
        return reportSequence < nextSequence;
    }

    void onStatus(SessionStatusDecoder status) {
        lastKnownSequence = Math.max(lastKnownSequence, status.lastReportSequence());
        needsNewerStatus = false;
        statusHandler.accept(this, status);
    }

    /** A recovery notice names the last report that has survived. No report has a number between the two. */
    private boolean skipsNextSequence(ReportDecoder report) {
        return report.reportType() == ReportType.NOTICE
                && report.reason() == Reason.PARTITION_RECOVERED
                && report.previousOrderId() < nextSequence;
    }
}
