package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.config.Account;
import com.wakefield.wex.fix.message.Fields;
import com.wakefield.wex.fix.message.InvalidFieldException;
import com.wakefield.wex.fix.message.RequestParser;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The FIX 4.4 session protocol on one connection, from the accepted Logon on. */
final class SessionProtocol {
    private static final Logger LOG = LoggerFactory.getLogger(SessionProtocol.class);

    /** Past this many unanswered requests, which in practice are cancels, TCP backpressure slows the member. */
    private static final int MAX_PENDING_REQUEST_COUNT = 250_000;

    private static final long READ_PAUSE_NS = MILLISECONDS.toNanos(10);
    private static final char MULTI_CHARACTER_MSG_TYPE = 0;

    private final SessionServer server;
    private final EventLoop loop;
    private final ActiveSession session;
    private final Account account;
    private final FixTransport transport;
    private final MessageSender sender;
    private final Heartbeats heartbeats;
    private final Timer readTimer;
    private final InboundGap gap = new InboundGap();
    private long batchArrivalNs;
    private int batchIndex;
    private boolean loggingOut;

    SessionProtocol(SessionServer server, ActiveSession session, FixTransport transport) {
        this.server = server;
        this.loop = server.getLoop();
        this.session = session;
        this.account = session.getAccount();
        this.transport = transport;
        this.sender = new MessageSender(server, session, transport);
        this.heartbeats = new Heartbeats(loop, session, sender, this::logOut);
        this.readTimer = loop.createTimer(this::updateReading);
        session.attach(this);
    }

    MessageSender getSender() {
        return sender;
    }

    void onLogon(Logon logon) {
        LOG.info("{} logged on with MsgSeqNum {}", account.credentials(), logon.msgSeqNum());
        boolean isInSequence = logon.resetsSeqNum() || logon.msgSeqNum() == session.getNextInboundSeqNum();
        if (isInSequence) {
            session.setNextInboundSeqNum(logon.msgSeqNum() + 1);
            gap.clear();
        } else {
            gap.onDroppedMessage(logon.msgSeqNum(), false, loop.getNowNs());
        }
        sender.setNextExpectedSeqNum(logon.nextExpectedSeqNum());
        session.sendLogon(logon);
        heartbeats.start(logon.heartBtInt());
        requestMissingMessages();
    }

    void onMessage(Fields fields) {
        if (loggingOut) {
            return;
        }
        long msgSeqNum = fields.getInteger(FIX44Tags.MsgSeqNum, 0, Long.MAX_VALUE);
        try {
            sequenceMessage(fields, msgSeqNum);
        } catch (InvalidFieldException e) {
            server.getCounters().sessionRejectCount++;
            session.send(SessionMessages.createReject(msgSeqNum, fields.getMsgType(), e));
            if (Headers.endsSession(e)) {
                logOut(String.valueOf(e.getMessage()));
            }
        }
        requestMissingMessages();
        updateReading();
    }

    /** Sends a Logout, and closes the connection once it is written. */
    void logOut(String cause) {
        if (!loggingOut && !transport.isClosed()) {
            loggingOut = true;
            LOG.info("{} logged out: {}", account.credentials(), cause);
            heartbeats.stop();
            session.send(SessionMessages.createMessage(FIX44MsgTypes.Logout, cause));
            sender.closeAfterJournaledMessages();
        }
    }

    /**
     * Closes this connection if it is logging out, and returns whether it has. Otherwise it tests whether the member is
     * still there, so that a dead connection does not block the next attempt too.
     */
    boolean tryCloseForNewLogon() {
        if (loggingOut) {
            transport.close();
        } else {
            heartbeats.probeMember();
        }
        return loggingOut;
    }

    void onClose() {
        if (!loggingOut) {
            LOG.info("{} disconnected without a Logout", account.credentials());
        }
        heartbeats.stop();
        readTimer.cancel();
        session.detach();
    }

    private void sequenceMessage(Fields fields, long msgSeqNum) {
        CharSequence typeText = fields.getMsgType();
        char msgType = typeText.length() == 1 ? typeText.charAt(0) : MULTI_CHARACTER_MSG_TYPE;
        boolean isReset = msgType == FIX44MsgTypes.SequenceReset
                ? !fields.isSet(FIX44Tags.GapFillFlag)
                : msgType == FIX44MsgTypes.Logon && fields.isSet(FIX44Tags.ResetSeqNumFlag);
        long expectedSeqNum = session.getNextInboundSeqNum();
        if (fields.isSet(FIX44Tags.PossDupFlag)) {
            gap.onResentMessage(loop.getNowNs());
        }
        if (isReset) {
            processMessage(msgType, fields, msgSeqNum);
        } else if (msgSeqNum == expectedSeqNum) {
            session.setNextInboundSeqNum(msgSeqNum + 1);
            processMessage(msgType, fields, msgSeqNum);
        } else if (msgSeqNum > expectedSeqNum) {
            gap.onDroppedMessage(msgSeqNum, msgType == FIX44MsgTypes.Heartbeat, loop.getNowNs());
            // These are never resent, and both ends would wait for each other if a ResendRequest were dropped.
            if (msgType == FIX44MsgTypes.ResendRequest
                    || msgType == FIX44MsgTypes.Logout
                    || msgType == FIX44MsgTypes.TestRequest) {
                processMessage(msgType, fields, msgSeqNum);
            }
        } else if (!fields.isSet(FIX44Tags.PossDupFlag)) {
            throw Headers.createSeqNumException(msgSeqNum, expectedSeqNum);
        }
    }

