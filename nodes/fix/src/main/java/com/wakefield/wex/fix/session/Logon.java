package com.wakefield.wex.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.message.Fields;
import com.wakefield.wex.fix.message.InvalidFieldException;
import com.wakefield.wex.fix.message.MessageValidator;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.protocol.CancelOnDisconnect;

/**
 * The settings of a member's Logon message.
 *
 * @param heartBtInt in seconds; 0 turns heartbeats off
 * @param nextExpectedSeqNum the NextExpectedMsgSeqNum, or 0 if there is none
 */
record Logon(
        long msgSeqNum,
        long sendingTimeMs,
        int heartBtInt,
        boolean resetsSeqNum,
        long nextExpectedSeqNum,
        int cancelOnDisconnectMs,
        boolean readsContraMember) {
    private static final int MAX_HEART_BT_INT = 3_600;

    /** No message of the exchange is longer. */
    private static final int MIN_MAX_MESSAGE_SIZE = 1_024;

    /** {@code refusedTag} is the result of validating {@code fields}. */
    static Logon parse(Fields fields, int refusedTag) {
        if (refusedTag != MessageValidator.NO_REFUSED_TAG) {
            throw new InvalidFieldException(
                    refusedTag, SessionRejectReasonValues.ValueIsIncorrect, "or its value is not supported");
        }
        if (fields.hasField(FIX44Tags.MaxMessageSize)) {
            fields.getInteger(FIX44Tags.MaxMessageSize, MIN_MAX_MESSAGE_SIZE, Long.MAX_VALUE);
        }
        long msgSeqNum = fields.getInteger(FIX44Tags.MsgSeqNum, 1, Long.MAX_VALUE);
        boolean resetsSeqNum = fields.isSet(FIX44Tags.ResetSeqNumFlag);
        if (resetsSeqNum && msgSeqNum != 1) {
            throw InvalidFieldException.forValue(FIX44Tags.MsgSeqNum, "1 in a Logon with ResetSeqNumFlag");
        }
        return new Logon(
                msgSeqNum,
                fields.getEpochMilli(FIX44Tags.SendingTime),
                (int) fields.getInteger(FIX44Tags.HeartBtInt, 0, MAX_HEART_BT_INT),
                resetsSeqNum,
                getOptionalInteger(fields, FIX44Tags.NextExpectedMsgSeqNum, resetsSeqNum ? 1 : Long.MAX_VALUE),
                (int) getOptionalInteger(
                        fields, WexTags.CANCEL_ON_DISCONNECT_MS, CancelOnDisconnect.MAX_GRACE_PERIOD_MS),
                fields.isSet(WexTags.REPORT_CONTRA_MEMBER));
    }

    private static long getOptionalInteger(Fields fields, int tag, long max) {
        return fields.hasField(tag) ? fields.getInteger(tag, 0, max) : 0;
    }
}
