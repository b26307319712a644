package com.wakefield.wex.partition.reports;

import com.wakefield.wex.protocol.codec.SessionStatusEncoder;

/**
 * What a gateway needs to know of one session, as of the last applied entry. {@code SessionStatus} defines the fields.
 */
public record SessionStatusView(
        int loginNumber,
        long loginToken,
        int firstLoginNumber,
        long clientId,
        long highestOrderId,
        long highestSequencedOrderId,
        int cancelOnDisconnectMs,
        long lastReportSequence,
        long loginEpoch,
        long resumeEpoch,
        long previousLoginEpoch) {

    /** Sets this record's fields in {@code encoder}, and returns it. */
    public SessionStatusEncoder encode(SessionStatusEncoder encoder) {
        return encoder.loginNumber(loginNumber)
                .loginToken(loginToken)
                .firstLoginNumber(firstLoginNumber)
                .clientId(clientId)
                .highestOrderId(highestOrderId)
                .highestSequencedOrderId(highestSequencedOrderId)
                .cancelOnDisconnectMs(cancelOnDisconnectMs)
                .lastReportSequence(lastReportSequence)
                .loginEpoch(loginEpoch)
                .resumeEpoch(resumeEpoch)
                .previousLoginEpoch(previousLoginEpoch);
    }
}
