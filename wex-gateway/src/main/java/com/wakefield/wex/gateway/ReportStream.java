package com.wakefield.wex.gateway;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import java.util.function.BiConsumer;

/** One member connection's position in the reports of one session in one partition. */
final class ReportStream {
    private static final long NOT_OPEN = Long.MAX_VALUE;

    private final MemberOutput output;
    private final int session;
    private final BiConsumer<ReportStream, SessionStatusDecoder> statusHandler;
    private long nextSequence = NOT_OPEN;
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

    void open(long firstSequence) {
        nextSequence = firstSequence;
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
        lastKnownSequence = Math.max(lastKnownSequence, reportSequence);
        return reportSequence < nextSequence;
    }

    void onStatus(SessionStatusDecoder status) {
        lastKnownSequence = Math.max(lastKnownSequence, status.lastReportSequence());
        needsNewerStatus = false;
        statusHandler.accept(this, status);
    }
}
