package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.fix.connection.FixTransport;
import com.wakefield.wex.fix.message.MessageFormatter;
import com.wakefield.wex.fix.state.StoredMessageReader;
import com.wakefield.wex.fix.store.MessageStore;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a session's stored messages to its connection. Live messages, a slow reader's backlog and resends all come
 * from the {@link MessageStore}, so only saved messages leave, and a member that stops reading costs bounded memory.
 */
final class MessageSender {
    private static final int MAX_PENDING_BYTES = 256 * 1024;
    private static final int MAX_MESSAGES_PER_TURN = 256;
    private static final int MAX_CAUGHT_UP_LAG = 4_096;
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(10);
    private static final long CLOSE_TIMEOUT_NS = SECONDS.toNanos(2);

    /** The reply to a Logon waits this long for the native login, so that the member's first order is not busy. */
    private static final long MAX_LOGON_DELAY_NS = SECONDS.toNanos(3);

    private static final long NONE = 0;

    private final SessionServer server;
    private final EventLoop loop;
    private final ActiveSession session;
    private final FixTransport transport;
    private final MessageFormatter formatter;
    private final Timer retryTimer;
    private final Frame message = new Frame();
    private MessageFormatter.Target target;
    private @Nullable StoredMessageReader reader;
    private long nextSeqNum;
    private long nextExpectedSeqNum;
    // A resend that must follow the reply to a Logon, which has not been sent yet.
    private long deferredBeginSeqNum = Long.MAX_VALUE;
    private long deferredEndSeqNum;
    private long unsentLogonSeqNum = NONE;
    private long resendSeqNum = NONE;
    private long resendEndSeqNum;
    private long gapStartSeqNum = NONE;
    private long logonDeadlineNs;
    private long lastSentNs;
    private long closePosition = Long.MAX_VALUE;
    private boolean scheduled;

    MessageSender(SessionServer server, ActiveSession session, FixTransport transport) {
        Account account = session.getAccount();
        this.server = server;
        this.loop = server.getLoop();
        this.session = session;
        this.transport = transport;
        this.formatter = server.getFormatter();
        this.target = new MessageFormatter.Target(
                account.credentials().username(), !account.protocol().isTrading(), false);
        this.retryTimer = loop.createTimer(this::schedule);
        this.logonDeadlineNs = loop.getNowNs() + MAX_LOGON_DELAY_NS;
    }

    void setReadsContraMember(boolean readsContraMember) {
        target = new MessageFormatter.Target(target.compId(), target.isDropCopy(), readsContraMember);
    }

    long getLastSentNs() {
        return lastSentNs;
    }

    /** Returns whether the Logon has been answered and no resend is in progress. */
    boolean isSendingNewMessages() {
        return reader != null && unsentLogonSeqNum == NONE && resendSeqNum == NONE;
    }

    /** Returns whether the member has read all but a few of its messages. */
    boolean isCaughtUp() {
        return reader != null && isSendingNewMessages() && !reader.hasMessage(nextSeqNum + MAX_CAUGHT_UP_LAG);
    }

    /** Makes the messages from {@code seqNum} follow the next Logon without a ResendRequest, unless it is 0. */
    void onLogonReceived(long seqNum) {
        unsentLogonSeqNum = Long.MAX_VALUE;
        nextExpectedSeqNum = seqNum;
    }

    /** Continues with the Logon that is about to be stored as {@code logonSeqNum}. */
    void startAt(long logonSeqNum) {
        if (reader != null) {
            // A reset in the middle of a connection is about to take the numbers of these.
            appendMessages(reader);
        }
        reader = new StoredMessageReader(
                server.getReplica().getStateMachine(),
                server.getState(session.getAccount()),
                server.getBlockLoader(),
                this::schedule);
        nextSeqNum = logonSeqNum;
        unsentLogonSeqNum = logonSeqNum;
        resendSeqNum = NONE;
        gapStartSeqNum = NONE;
    }

