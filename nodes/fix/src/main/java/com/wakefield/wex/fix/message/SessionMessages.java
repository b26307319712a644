package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixSessionMessageDecoder;
import com.wakefield.wex.protocol.codec.FixSessionMessageEncoder;

/** Creates the FixSessionMessage frames: the stored form of the messages that concern no order. */
public final class SessionMessages {
    private static final short LOGON_REFUSED = 1;

    private SessionMessages() {}

    /** The Logon has no NextExpectedMsgSeqNum if {@code nextExpectedSeqNum} is 0. */
    public static Frame createLogon(
            int heartBtInt, boolean resetSeqNum, int cancelOnDisconnectMs, long nextExpectedSeqNum) {
        return toFrame(startMessage(FIX44MsgTypes.Logon, "")
                .refSeqNum(nextExpectedSeqNum)
                .heartBtInt(heartBtInt)
                .resetSeqNum(Booleans.encode(resetSeqNum))
                .cancelOnDisconnectMs(cancelOnDisconnectMs));
    }

    /** Creates a Heartbeat or TestRequest with the TestReqID {@code text}, or a Logout or News with that text. */
    public static Frame createMessage(char msgType, String text) {
        return toFrame(startMessage(msgType, text));
    }

    /** Creates the Logout that refuses a Logon. */
    public static Frame createLogonRefusal(String text) {
        return toFrame(startMessage(FIX44MsgTypes.Logout, text).rejectReason(LOGON_REFUSED));
    }

    public static boolean isLogonRefusal(FixSessionMessageDecoder message) {
        return message.msgType() == FIX44MsgTypes.Logout && message.rejectReason() == LOGON_REFUSED;
    }

    /** Creates the Heartbeat that answers {@code testRequest}. */
    public static Frame createTestReply(Fields testRequest) {
        int maxLength = FixSessionMessageEncoder.textLength();
        return createMessage(
                FIX44MsgTypes.Heartbeat,
                testRequest.getIdentifier(FIX44Tags.TestReqID, maxLength).toString());
    }

    public static Frame createResendRequest(long beginSeqNum) {
        return toFrame(startMessage(FIX44MsgTypes.ResendRequest, "").refSeqNum(beginSeqNum));
    }

    public static Frame createReject(long refSeqNum, Fields rejected, InvalidFieldException cause) {
        String text = ReverseRoute.encodeRoute(rejected) + cause.getMessage();
        return toFrame(startReject(FIX44MsgTypes.Reject, refSeqNum, rejected, text)
                .refTagId(cause.getTag())
                .rejectReason((short) cause.getSessionRejectReason()));
    }

    public static Frame createBusinessReject(long refSeqNum, Fields rejected, int reason, String text) {
        String route = ReverseRoute.encodeRoute(rejected);
        int idTag = BusinessIds.getIdTag(rejected.getMsgTypeText().toString());
        String id = ReverseRoute.encodeField(FIX44Tags.BusinessRejectRefID, rejected, idTag);
        // The dictionary requires a Text.
        boolean idFits = route.length() + id.length() < FixSessionMessageEncoder.textLength();
        return toFrame(
                startReject(FIX44MsgTypes.BusinessMessageReject, refSeqNum, rejected, route + (idFits ? id : "") + text)
                        .rejectReason((short) reason));
    }

    private static FixSessionMessageEncoder startReject(char msgType, long refSeqNum, Fields rejected, String text) {
        return startMessage(msgType, text)
                .refSeqNum(refSeqNum)
                .refMsgType(truncate(
                        rejected.getMsgTypeText().toString().replace('\0', '?'),
                        FixSessionMessageEncoder.refMsgTypeLength()));
    }

    private static FixSessionMessageEncoder startMessage(char msgType, String text) {
        FixSessionMessageEncoder encoder = new FixSessionMessageEncoder();
        Frame.allocate(encoder);
        return encoder.msgType((byte) msgType).text(truncate(text, FixSessionMessageEncoder.textLength()));
    }

    private static Frame toFrame(FixSessionMessageEncoder encoder) {
        return new Frame().wrap(encoder.buffer(), 0);
    }

    private static String truncate(String text, int maxLength) {
        return text.substring(0, Math.min(text.length(), maxLength));
    }
}
