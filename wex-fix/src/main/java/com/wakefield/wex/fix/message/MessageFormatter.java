package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.EncryptMethodValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;
import com.wakefield.wex.protocol.codec.FixSessionMessageDecoder;
import com.wakefield.wex.transport.Clock;
import java.nio.ByteBuffer;

/** Turns the messages that a session has stored into FIX. Each result is valid until the next call. */
public final class MessageFormatter {
    /** The {@code origSendingTimeNs} of a message that is sent for the first time. */
    public static final long NOT_RESENT = 0;

    private final Clock clock;
    private final MessageWriter writer = new MessageWriter();
    private final OrderMessageFormatter orderFormatter = new OrderMessageFormatter(writer);
    private final FixOrderMessageDecoder orderMessage = new FixOrderMessageDecoder();
    private final FixSessionMessageDecoder sessionMessage = new FixSessionMessageDecoder();

    /** The receiver of a message. */
    public record Target(String compId, boolean isDropCopy) {}

    public MessageFormatter(Clock clock) {
        this.clock = clock;
    }

    /** Returns whether a resend repeats {@code stored}. The other messages are replaced by a gap fill. */
    public boolean isResendable(Frame stored) {
        if (stored.getType() == FixOrderMessageDecoder.TEMPLATE_ID) {
            return true;
        }
        return switch (stored.decode(sessionMessage).msgType()) {
            case FIX44MsgTypes.Reject, FIX44MsgTypes.BusinessMessageReject, FIX44MsgTypes.News -> true;
            default -> false;
        };
    }

    /** Formats a FixOrderMessage or FixSessionMessage frame. */
    public ByteBuffer format(Target target, long msgSeqNum, Frame stored, long origSendingTimeNs) {
        if (stored.getType() == FixOrderMessageDecoder.TEMPLATE_ID) {
            char msgType = (char) stored.decode(orderMessage).msgType();
            FIXMessage message = startMessage(msgType, target, msgSeqNum, origSendingTimeNs);
            orderFormatter.addBody(message, orderMessage);
            if (target.isDropCopy()) {
                message.addField(FIX44Tags.CopyMsgIndicator).setBoolean(true);
            }
        } else {
            char msgType = (char) stored.decode(sessionMessage).msgType();
            addSessionBody(startMessage(msgType, target, msgSeqNum, origSendingTimeNs));
        }
        return writer.finishMessage();
    }

    public ByteBuffer formatGapFill(Target target, long msgSeqNum, long newSeqNum) {
        FIXMessage message = startMessage(FIX44MsgTypes.SequenceReset, target, msgSeqNum, clock.getWallClockNs());
        message.addField(FIX44Tags.GapFillFlag).setBoolean(true);
        message.addField(FIX44Tags.NewSeqNo).setInt(newSeqNum);
        return writer.finishMessage();
    }

    private FIXMessage startMessage(char msgType, Target target, long msgSeqNum, long origSendingTimeNs) {
        long nowNs = clock.getWallClockNs();
        FIXMessage message =
                writer.startMessage(msgType, MessageWriter.EXCHANGE_COMP_ID, target.compId(), msgSeqNum, nowNs);
        if (origSendingTimeNs != NOT_RESENT) {
            message.addField(FIX44Tags.PossDupFlag).setBoolean(true);
            // The original time is from another machine's clock after a failover, and must not be the later one.
            writer.addTimestamp(FIX44Tags.OrigSendingTime, Math.min(origSendingTimeNs, nowNs));
        }
        return message;
    }

    private void addSessionBody(FIXMessage message) {
        String text = sessionMessage.text();
        switch (sessionMessage.msgType()) {
            case FIX44MsgTypes.Logon -> addLogonBody(message);
            case FIX44MsgTypes.Heartbeat, FIX44MsgTypes.TestRequest -> addText(message, FIX44Tags.TestReqID, text);
            case FIX44MsgTypes.ResendRequest -> {
                message.addField(FIX44Tags.BeginSeqNo).setInt(sessionMessage.refSeqNum());
                message.addField(FIX44Tags.EndSeqNo).setInt(0);
            }
            case FIX44MsgTypes.Reject -> {
                message.addField(FIX44Tags.RefTagID).setInt(sessionMessage.refTagId());
                addRejectBody(message, FIX44Tags.SessionRejectReason, text);
            }
            case FIX44MsgTypes.BusinessMessageReject -> addRejectBody(message, FIX44Tags.BusinessRejectReason, text);
            case FIX44MsgTypes.News -> {
                addText(message, FIX44Tags.Headline, text);
                message.addField(FIX44Tags.NoLinesOfText).setInt(1);
                addText(message, FIX44Tags.Text, text);
            }
            default -> addText(message, FIX44Tags.Text, text);
        }
    }

    private void addLogonBody(FIXMessage message) {
        message.addField(FIX44Tags.EncryptMethod).setInt(EncryptMethodValues.None);
        message.addField(FIX44Tags.HeartBtInt).setInt(sessionMessage.heartBtInt());
        if (Booleans.decode(sessionMessage.resetSeqNum())) {
            message.addField(FIX44Tags.ResetSeqNumFlag).setBoolean(true);
        }
        if (sessionMessage.cancelOnDisconnectMs() != 0) {
            message.addField(WexTags.CANCEL_ON_DISCONNECT_MS).setInt(sessionMessage.cancelOnDisconnectMs());
        }
    }

    private void addRejectBody(FIXMessage message, int reasonTag, String text) {
        message.addField(FIX44Tags.RefSeqNum).setInt(sessionMessage.refSeqNum());
        addText(message, FIX44Tags.RefMsgType, sessionMessage.refMsgType());
        message.addField(reasonTag).setInt(sessionMessage.rejectReason());
        addText(message, FIX44Tags.Text, text);
    }

    private static void addText(FIXMessage message, int tag, String text) {
        if (!text.isEmpty()) {
            message.addField(tag).setString(text);
        }
    }
}
