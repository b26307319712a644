package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.fix.connection.FixTransport;
import com.wakefield.wex.fix.message.Fields;
import com.wakefield.wex.fix.message.InvalidFieldException;
import com.wakefield.wex.fix.message.RequestParser;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.function.LongPredicate;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The FIX 4.4 session protocol on one connection, from the accepted Logon on. */
final class SessionProtocol {
    private static final Logger LOG = LoggerFactory.getLogger(SessionProtocol.class);

    private static final long READ_PAUSE_NS = MILLISECONDS.toNanos(1);

    /**
     * A session with a backlog is not read while this many of its messages are unsaved. One sync saves them all at
     * once, and other sessions' orders wait while they are applied.
     */
    private static final int MAX_UNSAVED_BACKLOG_COUNT = 512;

    private static final long MAX_UNREAD_SECONDS = 15;

    /** How long a Logout behind a gap waits for each resent message. QuickFIX/J waits as long for the confirmation. */
    private static final long LOGOUT_RESEND_TIMEOUT_NS = SECONDS.toNanos(2);

    private static final String LOGOUT_CONFIRMATION_TEXT = "at the member's request";

    private final SessionServer server;
    private final EventLoop loop;
    private final ActiveSession session;
    private final Account account;
    private final FixTransport transport;
    private final MessageSender sender;
    private final Heartbeats heartbeats;
    private final DeliveryProbe deliveryProbe;
    private final Timer readTimer;
    private final Timer logoutTimer;
    private final LongPredicate isReplayed;
    private final InboundGap gap = new InboundGap();
    private final InboundQueue queue = new InboundQueue();
    /** The latest SendingTime of a message that has revealed a gap. */
    private long gapTimeMs;

    /** The MsgSeqNum of a Logout that waits for the gap before it, or 0. A gap fill may skip that number. */
    private long logoutSeqNum;

