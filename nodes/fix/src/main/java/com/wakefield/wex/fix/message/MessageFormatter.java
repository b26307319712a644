package com.wakefield.wex.fix.message;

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
    public record Target(String compId, boolean isDropCopy, boolean readsContraMember) {}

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

    /** Formats a FixOrderMessage frame with its {@code route}, or a FixSessionMessage frame. */
    public ByteBuffer format(
            Target target, long msgSeqNum, Frame stored, String route, long origSendingTimeNs, boolean possResend) {
        if (stored.getType() == FixOrderMessageDecoder.TEMPLATE_ID) {
            char msgType = (char) stored.decode(orderMessage).msgType();
            startMessage(msgType, target, msgSeqNum, origSendingTimeNs, possResend);
            ReverseRoute.addRoute(route, writer);
            orderFormatter.addBody(orderMessage, target.readsContraMember());
            if (target.isDropCopy()) {
                writer.addBoolean(FIX44Tags.CopyMsgIndicator, true);
            }
        } else {
            char msgType = (char) stored.decode(sessionMessage).msgType();
            startMessage(msgType, target, msgSeqNum, origSendingTimeNs, possResend);
            addSessionBody();
        }
        return writer.finishMessage();
    }

    public ByteBuffer formatGapFill(Target target, long msgSeqNum, long newSeqNum) {
        startMessage(FIX44MsgTypes.SequenceReset, target, msgSeqNum, clock.getWallClockNs(), false);
        writer.addBoolean(FIX44Tags.GapFillFlag, true);
        writer.addInteger(FIX44Tags.NewSeqNo, newSeqNum);
        return writer.finishMessage();
    }

    private void startMessage(char msgType, Target target, long msgSeqNum, long origSendingTimeNs, boolean possResend) {
        long nowNs = clock.getWallClockNs();
        writer.startMessage(msgType, MessageWriter.EXCHANGE_COMP_ID, target.compId(), msgSeqNum, nowNs);
        if (origSendingTimeNs != NOT_RESENT) {
            writer.addBoolean(FIX44Tags.PossDupFlag, true);
            // The original time is from another machine's clock after a failover, and must not be the later one.
            writer.addTimestamp(FIX44Tags.OrigSendingTime, Math.min(origSendingTimeNs, nowNs));
        }
        if (possResend) {
            writer.addBoolean(FIX44Tags.PossResend, true);
        }
    }

    private void addSessionBody() {
        String text = sessionMessage.text();
        switch (sessionMessage.msgType()) {
            case FIX44MsgTypes.Logon -> addLogonBody();
            case FIX44MsgTypes.Heartbeat, FIX44MsgTypes.TestRequest -> addText(FIX44Tags.TestReqID, text);
            case FIX44MsgTypes.ResendRequest -> {
                writer.addInteger(FIX44Tags.BeginSeqNo, sessionMessage.refSeqNum());
                writer.addInteger(FIX44Tags.EndSeqNo, 0);
            }
            case FIX44MsgTypes.Reject -> {
                String cause = ReverseRoute.addRoute(text, writer);
                writer.addInteger(FIX44Tags.RefTagID, sessionMessage.refTagId());
                addRejectBody(FIX44Tags.SessionRejectReason, cause);
            }
            case FIX44MsgTypes.BusinessMessageReject ->
                addRejectBody(FIX44Tags.BusinessRejectReason, ReverseRoute.addRoute(text, writer));
            case FIX44MsgTypes.News -> {
                addText(FIX44Tags.Headline, text);
                writer.addInteger(FIX44Tags.NoLinesOfText, 1);
                addText(FIX44Tags.Text, text);
            }
            default -> addText(FIX44Tags.Text, text);
        }
    }

    private void addLogonBody() {
        writer.addInteger(FIX44Tags.EncryptMethod, EncryptMethodValues.None);
        writer.addInteger(FIX44Tags.HeartBtInt, sessionMessage.heartBtInt());
        if (Booleans.decode(sessionMessage.resetSeqNum())) {
            writer.addBoolean(FIX44Tags.ResetSeqNumFlag, true);
        }
        if (sessionMessage.refSeqNum() != 0) {
            writer.addInteger(FIX44Tags.NextExpectedMsgSeqNum, sessionMessage.refSeqNum());
        }
        if (sessionMessage.cancelOnDisconnectMs() != 0) {
            writer.addInteger(WexTags.CANCEL_ON_DISCONNECT_MS, sessionMessage.cancelOnDisconnectMs());
        }
    }

    private void addRejectBody(int reasonTag, String text) {
        writer.addInteger(FIX44Tags.RefSeqNum, sessionMessage.refSeqNum());
        addText(FIX44Tags.RefMsgType, sessionMessage.refMsgType());
        writer.addInteger(reasonTag, sessionMessage.rejectReason());
        addText(FIX44Tags.Text, text);
    }

    private void addText(int tag, String text) {
        if (!text.isEmpty()) {
            writer.addString(tag, text);
        }
    }
}
