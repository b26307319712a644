package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.message.Fields;
import com.wakefield.wex.fix.message.InvalidFieldException;
import com.wakefield.wex.fix.message.MessageWriter;
import com.wakefield.wex.fix.message.RequestParser;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.transport.Clock;

/** The checks of the standard header that FIX 4.4 prescribes. */
final class Headers {
    private static final long MAX_CLOCK_DIFFERENCE_SECONDS = 120;

    private Headers() {}

    /** Throws an {@link InvalidFieldException} unless the CompIDs and the timestamps are valid. */
    static void checkHeader(Fields fields, String senderCompId, Clock clock) {
        checkCompIds(fields, senderCompId);
        checkTimestamps(fields, clock);
    }

    static void checkCompIds(Fields fields, String senderCompId) {
        checkCompId(fields, FIX44Tags.SenderCompID, senderCompId);
        checkCompId(fields, FIX44Tags.TargetCompID, MessageWriter.EXCHANGE_COMP_ID);
    }

    static void checkTimestamps(Fields fields, Clock clock) {
        long sendingSecond = fields.getEpochSecond(FIX44Tags.SendingTime);
        if (Math.abs(sendingSecond - NANOSECONDS.toSeconds(clock.getWallClockNs())) > MAX_CLOCK_DIFFERENCE_SECONDS) {
            throw new InvalidFieldException(
                    FIX44Tags.SendingTime,
                    SessionRejectReasonValues.SendingTimeAccuracyProblem,
                    "must be within " + MAX_CLOCK_DIFFERENCE_SECONDS + " s of the exchange's time in UTC");
        }
        // Many engines leave OrigSendingTime out of a gap fill.
        if (fields.isSet(FIX44Tags.PossDupFlag)
                && !fields.isSet(FIX44Tags.GapFillFlag)
                && fields.getEpochSecond(FIX44Tags.OrigSendingTime) > sendingSecond) {
            throw new InvalidFieldException(
                    FIX44Tags.OrigSendingTime,
                    SessionRejectReasonValues.SendingTimeAccuracyProblem,
                    "must not be after SendingTime");
        }
    }

    /**
     * Throws an {@link InvalidFieldException} for a resent request that is older than the trading day. An engine that
     * has kept the previous day's sequence numbers resends all of that day's orders, whose ClOrdIDs are free again.
     */
    static void checkResendAge(Fields fields, long dayAgeNs) {
        if (hasOrigSendingTime(fields)) {
            checkAge(fields, FIX44Tags.OrigSendingTime, dayAgeNs);
        }
        // Engines remove OrigSendingTime from a message that the application sends again.
        if (fields.isSet(FIX44Tags.PossResend)
                && fields.getEpochMilliOrZero(FIX44Tags.TransactTime) != 0
                && RequestParser.isOrder(fields.getMsgType())) {
            checkAge(fields, FIX44Tags.TransactTime, dayAgeNs);
        }
    }

    /**
     * Returns how long ago a resent message was first sent, or 0 for any other. {@code minSendingTimeMs} is the
     * SendingTime of a message that preceded the resend, since some engines repeat the original one.
     */
    static long getResendAgeNs(Fields fields, long minSendingTimeMs) {
        if (!hasOrigSendingTime(fields)) {
            return 0;
        }
        long ageMs = Math.max(minSendingTimeMs, fields.getEpochMilli(FIX44Tags.SendingTime))
                - fields.getEpochMilli(FIX44Tags.OrigSendingTime);
        return MILLISECONDS.toNanos(Math.max(0, ageMs))
                + (fields.hasFraction(FIX44Tags.SendingTime) ? 0 : SECONDS.toNanos(1));
    }

    private static boolean hasOrigSendingTime(Fields fields) {
        return fields.isSet(FIX44Tags.PossDupFlag)
                || (fields.isSet(FIX44Tags.PossResend) && fields.hasField(FIX44Tags.OrigSendingTime));
    }

    private static void checkAge(Fields fields, int tag, long dayAgeNs) {
        // Comparing ages cancels the offset of the member's clock. Truncation can add up to a second to this one.
        long ageSeconds = fields.getEpochSecond(FIX44Tags.SendingTime) - fields.getEpochSecond(tag);
        if (ageSeconds > NANOSECONDS.toSeconds(dayAgeNs) + 1) {
            throw InvalidFieldException.forValue(tag, "within the current trading day");
        }
    }

    /** Returns whether a Logout has to follow the Reject for {@code failure}. */
    static boolean endsSession(InvalidFieldException failure) {
        return failure.getSessionRejectReason() == SessionRejectReasonValues.CompIDProblem
                || failure.getSessionRejectReason() == SessionRejectReasonValues.SendingTimeAccuracyProblem;
    }

    static ProtocolException createSeqNumException(long msgSeqNum, long expectedSeqNum) {
        if (expectedSeqNum == SessionState.RESET_REQUIRED) {
            return new ProtocolException(
                    "the exchange has been restored and has lost this session's sequence numbers; log on with ResetSeqNumFlag (141)");
        }
        return new ProtocolException("MsgSeqNum too low, expecting " + expectedSeqNum + " but received " + msgSeqNum);
    }

    private static void checkCompId(Fields fields, int tag, String expected) {
        if (!fields.getValue(tag).contentEquals(expected)) {
            throw new InvalidFieldException(tag, SessionRejectReasonValues.CompIDProblem, "must be " + expected);
        }
    }
}