    private long logonSeqNum;
    private long logonTimeMs;
    private long arrivalNs;
    private long lastReadNs;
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
        this.deliveryProbe = new DeliveryProbe(server, session, sender);
        this.readTimer = loop.createTimer(this::updateReading);
        this.logoutTimer = loop.createTimer(() -> logOut("the messages from MsgSeqNum " + session.getNextInboundSeqNum()
                + " were not resent before the Logout"));
        this.isReplayed = session.getLink()::knowsEarlierRequests;
        session.attach(this);
    }

    MessageSender getSender() {
        return sender;
    }

    /** See {@link DeliveryProbe#requestConfirmation}. */
    void requestConfirmation(long position) {
        if (!loggingOut) {
            deliveryProbe.requestConfirmation(position);
        }
    }

    void onLogon(Logon logon) {
        LOG.info("{} logged on with MsgSeqNum {}", account.credentials(), logon.msgSeqNum());
        sender.setReadsContraMember(logon.readsContraMember());
        boolean isInSequence = logon.resetsSeqNum() || logon.msgSeqNum() == session.getNextInboundSeqNum();
        if (isInSequence) {
            session.setNextInboundSeqNum(logon.msgSeqNum() + 1);
            gap.clear();
            queue.clear();
            logoutSeqNum = 0;
            logoutTimer.cancel();
        } else {
            queue.add(logon.msgSeqNum(), null, 0);
            gap.onEarlyMessage(logon.msgSeqNum(), false, loop.getNowNs());
            if (logon.nextExpectedSeqNum() != 0) {
                // The reply's NextExpectedMsgSeqNum replaces the ResendRequest.
                gap.startRequest(loop.getNowNs());
            }
        }
        sender.onLogonReceived(logon.nextExpectedSeqNum());
        session.sendLogon(logon);
        logonSeqNum = logon.msgSeqNum();
        logonTimeMs = logon.sendingTimeMs();
        heartbeats.start(logon.heartBtInt());
        deliveryProbe.start(SECONDS.toNanos(logon.heartBtInt()));
        requestMissingMessages();
    }

    void onMessage(Fields fields) {
        if (loggingOut) {
            return;
        }
        restartTimeouts();
        session.checkMemoryShare();
        // A cancel counts only if it is refused. The others are bounded by the session's open orders.
        if (fields.getMsgType() != FIX44MsgTypes.OrderCancelRequest) {
            session.getReadThrottle().chargeMessages(1);
        }
        long expectedSeqNum = session.getNextInboundSeqNum();
        receiveMessage(fields, transport.getArrivalNs());
        if (!queue.isEmpty()) {
            processQueuedMessages();
        }
        if (logoutSeqNum != 0 && session.getNextInboundSeqNum() > logoutSeqNum) {
            logOut(LOGOUT_CONFIRMATION_TEXT);
        } else if (logoutSeqNum != 0 && session.getNextInboundSeqNum() > expectedSeqNum) {
            logoutTimer.schedule(LOGOUT_RESEND_TIMEOUT_NS);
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
            deliveryProbe.stop();
            session.send(SessionMessages.createMessage(FIX44MsgTypes.Logout, cause));
            // The connection can stay open for its unread messages.
            session.startGracePeriod();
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
        deliveryProbe.stop();
        readTimer.cancel();
        logoutTimer.cancel();
        session.detach();
    }

    private void receiveMessage(Fields fields, long messageArrivalNs) {
        arrivalNs = messageArrivalNs;
        long msgSeqNum = fields.getInteger(FIX44Tags.MsgSeqNum, 0, Long.MAX_VALUE);
        try {
            sequenceMessage(fields, msgSeqNum);
        } catch (InvalidFieldException e) {
            server.getCounters().sessionRejectCount++;
            session.getReadThrottle().chargeMessages(1);
            server.getRequestParser().parseAlias(fields, account.session()).ifPresent(server.getInputs()::appendInput);
            session.send(SessionMessages.createReject(msgSeqNum, fields, e));
            if (Headers.endsSession(e)) {
                logOut(String.valueOf(e.getMessage()));
            }
        } catch (ProtocolException e) {
            logOut(String.valueOf(e.getMessage()));
        }
    }

    /** Processes the queued messages that are now in sequence. */
    private void processQueuedMessages() {
        while (!loggingOut && !transport.isClosed()) {
            InboundQueue.Message message = queue.advanceTo(session.getNextInboundSeqNum());
            if (message == null) {
                return;
            }
            if (message.body() == null) {
                session.setNextInboundSeqNum(message.seqNum() + 1);
                session.send(null);
            } else {
                receiveMessage(server.getReader().parseBody(message.body()), message.arrivalNs());
            }
        }
    }

    private void sequenceMessage(Fields fields, long msgSeqNum) {
        char msgType = fields.getMsgType();
        // A malformed flag must not throw here, because a message with a Reject takes its number too.
        boolean isResent = fields.hasValue(FIX44Tags.PossDupFlag, "Y");
        boolean isReset = msgType == FIX44MsgTypes.SequenceReset
                ? !fields.hasField(FIX44Tags.GapFillFlag) || fields.hasValue(FIX44Tags.GapFillFlag, "N")
                : msgType == FIX44MsgTypes.Logon && !isResent && fields.hasValue(FIX44Tags.ResetSeqNumFlag, "Y");
        long expectedSeqNum = session.getNextInboundSeqNum();
        if (isResent) {
            gap.onResentMessage(loop.getNowNs());
        }
        if (isReset) {
            processMessage(msgType, fields, msgSeqNum);
        } else if (msgSeqNum == expectedSeqNum) {
            session.setNextInboundSeqNum(msgSeqNum + 1);
            processMessage(msgType, fields, msgSeqNum);
        } else if (msgSeqNum > expectedSeqNum) {
            gap.onEarlyMessage(msgSeqNum, msgType == FIX44MsgTypes.Heartbeat && !isResent, loop.getNowNs());
            // Both ends would wait for each other if a ResendRequest waited for the gap to close.
            boolean isUrgent = msgType == FIX44MsgTypes.ResendRequest || msgType == FIX44MsgTypes.Logout;
            queue.add(msgSeqNum, isUrgent ? null : fields, arrivalNs);
            gapTimeMs = Math.max(gapTimeMs, fields.getEpochMilliOrZero(FIX44Tags.SendingTime));
            if (isUrgent) {
                processMessage(msgType, fields, msgSeqNum);
            }
        } else if (fields.isSet(FIX44Tags.PossDupFlag)) {
            checkHeader(fields);
        } else if (msgType == FIX44MsgTypes.ResendRequest) {
            // An engine that has lost its sequence numbers can still recover its reports. Its next message ends the
            // session.
            processMessage(msgType, fields, msgSeqNum);
        } else {
            throw Headers.createSeqNumException(msgSeqNum, expectedSeqNum);
        }
    }

    private void checkHeader(Fields fields) {
        Headers.checkHeader(fields, account.credentials().username(), loop.getClock());
    }

    private void processMessage(char msgType, Fields fields, long msgSeqNum) {
        checkHeader(fields);
        if (isNeverResent(msgType) && fields.isSet(FIX44Tags.PossDupFlag)) {
            session.send(null);
            return;
        }
        int refusedTag = server.getValidator().validate(fields);
        switch (msgType) {
            case FIX44MsgTypes.Heartbeat -> {
                if (fields.hasField(FIX44Tags.TestReqID)) {
                    deliveryProbe.onHeartbeat(fields.getValue(FIX44Tags.TestReqID));
                }
                session.send(null);
            }
            case FIX44MsgTypes.Reject, FIX44MsgTypes.BusinessMessageReject -> session.send(null);
            case FIX44MsgTypes.TestRequest -> session.send(SessionMessages.createTestReply(fields));
            case FIX44MsgTypes.ResendRequest -> {
                long beginSeqNum = fields.getInteger(FIX44Tags.BeginSeqNo, 1, Long.MAX_VALUE);
                long endSeqNum = fields.getInteger(FIX44Tags.EndSeqNo, 0, Long.MAX_VALUE);
                if (endSeqNum != 0 && endSeqNum < beginSeqNum) {
                    throw InvalidFieldException.forValue(FIX44Tags.EndSeqNo, "0 or at least BeginSeqNo");
                }
                sender.resend(beginSeqNum, endSeqNum == 0 ? Long.MAX_VALUE : endSeqNum);
                deliveryProbe.onResendRequest();
                session.send(null);
            }
            case FIX44MsgTypes.SequenceReset -> {
                fields.checkBoolean(FIX44Tags.GapFillFlag);
                session.setNextInboundSeqNum(
                        fields.getInteger(FIX44Tags.NewSeqNo, session.getNextInboundSeqNum(), Long.MAX_VALUE));
                session.send(null);
            }
            case FIX44MsgTypes.Logon -> onRepeatedLogon(Logon.parse(fields, refusedTag));
            case FIX44MsgTypes.Logout -> onLogout(msgSeqNum);
            default -> onApplicationMessage(msgType, fields, msgSeqNum, refusedTag);
        }
    }

    /**
     * FIX replaces these by a gap fill in a resend, and a resent one counts only for its MsgSeqNum. A SequenceReset
     * that answers a ResendRequest has PossDupFlag in both of its modes.
     */
    private static boolean isNeverResent(char msgType) {
        return switch (msgType) {
            case FIX44MsgTypes.Logon,
                    FIX44MsgTypes.Logout,
                    FIX44MsgTypes.Heartbeat,
                    FIX44MsgTypes.TestRequest,
                    FIX44MsgTypes.ResendRequest -> true;
            default -> false;
        };
    }

    private void onLogout(long msgSeqNum) {
        if (msgSeqNum < session.getNextInboundSeqNum()) {
            logOut(LOGOUT_CONFIRMATION_TEXT);
        } else if (logoutSeqNum == 0) {
            logoutSeqNum = msgSeqNum;
            logoutTimer.schedule(LOGOUT_RESEND_TIMEOUT_NS);
        }
    }

    private void onRepeatedLogon(Logon logon) {
        if (!logon.resetsSeqNum()) {
            throw new ProtocolException("a second Logon on a connection needs ResetSeqNumFlag (141)");
        }
        onLogon(logon);
    }

    private void onApplicationMessage(char msgType, Fields fields, long msgSeqNum, int refusedTag) {
        if (!RequestParser.isRequest(msgType)) {
            session.send(SessionMessages.createBusinessReject(
                    msgSeqNum,
                    fields,
                    BusinessRejectReasonValues.UnsupportedMessageType,
                    "the supported application messages are D, F, G, H, q, x and AF"));
        } else if (!account.protocol().isTrading()) {
            session.send(SessionMessages.createBusinessReject(
                    msgSeqNum, fields, BusinessRejectReasonValues.NotAuthorized, "a drop copy may not send requests"));
        } else {
            journalRequest(fields, msgSeqNum, refusedTag);
        }
    }

    private void journalRequest(Fields fields, long msgSeqNum, int refusedTag) {
        if (fields.isSet(FIX44Tags.PossDupFlag) || fields.isSet(FIX44Tags.PossResend)) {
            Headers.checkResendAge(fields, server.getDayAgeNs());
            arrivalNs -= Headers.getResendAgeNs(fields, gapTimeMs);
        }
        batchIndex = transport.getSocketArrivalNs() == batchArrivalNs ? batchIndex + 1 : 0;
        batchArrivalNs = transport.getSocketArrivalNs();
        boolean busy = RequestParser.isOrder(fields.getMsgType()) && refusesOrder(fields, msgSeqNum);
        if (busy) {
            server.getCounters().recordLocalBusyReply(account.session());
        }
        DirectBuffer input =
                server.getRequestParser().parse(fields, account.session(), refusedTag, busy, isReplayed, logonTimeMs);
        server.getRequestParser().setRouteNumber(session.getRouteNumbers().getRouteNumber(fields));
        server.getInputs().appendInput(input);
        server.getAdmission().onRequestAppended(arrivalNs, transport.getWaitStartNs());
    }

    private boolean refusesOrder(Fields fields, long msgSeqNum) {
        return precedesLogon(fields, msgSeqNum)
                || !session.getLink().isLoggedIn()
                || server.getAdmission().refusesOrder(arrivalNs, transport.getWaitStartNs(), batchIndex);
    }

    /** Such a message was lost with an earlier connection, perhaps in a node that has failed. */
    private boolean precedesLogon(Fields fields, long msgSeqNum) {
        return msgSeqNum < logonSeqNum
                && fields.isSet(FIX44Tags.PossDupFlag)
                && fields.getEpochMilli(FIX44Tags.OrigSendingTime) <= logonTimeMs;
    }

    private void requestMissingMessages() {
        long expectedSeqNum = session.getNextInboundSeqNum();
        if (!loggingOut && gap.tryStartRequest(expectedSeqNum, loop.getNowNs())) {
            session.send(SessionMessages.createResendRequest(expectedSeqNum));
        }
    }

    /**
     * Runs after each message, and periodically while reading is paused. Unanswered requests can pause it for as long
     * as a partition is down, and the member may have failed meanwhile, so its timeouts run on.
     */
    private void updateReading() {
        boolean isPaused = server.getInputs().isJournalFull(loop.getNowNs())
                || session.getReadThrottle().isPaused()
                || (transport.hasBacklog() && session.countUnsavedMessages() >= MAX_UNSAVED_BACKLOG_COUNT);
        if (isPaused) {
            restartTimeouts();
        }
        boolean hasCapacity = !isPaused && !server.getLimits().exceedsPendingRequestShare(account.session());
        if (!hasCapacity && loop.getNowNs() - lastReadNs > SECONDS.toNanos(MAX_UNREAD_SECONDS)) {
            logOut("too many unanswered requests to read a message within " + MAX_UNREAD_SECONDS + " s");
        }
        transport.setReadEnabled(hasCapacity);
        if (!hasCapacity && !transport.isClosed()) {
            readTimer.schedule(READ_PAUSE_NS);
        }
    }

    private void restartTimeouts() {
        lastReadNs = loop.getNowNs();
        heartbeats.onReceive();
    }
}