    private void processMessage(char msgType, Fields fields, long msgSeqNum) {
        Headers.checkHeader(fields, account.credentials().username(), loop.getClock());
        switch (msgType) {
            case FIX44MsgTypes.Heartbeat, FIX44MsgTypes.Reject, FIX44MsgTypes.BusinessMessageReject ->
                session.send(null);
            case FIX44MsgTypes.TestRequest ->
                session.send(SessionMessages.createMessage(
                        FIX44MsgTypes.Heartbeat,
                        fields.getValue(FIX44Tags.TestReqID).toString()));
            case FIX44MsgTypes.ResendRequest -> {
                long endSeqNum = fields.getInteger(FIX44Tags.EndSeqNo, 0, Long.MAX_VALUE);
                sender.resend(
                        fields.getInteger(FIX44Tags.BeginSeqNo, 1, Long.MAX_VALUE),
                        endSeqNum == 0 ? Long.MAX_VALUE : endSeqNum);
                session.send(null);
            }
            case FIX44MsgTypes.SequenceReset -> {
                session.setNextInboundSeqNum(
                        fields.getInteger(FIX44Tags.NewSeqNo, session.getNextInboundSeqNum(), Long.MAX_VALUE));
                session.send(null);
            }
            case FIX44MsgTypes.Logon -> onRepeatedLogon(Logon.parse(fields));
            case FIX44MsgTypes.Logout -> logOut("at the member's request");
            default -> onApplicationMessage(msgType, fields, msgSeqNum);
        }
    }

    private void onRepeatedLogon(Logon logon) {
        if (!logon.resetsSeqNum()) {
            throw new ProtocolException("a second Logon on a connection needs ResetSeqNumFlag (141)");
        }
        onLogon(logon);
    }

    private void onApplicationMessage(char msgType, Fields fields, long msgSeqNum) {
        if (!RequestParser.isRequest(msgType)) {
            session.send(SessionMessages.createBusinessReject(
                    msgSeqNum,
                    fields.getMsgType(),
                    BusinessRejectReasonValues.UnsupportedMessageType,
                    "the supported application messages are D, F, G, H and q"));
        } else if (!account.protocol().isTrading()) {
            session.send(SessionMessages.createBusinessReject(
                    msgSeqNum,
                    fields.getMsgType(),
                    BusinessRejectReasonValues.NotAuthorized,
                    "a drop copy may not send requests"));
        } else {
            if (fields.isSet(FIX44Tags.PossDupFlag)) {
                long dayStartNs = server.getReplica().getStateMachine().getDayStartNs();
                Headers.checkResendAge(fields, loop.getClock().getWallClockNs() - dayStartNs);
            }
            batchIndex = transport.getArrivalNs() == batchArrivalNs ? batchIndex + 1 : 0;
            batchArrivalNs = transport.getArrivalNs();
            boolean busy =
                    (msgType == FIX44MsgTypes.NewOrderSingle || msgType == FIX44MsgTypes.OrderCancelReplaceRequest)
                            && isBusy();
            server.getInputs()
                    .appendInput(server.getRequestParser().parse(msgType, fields, account.session(), msgSeqNum, busy));
            server.getAdmission().onRequestAppended(batchArrivalNs);
            server.getCounters().busyCount += busy ? 1 : 0;
        }
    }

    private boolean isBusy() {
        return !session.getLink().isLoggedIn() || server.getAdmission().refusesOrder(batchArrivalNs, batchIndex);
    }

    private void requestMissingMessages() {
        long expectedSeqNum = session.getNextInboundSeqNum();
        if (!loggingOut && gap.tryStartRequest(expectedSeqNum, loop.getNowNs())) {
            session.send(SessionMessages.createResendRequest(expectedSeqNum));
        }
    }

    /**
     * Runs after each message, and periodically while reading is paused, when the member's silence is not its fault.
     */
    private void updateReading() {
        heartbeats.onReceive();
        SessionState state = server.getReplica().getStateMachine().findSession(account.session());
        boolean hasCapacity = server.getInputs().getBacklogBytes() <= InputWriter.MAX_BACKLOG_BYTES
                && (state == null || state.getPendingRequestCount() <= MAX_PENDING_REQUEST_COUNT);
        transport.setReadEnabled(hasCapacity);
        if (!hasCapacity && !transport.isClosed()) {
            readTimer.schedule(READ_PAUSE_NS);
        }
    }
}