    /** Resends the messages from {@code beginSeqNum} to {@code endSeqNum} that have been sent, ahead of new ones. */
    void resend(long beginSeqNum, long endSeqNum) {
        if (unsentLogonSeqNum != NONE) {
            deferredBeginSeqNum = Math.min(deferredBeginSeqNum, beginSeqNum);
            deferredEndSeqNum = Math.max(deferredEndSeqNum, endSeqNum);
            return;
        }
        long lastSeqNum = Math.min(endSeqNum, nextSeqNum - 1);
        if (beginSeqNum > lastSeqNum) {
            return;
        }
        finishGap();
        resendEndSeqNum = resendSeqNum == NONE ? lastSeqNum : Math.max(resendEndSeqNum, lastSeqNum);
        resendSeqNum = resendSeqNum == NONE ? beginSeqNum : Math.min(resendSeqNum, beginSeqNum);
        schedule();
    }

    /** Closes the connection once the messages of all inputs so far are written. */
    void closeAfterJournaledMessages() {
        closePosition = server.getReplica().getEndPosition();
        loop.createTimer(transport::close).schedule(CLOSE_TIMEOUT_NS);
    }

    void schedule() {
        if (!scheduled) {
            scheduled = true;
            server.schedule(this);
        }
    }

    void sendMessages() {
        scheduled = false;
        if (reader == null || transport.isClosed()) {
            return;
        }
        if (loop.getNowNs() >= logonDeadlineNs || session.getLink().isReady()) {
            logonDeadlineNs = 0;
            appendMessages(reader);
            transport.finishBatch();
            loop.refreshTime();
        }
        if (closePosition != Long.MAX_VALUE) {
            transport.flush();
        }
        if (hasUnsentMessages(reader) || (closePosition != Long.MAX_VALUE && transport.getPendingBytes() > 0)) {
            retryTimer.schedule(RETRY_DELAY_NS);
        } else if (server.getReplica().getAppliedPosition() > closePosition) {
            transport.close();
        }
    }

    private boolean hasUnsentMessages(StoredMessageReader source) {
        return resendSeqNum != NONE || source.hasMessage(nextSeqNum);
    }

    private void appendMessages(StoredMessageReader source) {
        for (int count = 0; hasUnsentMessages(source) && transport.getPendingBytes() < MAX_PENDING_BYTES; count++) {
            if (count == MAX_MESSAGES_PER_TURN) {
                schedule();
                return;
            }
            if (!source.tryRead(resendSeqNum == NONE ? nextSeqNum : resendSeqNum, message)) {
                return;
            }
            lastSentNs = loop.getNowNs();
            if (resendSeqNum == NONE) {
                appendNewMessage(source.getRoute(nextSeqNum), source.isPossResend(nextSeqNum));
            } else {
                appendResentMessage(source.getRoute(resendSeqNum), source.isPossResend(resendSeqNum));
            }
        }
    }

    private void appendNewMessage(String route, boolean possResend) {
        transport.append(
                formatter.format(target, nextSeqNum++, message, route, MessageFormatter.NOT_RESENT, possResend));
        server.getCounters().sentCount++;
        if (unsentLogonSeqNum == nextSeqNum - 1) {
            onLogonSent();
        }
    }

    private void onLogonSent() {
        // A member that expects the Logon itself has missed nothing.
        if (nextExpectedSeqNum != NONE && nextExpectedSeqNum < unsentLogonSeqNum) {
            resend(nextExpectedSeqNum, Long.MAX_VALUE);
        }
        unsentLogonSeqNum = NONE;
        resend(deferredBeginSeqNum, deferredEndSeqNum);
        deferredBeginSeqNum = Long.MAX_VALUE;
        deferredEndSeqNum = 0;
    }

    private void appendResentMessage(String route, boolean possResend) {
        if (formatter.isResendable(message)) {
            finishGap();
            transport.append(formatter.format(
                    target, resendSeqNum, message, route, StoredMessageReader.getTimestampNs(message), possResend));
            server.getCounters().resentCount++;
        } else if (gapStartSeqNum == NONE) {
            gapStartSeqNum = resendSeqNum;
        }
        if (++resendSeqNum > resendEndSeqNum) {
            finishGap();
            resendSeqNum = NONE;
        }
    }

    private void finishGap() {
        if (gapStartSeqNum != NONE) {
            transport.append(formatter.formatGapFill(target, gapStartSeqNum, resendSeqNum));
            gapStartSeqNum = NONE;
        }
    }
}
