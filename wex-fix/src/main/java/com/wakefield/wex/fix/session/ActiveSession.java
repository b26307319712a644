package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.Account;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.transport.Timer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the primary keeps for a session that has logged on today, across its connections. Its fields run ahead of the
 * {@link SessionState} by the inputs that are not saved yet.
 */
final class ActiveSession {
    private final SessionServer server;
    private final NativeLink link;
    private final Timer gracePeriodTimer;
    private final Account account;
    private @Nullable Account configuredAccount;
    private @Nullable SessionProtocol protocol;
    private long nextInboundSeqNum;
    private int cancelOnDisconnectMs;
    private int unappliedLogonCount;

    /** {@code state} is null if the creation of the session is not applied yet. */
    ActiveSession(SessionServer server, Account account, @Nullable SessionState state) {
        this.server = server;
        this.account = account;
        this.configuredAccount = account;
        this.link = new NativeLink(server, account);
        this.gracePeriodTimer =
                server.getLoop().createTimer(() -> server.getInputs().appendDisconnect(account.session()));
        this.nextInboundSeqNum = state == null ? 1 : state.getNextInboundSeqNum();
        this.cancelOnDisconnectMs = state == null ? CancelOnDisconnect.OFF : state.getCancelOnDisconnectMs();
        link.logIn();
        if (state == null || state.getGracePeriodStartNs() == 0) {
            startGracePeriod();
        } else {
            resumeGracePeriod(state.getGracePeriodStartNs());
        }
    }

    Account getAccount() {
        return account;
    }

    NativeLink getLink() {
        return link;
    }

    /** Returns the protocol of the connection that is logged on, if there is one. */
    @Nullable
    SessionProtocol getProtocol() {
        return protocol;
    }

    long getNextInboundSeqNum() {
        return nextInboundSeqNum;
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
        gracePeriodTimer.cancel();
        server.getCounters().sessionCount++;
    }

    void detach() {
        protocol = null;
        startGracePeriod();
        server.getCounters().sessionCount--;
    }

    void sendLogon(Logon logon) {
        int previousMs = cancelOnDisconnectMs;
        if (account.protocol().isTrading()) {
            cancelOnDisconnectMs = logon.cancelOnDisconnectMs() == CancelOnDisconnect.OFF
                    ? server.getDirectory().getRules(account).cancelOnDisconnectMs()
                    : logon.cancelOnDisconnectMs();
        }
        unappliedLogonCount++;
        send(SessionMessages.createLogon(logon.heartBtInt(), logon.resetsSeqNum(), cancelOnDisconnectMs));
        if (cancelOnDisconnectMs != previousMs) {
            link.logIn();
        }
    }

    void onLogonApplied(long msgSeqNum) {
        // An earlier Logon belongs to a connection that has closed since.
        if (--unappliedLogonCount == 0 && protocol != null) {
            protocol.getSender().startAt(msgSeqNum);
        }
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
        gracePeriodTimer.cancel();
        link.close();
    }

    private void startGracePeriod() {
        if (cancelOnDisconnectMs != CancelOnDisconnect.OFF) {
            server.getInputs().appendLogoff(account.session());
            gracePeriodTimer.schedule(MILLISECONDS.toNanos(cancelOnDisconnectMs));
        }
    }

    /** {@code startNs} is from an earlier primary's wall clock, which may be ahead of this one. */
    private void resumeGracePeriod(long startNs) {
        long elapsedNs = Math.max(0, server.getLoop().getClock().getWallClockNs() - startNs);
        gracePeriodTimer.schedule(Math.max(0, MILLISECONDS.toNanos(cancelOnDisconnectMs) - elapsedNs));
    }
}
