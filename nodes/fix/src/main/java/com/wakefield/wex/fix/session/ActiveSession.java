package com.wakefield.wex.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.admin.DeliveryOperations.Backlog;
import com.wakefield.wex.admin.DeliveryOperations.StreamEnd;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.fix.message.InvalidFieldException;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.fix.store.UnconfirmedReports;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the primary keeps for a session that has logged on today, across its connections. Its fields run ahead of the
 * {@link SessionState} by the inputs that are not saved yet.
 */
final class ActiveSession {
    private static final Logger LOG = LoggerFactory.getLogger(ActiveSession.class);
    private static final String DROP_COPY_LIMIT_TEXT =
            "this drop copy has exceeded its share of the FIX gateway's memory; use a native drop copy today";

    private final SessionServer server;
    private final NativeLink link;
    private final LookupRunner lookups;
    private final RouteNumbers routeNumbers;
    private final GracePeriod gracePeriod;
    private final GrowthThrottle readThrottle;
    private final GrowthThrottle listThrottle;
    private final Account account;
    private final ArrayDeque<LongConsumer> logonReplyActions = new ArrayDeque<>();
    private @Nullable Account configuredAccount;
    private @Nullable SessionProtocol protocol;
    private long nextInboundSeqNum;

    /** The position in {@link UnconfirmedReports} after the day's last report, or -1. Only refusals follow it. */
    private long dayEndPosition = -1;

    private int cancelOnDisconnectMs;
    private int unappliedLogonCount;

    private boolean restricted;
    private boolean stoppedAtLimit;

    /** {@code state} is null if the creation of the session is not applied yet. */
    ActiveSession(SessionServer server, Account account, @Nullable SessionState state) {
        this.server = server;
        this.account = account;
        this.configuredAccount = account;
        this.link = new NativeLink(server, account, this::stopDropCopyIfOverLimit);
        this.lookups = new LookupRunner(server, account);
        this.routeNumbers =
                new RouteNumbers(server.getInputs(), account.session(), state == null ? List.of() : state.listRoutes());
        this.gracePeriod = new GracePeriod(server.getLoop(), server.getInputs(), account.session());
        this.readThrottle = new GrowthThrottle(server.getLoop(), server.getLimits(), account.session());
        this.listThrottle = new GrowthThrottle(server.getLoop(), server.getLimits(), account.session());
        this.nextInboundSeqNum = state == null ? 1 : state.getNextInboundSeqNum();
        this.cancelOnDisconnectMs = state == null ? CancelOnDisconnect.OFF : state.getCancelOnDisconnectMs();
        link.logIn();
        if (state != null && state.hasDeferredInputs()) {
            lookups.schedule();
        }
        if (state == null || state.getGracePeriodStartNs() == 0) {
            journalLogoff();
        } else if (cancelOnDisconnectMs != CancelOnDisconnect.OFF) {
            gracePeriod.start(cancelOnDisconnectMs, server.getGracePeriodClock().getStartNs(state));
            gracePeriod.journalProgress();
        }
    }

    Account getAccount() {
        return account;
    }

    NativeLink getLink() {
        return link;
    }

    RouteNumbers getRouteNumbers() {
        return routeNumbers;
    }

    GrowthThrottle getReadThrottle() {
        return readThrottle;
    }

    GrowthThrottle getListThrottle() {
        return listThrottle;
    }

    LookupRunner getLookups() {
        return lookups;
    }

    /** Returns the protocol of the connection that is logged on, if there is one. */
    @Nullable
    SessionProtocol getProtocol() {
        return protocol;
    }

    long getNextInboundSeqNum() {
        return nextInboundSeqNum;
    }

    /** Returns the number of inbound MsgSeqNums whose inputs are not applied yet. */
    long countUnsavedMessages() {
        SessionState state = server.getReplica().getStateMachine().findSession(account.session());
        return nextInboundSeqNum - (state == null ? 1 : state.getNextInboundSeqNum());
    }

    /** The number becomes durable with the next input of the session. */
    void setNextInboundSeqNum(long seqNum) {
        nextInboundSeqNum = seqNum;
    }

    /** Journals the next inbound MsgSeqNum and, unless it is null, a message to send once that is saved. */
    void send(@Nullable Frame message) {
        server.getInputs().appendSessionInput(account.session(), nextInboundSeqNum, message);
    }

    void attach(SessionProtocol newProtocol) {
        protocol = newProtocol;
        gracePeriod.stop();
        server.getCounters().sessionCount++;
    }

    /** Starts the grace period, unless it has started since the last Logon. */
    void startGracePeriod() {
        gracePeriod.start(cancelOnDisconnectMs, server.getLoop().getNowNs());
    }

    void detach() {
        protocol = null;
        journalLogoff();
        server.getCounters().sessionCount--;
    }

