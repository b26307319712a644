package com.wakefield.wex.load.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.message.MessageWriter;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.Credentials;

/**
 * The sending half of a FIX session. Like other engines, it numbers and stores requests while it is logged out, and
 * leaves it to the gateway to ask for them.
 */
final class FixOutput {
    /** Enough to test the gateway's duplicate detection at every failover, without doubling the backlog. */
    private static final int MAX_RETRY_COUNT = 64;

    private final MessageWriter writer = new MessageWriter();
    private final RequestFormatter formatter = new RequestFormatter(writer);
    private final Clock clock;
    private final Credentials credentials;
    private final FixConnector connector;
    private SentMessages sent = new SentMessages();
    private boolean loggedOn;

    FixOutput(Clock clock, Credentials credentials, FixConnector connector) {
        this.clock = clock;
        this.credentials = credentials;
        this.connector = connector;
    }

    boolean isLoggedOn() {
        return loggedOn;
    }

    void setLoggedOn(boolean loggedOn) {
        this.loggedOn = loggedOn;
    }

    void sendLogon(boolean resetsSeqNums) {
        if (resetsSeqNums) {
            sent = new SentMessages();
        }
        startSessionMessage(FIX44MsgTypes.Logon);
        writer.addInteger(FIX44Tags.EncryptMethod, 0);
        writer.addInteger(FIX44Tags.HeartBtInt, FixConnector.HEARTBEAT_INTERVAL_SECONDS);
        writer.addBoolean(FIX44Tags.ResetSeqNumFlag, resetsSeqNums);
        writer.addString(FIX44Tags.Password, credentials.password());
        writer.addBoolean(WexTags.REPORT_CONTRA_MEMBER, true);
        sendMessage();
    }

    /** Sends a session message that has no body. */
    void sendEmptyMessage(char msgType) {
        startSessionMessage(msgType);
        sendMessage();
    }

    void answerTestRequest(CharSequence testReqId) {
        startSessionMessage(FIX44MsgTypes.Heartbeat);
        writer.addString(FIX44Tags.TestReqID, testReqId);
        sendMessage();
    }

    void requestResend(long beginSeqNum) {
        startSessionMessage(FIX44MsgTypes.ResendRequest);
        writer.addInteger(FIX44Tags.BeginSeqNo, beginSeqNum);
        writer.addInteger(FIX44Tags.EndSeqNo, 0);
        sendMessage();
    }

    /** See {@link SentMessages#addRequest}. */
    void sendRequest(RequestDecoder request, Side side, long targetRequestId) {
        sent.addRequest(request, side, targetRequestId, clock.getWallClockNs());
        if (loggedOn) {
            sendSelectedRequest(false);
        }
    }

    /** Repeats the oldest unconfirmed requests as new messages with PossResend, as brokers do after a failover. */
    void retryRequests() {
        long endSeqNum = Math.min(sent.getNextSeqNum(), sent.getFirstSeqNum() + MAX_RETRY_COUNT);
        for (long seqNum = sent.getFirstSeqNum(); seqNum < endSeqNum; seqNum++) {
            sent.selectMessage(seqNum);
            if (!sent.isSessionMessage() && !sent.isRetry()) {
                sent.addRetry(clock.getWallClockNs());
                sendSelectedRequest(false);
            }
        }
    }

    /** Answers a ResendRequest: resends the requests, and replaces each session message with a gap fill. */
    void resendMessages(long beginSeqNum, long lastSeqNum) {
        if (beginSeqNum < sent.getFirstSeqNum()) {
            throw new ProtocolException("BeginSeqNo is " + beginSeqNum
                    + ", but the gateway has already answered MsgSeqNum " + (sent.getFirstSeqNum() - 1));
        }
        for (long seqNum = beginSeqNum; seqNum <= lastSeqNum && seqNum < sent.getNextSeqNum(); seqNum++) {
            sent.selectMessage(seqNum);
            if (sent.isSessionMessage()) {
                startSelectedMessage(FIX44MsgTypes.SequenceReset, true);
                writer.addBoolean(FIX44Tags.GapFillFlag, true);
                writer.addInteger(FIX44Tags.NewSeqNo, seqNum + 1);
                sendMessage();
            } else {
                sendSelectedRequest(true);
            }
        }
    }

    void onAnswer(long requestId) {
        sent.removeThrough(requestId);
    }

    private void sendSelectedRequest(boolean possDup) {
        startSelectedMessage(RequestFormatter.getMsgType(sent.getRequest()), possDup);
        formatter.addFields(sent);
        sendMessage();
    }

    private void startSessionMessage(char msgType) {
        sent.addSessionMessage(clock.getWallClockNs());
        startSelectedMessage(msgType, false);
    }

    private void startSelectedMessage(char msgType, boolean possDup) {
        writer.startMessage(
                msgType,
                credentials.username(),
                MessageWriter.EXCHANGE_COMP_ID,
                sent.getMsgSeqNum(),
                possDup ? clock.getWallClockNs() : sent.getSendingTimeNs());
        if (possDup) {
            writer.addBoolean(FIX44Tags.PossDupFlag, true);
            writer.addTimestamp(FIX44Tags.OrigSendingTime, sent.getSendingTimeNs());
        }
    }

    private void sendMessage() {
        connector.appendMessage(writer.finishMessage());
    }
}
