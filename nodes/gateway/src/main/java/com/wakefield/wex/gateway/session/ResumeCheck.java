package com.wakefield.wex.gateway.session;

import com.wakefield.wex.gateway.forwarding.LoginId;
import com.wakefield.wex.gateway.forwarding.PartitionClient;
import com.wakefield.wex.gateway.reports.ReportStream;
import com.wakefield.wex.gateway.session.ResumePoint.Outcome;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;

/**
 * Finds out, before a login is journaled, whether it may resume in one partition from the report that it names. A
 * replica that lacks the report may only be behind. That is ruled out once it has applied a <i>barrier</i>: an input
 * without effect that was forwarded after the login arrived.
 */
final class ResumeCheck {
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final PartitionClient partition;
    private final ReportStream stream;
    private final ResumePositions positions;
    private final long loginToken;
    private final int openingLoginNumber;
    private boolean valid;
    private boolean needsBarrier;
    private long barrierSequence = UNKNOWN;
    private long barrierPosition = UNKNOWN;

    ResumeCheck(PartitionClient partition, ReportStream stream, ResumePositions positions, long loginToken) {
        this.positions = positions;
        this.loginToken = loginToken;
        this.partition = partition;
        this.stream = stream;
        long reportSequence = positions.getLastSequence(stream.getSession(), partition.getIndex(), 0);
        this.openingLoginNumber = positions.getOpeningLoginNumber(partition.getIndex());
        this.valid = reportSequence == 0 && openingLoginNumber == 0;
    }

    /** Returns whether the replicas that have answered lack the report. */
    boolean isReportMissing() {
        return needsBarrier;
    }

    boolean isValid() {
        return valid;
    }

    /** Returns the {@link LoginFlags} that follow from the position, for a login with {@code replayStart}. */
    int computeLoginFlags(ReplayStart replayStart) {
        boolean skipsReports = replayStart == ReplayStart.LOGIN
                && positions.getLastSequence(stream.getSession(), partition.getIndex(), -1) < 0;
        return (skipsReports ? LoginFlags.SKIP_REPORTS : LoginFlags.NONE)
                | (valid ? LoginFlags.NONE : LoginFlags.UNCHECKED_POSITION);
    }

    /** Returns whether another client has logged in since the partition last confirmed a login of {@code clientId}. */
    boolean showsTakeover(SessionStatusDecoder status, long clientId) {
        return openingLoginNumber != 0 && status.loginNumber() > openingLoginNumber && status.clientId() != clientId;
    }

    /**
     * Returns false if {@code status} proves that the position is invalid. A login that has outlasted a cold election
     * is journaled again, because the account's next position may be of the new history.
     */
    boolean checkStatus(SessionStatusDecoder status) {
        boolean isOwnLogin = status.loginToken() == loginToken;
        long earlierEpoch = openingLoginNumber == status.loginNumber() ? status.loginEpoch() : status.resumeEpoch();
        positions.setLastLoginEpoch(partition.getIndex(), isOwnLogin ? status.previousLoginEpoch() : earlierEpoch);
        valid = valid
                || positions
                                .resolvePosition(partition.getIndex(), stream, status, 0)
                                .outcome()
                        != Outcome.REJECT;
        if (isOwnLogin
                && valid
                && stream.getHistory().hasHistoryAfter(status.loginEpoch())
                && !partition.tryRenewLogin(stream.getSession())) {
            stream.requestNewerStatus();
        }
        needsBarrier = !valid;
        return valid || status.appliedPosition() < barrierPosition;
    }

    /** Takes the next step towards a status that decides. */
    void poll() {
        if (!needsBarrier) {
            return;
        }
        if (barrierSequence == UNKNOWN && partition.hasResponsivePrimary()) {
            LoginId staleLogin = new LoginId(stream.getSession(), 0, 0, 0);
            barrierSequence =
                    partition.getForwarder().forwardLogin(stream.getSession(), staleLogin.encodeInput(input -> {}));
        } else if (partition.getForwarder().isAcknowledged(barrierSequence)) {
            barrierPosition = Math.min(
                    barrierPosition, partition.getLocator().getObservedEntry().position());
            partition.getReportRouter().requestStatus(stream);
        }
    }
}
