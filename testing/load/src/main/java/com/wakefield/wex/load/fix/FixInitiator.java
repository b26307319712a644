package com.wakefield.wex.load.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.checker.history.FixDelivery;
import com.wakefield.wex.fix.message.Fields;
import com.wakefield.wex.fix.message.InvalidFieldException;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The FIX 4.4 session protocol of an initiator, which delivers order messages once and in sequence across connections.
 * Philadelphia's own session cannot resend, and QuickFIX/J is slower than the gateway that it would measure.
 */
final class FixInitiator implements FixConnector.Listener {
    private final String username;
    private final FixSessionListener listener;
    private final OrderMessageHandler handler;
    private final FixConnector connector;
    private final FixOutput output;
    private long expectedSeqNum = 1;

    /** The highest number on this connection. While it is not below the expected one, a resend is under way. */
    private long highestSeqNum;

    private @Nullable String logoutText;

    /** Receives ExecutionReports and OrderCancelRejects. */
    interface OrderMessageHandler {
        void onOrderMessage(char msgType, Fields fields);
    }

    FixInitiator(
            EventLoop loop,
            List<Endpoint> gateways,
            Credentials credentials,
            FixSessionListener listener,
            OrderMessageHandler handler) {
        this.username = credentials.username();
        this.listener = listener;
        this.handler = handler;
        connector = new FixConnector(loop, gateways, this);
        output = new FixOutput(loop.getClock(), credentials, connector);
        output.sendLogon(true);
    }

    FixOutput getOutput() {
        return output;
    }

    /** Returns whether the session is logged on and misses no message. */
    boolean isSynchronized() {
        return output.isLoggedOn() && expectedSeqNum > highestSeqNum;
    }

    void close() {
        sendLogout();
        connector.close();
    }

    @Override
    public void onReconnect() {
        output.sendLogon(expectedSeqNum == 1);
    }

    @Override
    public void onMessage(Fields fields) {
        try {
            processMessage(fields.getMsgType(), fields);
        } catch (ProtocolException | InvalidFieldException e) {
            close();
            listener.onTerminate("session " + username + " ended: " + e.getMessage() + ": " + fields);
        }
    }

    @Override
    public void onHeartbeatDue() {
        if (output.isLoggedOn()) {
            output.sendEmptyMessage(FIX44MsgTypes.Heartbeat);
        }
    }

    @Override
    public void onDisconnect(Endpoint endpoint) {
        output.setLoggedOn(false);
        highestSeqNum = 0;
        listener.onDisconnect("FIX gateway " + endpoint + ": "
                + Objects.requireNonNullElse(logoutText, "the connection failed or timed out"));
        logoutText = null;
    }

    private void processMessage(char msgType, Fields fields) {
        if (output.isLoggedOn() || msgType == FIX44MsgTypes.Logon) {
            processSeqNum(msgType, fields);
        }
        // These take effect even after a gap, because a resend replaces them with a gap fill.
        switch (msgType) {
            case FIX44MsgTypes.Logon -> {
                output.setLoggedOn(true);
                output.retryRequests();
            }
            case FIX44MsgTypes.ResendRequest -> {
                long lastSeqNum = getSeqNum(fields, FIX44Tags.EndSeqNo);
                output.resendMessages(
                        getSeqNum(fields, FIX44Tags.BeginSeqNo), lastSeqNum == 0 ? Long.MAX_VALUE : lastSeqNum);
            }
            case FIX44MsgTypes.TestRequest -> output.answerTestRequest(fields.getValue(FIX44Tags.TestReqID));
            case FIX44MsgTypes.Logout -> {
                logoutText = fields.hasField(FIX44Tags.Text)
                        ? fields.getValue(FIX44Tags.Text).toString()
                        : "logged out";
                if (logoutText.contains("ResetSeqNumFlag")) {
                    // After a restore or a promotion. A reset would leave the requests in flight without answers.
                    throw new ProtocolException("the exchange has lost the session's state");
                }
                sendLogout();
                connector.disconnect();
            }
            case FIX44MsgTypes.Reject, FIX44MsgTypes.BusinessMessageReject ->
                throw new ProtocolException("a message was rejected");
            default -> {}
        }
    }

    private void processSeqNum(char msgType, Fields fields) {
        long seqNum = getSeqNum(fields, FIX44Tags.MsgSeqNum);
        long nextSeqNum = msgType == FIX44MsgTypes.SequenceReset ? getSeqNum(fields, FIX44Tags.NewSeqNo) : seqNum + 1;
        FixDelivery delivery = getDelivery(msgType, fields);
        listener.onFixMessage(delivery, seqNum, nextSeqNum);
        if (seqNum == expectedSeqNum) {
            expectedSeqNum = nextSeqNum;
            // The first Logon resets the sequence numbers, which repeats the last fills of an earlier run.
            if ((msgType == FIX44MsgTypes.ExecutionReport || msgType == FIX44MsgTypes.OrderCancelReject)
                    && !fields.isSet(FIX44Tags.PossResend)) {
                handler.onOrderMessage(msgType, fields);
            }
        } else if (seqNum < expectedSeqNum && delivery != FixDelivery.RESENT) {
            throw new ProtocolException("MsgSeqNum is " + seqNum + " without PossDupFlag, expected " + expectedSeqNum);
        } else if (seqNum > expectedSeqNum && highestSeqNum < expectedSeqNum) {
            output.requestResend(expectedSeqNum);
        }
        highestSeqNum = Math.max(highestSeqNum, seqNum);
    }

    private static FixDelivery getDelivery(char msgType, Fields fields) {
        if (msgType == FIX44MsgTypes.Logon) {
            return FixDelivery.LOGON;
        }
        return fields.isSet(FIX44Tags.PossDupFlag) ? FixDelivery.RESENT : FixDelivery.ORIGINAL;
    }

    private static long getSeqNum(Fields fields, int tag) {
        return fields.getInteger(tag, 0, Long.MAX_VALUE);
    }

    private void sendLogout() {
        if (output.isLoggedOn()) {
            output.sendEmptyMessage(FIX44MsgTypes.Logout);
        }
    }
}
