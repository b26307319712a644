package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.StreamDigest;
import com.wakefield.wex.checker.digest.StreamDigest.StreamId;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the order of the reports that one receiver got from one stream, and digests them. */
final class ReceivedStream {
    private final StreamId id;
    private final int receivingSession;
    private final Login login;
    private final Findings findings;

    /** One hasher for each gapless range, so that a gap is not also reported as a difference from the journal. */
    private final Deque<StreamHasher> ranges = new ArrayDeque<>(1);

    private Login latestLogin;
    private long lastEffectiveOrderId;
    private long lastRequestId;

    ReceivedStream(StreamId id, int receivingSession, Login login, Findings findings) {
        this.id = id;
        this.receivingSession = receivingSession;
        this.login = login;
        this.latestLogin = login;
        this.findings = findings;
    }

    void setLatestLogin(Login latestLogin) {
        this.latestLogin = latestLogin;
    }

    /** Returns whether {@code answer} may be for another client, which held the session before or between logins. */
    boolean predatesLatestLogin(ReportDecoder answer) {
        return latestLogin.followsRequestOf(answer);
    }

    /** Returns whether {@code answer} predates the latest login only if an auction deferred it. */
    boolean isPresumedDeferred(ReportDecoder answer) {
        return answer.reportSequence() > latestLogin.lastReportSequence()
                && latestLogin.mayAnswerDeferredCancel(answer);
    }

    /** Records the ID of the request that the next report answers, and returns false if it has decreased. */
    boolean tryAdvanceRequestId(long requestId) {
        boolean isInOrder = requestId >= lastRequestId;
        lastRequestId = requestId;
        return isInOrder;
    }

    /** Checks the position of {@code report}. Returns the hasher to add it to, or null if it is a repeat. */
    @Nullable
    StreamHasher checkReport(ReportDecoder report) {
        long sequence = report.reportSequence();
        StreamHasher hasher = ranges.peekLast();
        long expectedSequence = hasher == null ? login.nextReportSequence() : hasher.getReportSequence() + 1;
        // Over FIX, only the journal can tell whether a skipped report was an event.
        boolean hasGap = Recoveries.getOrdinal(sequence) > Recoveries.getOrdinal(expectedSequence) && !id.overFix();
        boolean followsRecovery =
                Recoveries.getRecoveryNumber(sequence) > Recoveries.getRecoveryNumber(expectedSequence);
        hasGap |= followsRecovery && !id.overFix() && report.reportType() != ReportType.NOTICE;
        if (hasGap || sequence < expectedSequence) {
            findings.addViolation(
                    Promise.REPORT_SEQUENCE,
                    "session " + receivingSession + " received report " + sequence + " of " + id + ", expected "
                            + expectedSequence);
        }
        if (sequence < expectedSequence) {
            return null;
        }
        if (hasher == null || hasGap || followsRecovery) {
            hasher = new StreamHasher(id, receivingSession, sequence - 1, List.of(login.lastReportSequence()));
            ranges.add(hasher);
        }
        hasher.skipReportsBefore(report);
        // A FIX drop copy has other clients' ClOrdIDs, which need not increase.
        boolean hasOrderIds = !id.overFix() || receivingSession == id.session();
        if (hasOrderIds && RequestTracker.isEffectOfOrderId(report.reportType())) {
            checkOrderId(report);
        }
        return hasher;
    }

    List<StreamDigest> buildDigests(boolean omitsAttributes) {
        return ranges.stream()
                .map(hasher -> hasher.buildDigest(omitsAttributes))
                .toList();
    }

    /** Order IDs take effect in increasing order, which rules out a second effect without a set of all IDs. */
    private void checkOrderId(ReportDecoder report) {
        long usedOrderId = login.followsRequestOf(report)
                ? lastEffectiveOrderId
                : Math.max(lastEffectiveOrderId, login.highestOrderId());
        if (report.orderId() <= usedOrderId) {
            findings.addViolation(
                    Promise.SINGLE_EFFECT,
                    "order ID " + report.orderId() + " took effect in report " + report.reportSequence() + " of " + id
                            + ", after ID " + usedOrderId + " was used");
        }
        lastEffectiveOrderId = Math.max(lastEffectiveOrderId, report.orderId());
    }

    /** The state of the stream at one login of the receiver. */
    record Login(long nextReportSequence, long lastReportSequence, long highestOrderId) {
        static final Login START_OF_DAY = new Login(1, 0, 0);

        boolean followsRequestOf(ReportDecoder answer) {
            return answer.reportSequence() <= lastReportSequence
                    || (answer.reportType() == ReportType.MASS_CANCELED && answer.orderId() <= highestOrderId)
                    || mayAnswerDeferredCancel(answer);
        }

        /** An auction defers cancels, so the answer to one that preceded the login can follow it. */
        private boolean mayAnswerDeferredCancel(ReportDecoder answer) {
            ReportType type = answer.reportType();
            return (type == ReportType.CANCELED || type == ReportType.NOT_OPEN)
                    && answer.firstOrderId() <= highestOrderId;
        }
    }
}
