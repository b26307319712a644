package com.wakefield.wex.fix.state;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import org.jspecify.annotations.Nullable;

/**
 * A recovery can lose the account of a session that a drop copy has read. Only an order gateway then says which of its
 * reports are void, in a notice without a number.
 */
final class RemovedStreams {
    private RemovedStreams() {}

    static boolean isNotice(ReportDecoder report) {
        return report.reportSequence() == 0 && report.reportType() == ReportType.NOTICE;
    }

    /** Numbers {@code notice} past the void reports, equally for all drop copies, so {@code source} applies it once. */
    static ReportDecoder numberNotice(ReportDecoder notice, SessionState dropCopy, @Nullable SessionState source) {
        long lastSequence =
                Math.max(dropCopy.getLastSequence(notice), source == null ? 0 : source.getLastSequence(notice));
        ReportEncoder numbered = new ReportEncoder();
        Frame frame = new Frame().wrap(Frame.allocate(numbered), 0);
        numbered.reportType(ReportType.NOTICE)
                .reason(notice.reason())
                .session(notice.session())
                .partition(notice.partition())
                .previousOrderId(notice.previousOrderId())
                .reportSequence(Recoveries.getRangeEnd(lastSequence));
        return frame.decode(new ReportDecoder());
    }

    /** Makes the next login of {@code dropCopy} name no report that {@code notice} has voided. */
    static void resetPosition(ReportDecoder notice, SessionState dropCopy) {
        long lastSequence = Math.min(dropCopy.getLastSequence(notice), notice.previousOrderId());
        dropCopy.streamPositions.set(notice.session(), notice.partition(), lastSequence);
    }
}