    /** Throws if {@code logon} does not fit the session's state. */
    void checkLogon(Logon logon) {
        if (!logon.resetsSeqNum() && logon.msgSeqNum() < nextInboundSeqNum) {
            throw Headers.createSeqNumException(logon.msgSeqNum(), nextInboundSeqNum);
        }
        // This engine has sent messages on an earlier day with the same date, and would skip the News that voids it.
        if (nextInboundSeqNum == 1
                && logon.msgSeqNum() > 1
                && server.getDirectory().isDayRenumbered()) {
            throw Headers.createSeqNumException(logon.msgSeqNum(), SessionState.RESET_REQUIRED);
        }
        SessionState state = server.getReplica().getStateMachine().findSession(account.session());
        long nextSeqNum = state == null ? 1 : state.getMessageStore().getNextSeqNum();
        if (logon.nextExpectedSeqNum() > nextSeqNum) {
            throw InvalidFieldException.forValue(FIX44Tags.NextExpectedMsgSeqNum, "at most " + nextSeqNum);
        }
        if (isDropCopyOverLimit()) {
            throw new ProtocolException(DROP_COPY_LIMIT_TEXT);
        }
    }

    void sendLogon(Logon logon) {
        int previousMs = cancelOnDisconnectMs;
        if (account.protocol().isTrading()) {
            cancelOnDisconnectMs = logon.cancelOnDisconnectMs() == CancelOnDisconnect.OFF
                    ? server.getDirectory().getRules(account).cancelOnDisconnectMs()
                    : logon.cancelOnDisconnectMs();
        }
        unappliedLogonCount++;
        sendLogonReply(
                SessionMessages.createLogon(
                        logon.heartBtInt(),
                        logon.resetsSeqNum(),
                        cancelOnDisconnectMs,
                        logon.nextExpectedSeqNum() == 0 ? 0 : nextInboundSeqNum),
                this::onLogonApplied);
        if (cancelOnDisconnectMs != previousMs || stoppedAtLimit) {
            stoppedAtLimit = false;
            link.logIn();
        }
    }

    /** Journals {@code reply}. {@code action} gets its MsgSeqNum once it is saved. */
    void sendLogonReply(Frame reply, LongConsumer action) {
        logonReplyActions.add(action);
        send(reply);
    }

    void onLogonReplyApplied(long msgSeqNum) {
        logonReplyActions.remove().accept(msgSeqNum);
    }

    /** A drop copy holds the open orders of native sessions, which the shard cannot refuse. So it stops instead. */
    private void stopDropCopyIfOverLimit() {
        if (isDropCopyOverLimit()) {
            LOG.warn("stopped {}: {}", account.credentials(), DROP_COPY_LIMIT_TEXT);
            link.close();
            stoppedAtLimit = true;
            if (protocol != null) {
                protocol.logOut(DROP_COPY_LIMIT_TEXT);
            }
        }
    }

    /** Past its share, the session's orders and replaces are refused for the rest of the day. */
    void checkMemoryShare() {
        if (!restricted && account.protocol().isTrading() && server.getLimits().exceedsMemoryShare(account.session())) {
            restricted = true;
            LOG.warn("{} has used its share of fix_state_bytes, and can only cancel today", account.credentials());
            server.getInputs().appendRestriction(account.session());
        }
    }

    /** Counts the reports up to {@code ends} that the member has not confirmed, and asks it to confirm them. */
    Backlog pollBacklog(SessionState state, List<StreamEnd> ends) {
        UnconfirmedReports reports = state.getMessageStore().getUnconfirmedReports();
        long missingCount = ends.stream()
                .mapToLong(
                        end -> end.countReportsAfter(state.getStreamPositions().get(end.session(), end.partition())))
                .sum();
        long endPosition = missingCount > 0 || dayEndPosition < 0 ? reports.getEndPosition() : dayEndPosition;
        dayEndPosition = missingCount > 0 ? -1 : endPosition;
        if (protocol != null && reports.getConfirmedPosition() < dayEndPosition) {
            protocol.requestConfirmation(dayEndPosition);
        }
        return new Backlog(
                account.session(),
                protocol != null,
                missingCount + Math.max(0, endPosition - reports.getConfirmedPosition()));
    }

    void scheduleSending() {
        if (protocol != null) {
            protocol.getSender().schedule();
        }
    }

    /** Logs the member out if its password has changed or its account has been disabled. */
    void checkAccount() {
        Account previous = configuredAccount;
        configuredAccount =
                server.getDirectory().findAccount(account.credentials().username());
        if (configuredAccount != null && configuredAccount.session() != account.session()) {
            configuredAccount = null;
        }
        if (protocol != null && !Objects.equals(previous, configuredAccount)) {
            protocol.logOut("the exchange has changed or disabled this account");
        }
        if (configuredAccount == null) {
            link.close();
        } else if (previous == null) {
            link.logIn();
        }
    }

    void close() {
        gracePeriod.stop();
        lookups.close();
        link.close();
    }

    private boolean isDropCopyOverLimit() {
        return !account.protocol().isTrading() && server.getLimits().exceedsMemoryShare(account.session());
    }

    private void onLogonApplied(long msgSeqNum) {
        // An earlier Logon belongs to a connection that has closed since.
        if (--unappliedLogonCount == 0 && protocol != null) {
            protocol.getSender().startAt(msgSeqNum);
        }
    }

    private void journalLogoff() {
        startGracePeriod();
        gracePeriod.journalProgress();
    }
}
