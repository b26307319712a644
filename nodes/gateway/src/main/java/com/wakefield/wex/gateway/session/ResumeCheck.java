package com.wakefield.wex.gateway.session;

import com.wakefield.wex.gateway.forwarding.LoginId;
import com.wakefield.wex.gateway.forwarding.PartitionClient;
import com.wakefield.wex.gateway.reports.ReportStream;
import com.wakefield.wex.gateway.session.ResumePoint.Outcome;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Finds out, before a login is journaled, whether it may resume in one partition from the reports that it names. A
 * replica that lacks one may only be behind. That is ruled out once it has applied a {@link LoginProbe}.
 *
 * <p>The status of the account's own stream tells when the account last logged in, which applies to all its positions.
 */
final class ResumeCheck {
    private final PartitionClient partition;
    private final ReportStream ownStream;
    private final ResumePositions positions;
    private final long loginToken;
    private final int loginNumber;
    private final boolean predatesClientIds;
    private final LoginProbe probe;

    /** The streams whose positions are not known to be valid, the account's own first. */
    private final Set<ReportStream> uncheckedStreams = new LinkedHashSet<>();

    private int openingLoginNumber;
    private boolean hasOwnStatus;
    private boolean isOwnStatusCurrent;
    private boolean isReportMissing;
    private boolean hasRequestedStatuses;

    ResumeCheck(
            PartitionClient partition,
            ReportStream ownStream,
            ResumePositions positions,
            LoginId login,
            boolean predatesClientIds) {
        this.loginNumber = login.number();
        this.predatesClientIds = predatesClientIds;
        this.positions = positions;
        this.loginToken = login.token();
        this.partition = partition;
        this.ownStream = ownStream;
        this.openingLoginNumber = positions.getOpeningLoginNumber(partition.getIndex());
        this.probe = new LoginProbe(partition, login, LoginFlags.NONE);
        if (openingLoginNumber != 0) {
            uncheckedStreams.add(ownStream);
        }
        addStream(ownStream);
    }

    /** Call this for each stream that a drop copy reads. */
    void addStream(ReportStream stream) {
        if (positions.getLastSequence(stream.getSession(), partition.getIndex(), 0) != 0) {
            uncheckedStreams.add(stream);
        }
    }

    /** Returns whether the replicas that have answered lack a report. */
    boolean isReportMissing() {
        return isReportMissing && !isValid();
    }

    /** Returns the client's last login that the partition has confirmed, or 0. */
    int getOpeningLoginNumber() {
        return openingLoginNumber;
    }

    boolean isValid() {
        return uncheckedStreams.isEmpty();
    }

    /** Returns the {@link LoginFlags} that follow from the positions, for a login with {@code replayStart}. */
    int computeLoginFlags(ReplayStart replayStart) {
        boolean skipsReports = replayStart == ReplayStart.LOGIN && !positions.hasPosition(partition.getIndex());
        return (skipsReports ? LoginFlags.SKIP_REPORTS : LoginFlags.NONE)
                | (isValid() ? LoginFlags.NONE : LoginFlags.UNCHECKED_POSITION);
    }

    /**
     * Returns whether another client has logged in since the partition last confirmed a login of {@code clientId}. A
     * restore lowers the login numbers, but starts a history that this client does not know.
     */
    boolean showsTakeover(SessionStatusDecoder status, long clientId) {
        return openingLoginNumber != 0
                && status.clientId() != clientId
                && (status.loginNumber() > openingLoginNumber
                        || positions.lacksHistory(
                                partition.getIndex(), ownStream.getHistory().getHistoryIdAt(status.loginEpoch())));
    }

    /**
     * Returns false if {@code status} proves that a position is invalid. A login that has outlasted a cold election is
     * journaled again, because the account's next position may be of the new history.
     */
    boolean checkOwnStatus(SessionStatusDecoder status) {
        boolean isOwnLogin = status.loginToken() == loginToken;
        if (predatesClientIds && !isOwnLogin && status.clientId() == 0 && positions.hasPosition(partition.getIndex())) {
            // Such a client cannot name its previous login, but only a running one knows that login's number.
            openingLoginNumber = loginNumber > status.loginNumber() ? status.loginNumber() : 0;
        }
        long earlierEpoch = openingLoginNumber == status.loginNumber() ? status.loginEpoch() : status.resumeEpoch();
        positions.setLastLoginEpoch(partition.getIndex(), isOwnLogin ? status.previousLoginEpoch() : earlierEpoch);
        hasOwnStatus = true;
        isOwnStatusCurrent = probe.precedes(status);

        boolean mayBeValid = !uncheckedStreams.contains(ownStream)
                || recordResult(ownStream, status, isPositionValid(ownStream, status));
        if (isOwnLogin
                && isValid()
                && ownStream.getHistory().hasHistoryAfter(status.loginEpoch())
                && !partition.tryRenewLogin(ownStream.getSession())) {
            ownStream.requestNewerStatus();
        }
        return mayBeValid;
    }

    /** Like {@link #checkOwnStatus}, for a stream that a drop copy reads. */
    boolean checkCopiedStatus(ReportStream stream, SessionStatusDecoder status) {
        if (!uncheckedStreams.contains(stream)) {
            return true;
        }
        if (!hasOwnStatus) {
            stream.requestNewerStatus();
            return true;
        }
        boolean mayBeValid = recordResult(stream, status, isPositionValid(stream, status));
        if (isValid()) {
            // The login may have been journaled unchecked, and then needs its renewal.
            partition.getReportRouter().requestStatus(ownStream);
        }
        return mayBeValid;
    }

    /** Takes the next step towards the statuses that decide. */
    void poll() {
        if (isReportMissing() && probe.poll() && !hasRequestedStatuses) {
            hasRequestedStatuses = true;
            partition.getReportRouter().requestStatus(ownStream);
            uncheckedStreams.forEach(partition.getReportRouter()::requestStatus);
        }
    }

    private boolean isPositionValid(ReportStream stream, SessionStatusDecoder status) {
        return positions
                        .resolvePosition(partition.getIndex(), stream, status, 0)
                        .outcome()
                != Outcome.REJECT;
    }

    private boolean recordResult(ReportStream stream, SessionStatusDecoder status, boolean isValid) {
        if (isValid) {
            uncheckedStreams.remove(stream);
            return true;
        }
        isReportMissing = true;
        hasRequestedStatuses = false;
        return !isOwnStatusCurrent || !probe.precedes(status);
    }
}
