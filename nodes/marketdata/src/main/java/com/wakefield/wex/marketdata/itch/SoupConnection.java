package com.wakefield.wex.marketdata.itch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.DeliveryOperations.ItchReaderState;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.marketdata.quota.Quota;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.auth.CredentialLease;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The server's end of one SoupBinTCP connection. A debug packet gives the cause of every rejection or disconnection.
 */
final class SoupConnection implements ByteConnection.Handler {
    /** A heartbeat follows each interval without output, so a reader can leave a frozen publisher within a second. */
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(100);

    private static final long IDLE_TIMEOUT_NS = SECONDS.toNanos(15);

    /**
     * How long a login waits for its sequence number, since a standby can be slightly behind a failed publisher. The
     * rejection has to arrive within 2 s.
     */
    private static final long SEQUENCE_TIMEOUT_NS = MILLISECONDS.toNanos(1_900);

    /** A reader closes at End of Session. Closing first could reset the connection before it has read that far. */
    private static final long END_OF_SESSION_TIMEOUT_NS = SECONDS.toNanos(2);

    /** The rest of one block of the log, and the next one. */
    private static final int READS_PER_BATCH = 2;

    private static final int LOGIN_LENGTH = SoupPackets.USERNAME_LENGTH
            + SoupPackets.PASSWORD_LENGTH
            + SoupPackets.SESSION_LENGTH
            + SoupPackets.SEQUENCE_LENGTH;

    private final SoupServer server;
    private final CredentialLease credentialLease;
    private final ByteConnection connection;
    private final Timer checkTimer;
    private final Timer sequenceTimer;
    private @Nullable PacketCursor cursor;
    private @Nullable Account account;
    private Quota.@Nullable Lease lease;
    private SoupServer.@Nullable CursorFactory cursorFactory;
    private String sessionName = "";
    private long requestedSequence;

    /** Falls with each check instead of with time, so that a pause of this process is not the reader's silence. */
    private long remainingTimeoutNs;

    private boolean isBehind;
    private boolean sentSinceCheck;
    private boolean sentEndOfSession;
    private boolean isEndAcknowledged;
    private boolean hasReaderClosedAfterEnd;

    SoupConnection(EventLoop loop, Socket socket, SoupServer server) {

        this.server = server;
        this.credentialLease = loop.getCredentialLease();
        this.connection = new ByteConnection(loop, socket, this);
        this.checkTimer = loop.createTimer(this::checkTimeouts);
        this.sequenceTimer = loop.createTimer(this::rejectSequence);
        checkTimer.scheduleRepeating(CHECK_INTERVAL_NS);
        setDeadline(IDLE_TIMEOUT_NS);
    }

    /** Returns whether a batch is available, and the socket has taken the previous one. */
    boolean hasBacklog() {
        return isBehind && connection.getPendingBytes() == 0 && !connection.isClosed();
    }

    /** Sends the next batch if the socket has taken the previous one. */
    void sendPackets() {
        if (connection.getPendingBytes() > 0 || sentEndOfSession) {
            return;
        }
        if (cursor == null) {
            tryAcceptLogin();
        }
        try {
            if (cursor != null) {
                appendBatch(cursor);
            }
            connection.flush();
            checkEndAcknowledged();
        } catch (PacketCursor.UnavailableException e) {
            disconnect(String.valueOf(e.getMessage()));
        }
    }

    /** Returns the account of a reader that has logged in. */
    Account getAccount() {
        return requireNonNull(account);
    }

    boolean readsFrom(SoupServer.CursorFactory factory) {
        return factory.equals(cursorFactory);
    }

    boolean isLoginAccepted() {
        return cursor != null;
    }

    ItchReaderState getReaderState() {
        return new ItchReaderState(
                getAccount().credentials().username(), !connection.isClosed(), hasReaderClosedAfterEnd);
    }

    void disconnect(String cause) {
        appendPacket(SoupPackets.DEBUG, cause);
        connection.flush();
        connection.close();
    }

    @Override
    public void onInput(ByteBuffer input) {
        while (input.remaining() >= Short.BYTES && !connection.isClosed()) {
            int length = SoupPackets.getPacketLength(input, input.position());
            if (length < SoupPackets.HEADER_LENGTH || length > ByteConnection.INPUT_CAPACITY) {
                disconnect("packet has " + length + " bytes, expected 3 to " + ByteConnection.INPUT_CAPACITY);
            } else if (length > input.remaining()) {
                return;
            } else {
                onPacket(input.slice(input.position() + Short.BYTES, length - Short.BYTES));
                input.position(input.position() + length);
            }
        }
    }

    @Override
    public void onEndOfInput() {
        checkEndAcknowledged();
        hasReaderClosedAfterEnd = isEndAcknowledged;
    }

    @Override
    public void onClose() {
        checkTimer.cancel();
        sequenceTimer.cancel();
        if (cursor != null) {
            cursor.close();
        }
        if (lease != null) {
            lease.releaseAll();
        }
        server.removeConnection(this);
    }

    private void onPacket(ByteBuffer packet) {
        checkEndAcknowledged();
        // A reset would fail the reader's next heartbeat, and the next day may not serve the current session.
        if (cursor != null && (!isEndAcknowledged || server.isInCurrentSession(this))) {
            setDeadline(IDLE_TIMEOUT_NS);
        }
        int type = Byte.toUnsignedInt(packet.get());
        switch (type) {
            case SoupPackets.LOGIN_REQUEST -> onLogin(packet);
            case SoupPackets.LOGOUT_REQUEST -> {
                onEndOfInput();
                connection.close();
            }
            case SoupPackets.CLIENT_HEARTBEAT, SoupPackets.DEBUG -> {}
            default -> disconnect("unexpected packet type " + type);
        }
    }

    private void onLogin(ByteBuffer login) {
        if (account != null || login.remaining() < LOGIN_LENGTH) {
            disconnect(account != null ? "repeated login request" : "truncated login request");
            return;
        }
        String username = SoupPackets.readText(login, SoupPackets.USERNAME_LENGTH);
        String password = SoupPackets.readText(login, SoupPackets.PASSWORD_LENGTH);
        sessionName = SoupPackets.readText(login, SoupPackets.SESSION_LENGTH);
        String sequence = SoupPackets.readText(login, SoupPackets.SEQUENCE_LENGTH);
        cursorFactory = server.findCursorFactory(sessionName);
        Account loginAccount = server.findAccount(username, password);
        if (credentialLease.hasExpired()) {
            // A client takes a Login Rejected packet for final.
            disconnect(CredentialLease.EXPIRY_TEXT);
        } else if (loginAccount == null) {
            rejectLogin(SoupPackets.REJECT_NOT_AUTHORIZED, "unknown username or wrong password");
        } else if (!sequence.matches("0*\\d{0,18}")) {
            rejectLogin(SoupPackets.REJECT_SESSION_UNAVAILABLE, "the sequence number must be 1 to 18 digits");
        } else if (!tryAcquireQuota(loginAccount)) {
            rejectLogin(
                    SoupPackets.REJECT_SESSION_UNAVAILABLE,
                    server.getReaderQuota().describeRefusal("readers"));
        } else {
            account = loginAccount;
            server.addReader(this);
            requestedSequence = sequence.isEmpty() ? 0 : Long.parseLong(sequence);
            setDeadline(IDLE_TIMEOUT_NS);
            sequenceTimer.schedule(SEQUENCE_TIMEOUT_NS);
        }
    }

    private boolean tryAcquireQuota(Account loginAccount) {
        lease = server.getReaderQuota().openLease(loginAccount.credentials().username());
        return lease.tryAcquire(1);
    }

    private void appendBatch(PacketCursor source) {
        int readCount = 0;
        do {
            appendBytes(source.readBytes());
            isBehind = source.hasBacklog();
        } while (isBehind && ++readCount < READS_PER_BATCH);
        if (source.isAtEndOfSession()) {
            appendPacket(SoupPackets.END_OF_SESSION, "");
            sentEndOfSession = true;
        }
    }

    private void checkEndAcknowledged() {
        if (sentEndOfSession && !isEndAcknowledged && !connection.isClosed() && connection.isOutputAcknowledged()) {
            isEndAcknowledged = true;
            setDeadline(END_OF_SESSION_TIMEOUT_NS);
        }
    }

    private void tryAcceptLogin() {
        SoupServer.CurrentSession current = server.getCurrentSession();
        String refusal = server.isInCurrentSession(this)
                ? current.findRefusal(sessionName, requestedSequence)
                : requireNonNull(cursorFactory).findRefusal(sessionName, requestedSequence);
        if (refusal != null) {
            rejectLogin(SoupPackets.REJECT_SESSION_UNAVAILABLE, refusal);
            return;
        }
        cursor = requireNonNull(cursorFactory).tryOpenCursor(requestedSequence);
        if (cursor != null) {
            sequenceTimer.cancel();
            sessionName = server.isInCurrentSession(this) ? current.getName() : cursorFactory.resolveName(sessionName);
            appendPacket(
                    SoupPackets.LOGIN_ACCEPTED, sessionName + SoupPackets.formatSequence(cursor.getFirstSequence()));
            setDeadline(IDLE_TIMEOUT_NS);
        }
    }

    private void rejectSequence() {
        rejectLogin(
                SoupPackets.REJECT_SESSION_UNAVAILABLE,
                "sequence number " + requestedSequence + " is past the end, or this publisher is not current");
    }

    private void rejectLogin(String rejectCode, String cause) {
        appendPacket(SoupPackets.LOGIN_REJECTED, rejectCode);
        disconnect(cause);
    }

    private void setDeadline(long timeoutNs) {
        remainingTimeoutNs = timeoutNs;
    }

    private void checkTimeouts() {
        remainingTimeoutNs -= CHECK_INTERVAL_NS;
        checkEndAcknowledged();
        if (remainingTimeoutNs >= 0) {
            if (cursor != null && !sentSinceCheck && !sentEndOfSession && connection.getPendingBytes() == 0) {
                appendPacket(SoupPackets.SERVER_HEARTBEAT, "");
                connection.flush();
            }
            sentSinceCheck = false;
        } else if (sentEndOfSession) {
            connection.close();

        } else {
            disconnect("no " + (account != null ? "heartbeat" : "login request") + " within the timeout");
        }
    }

    private void appendPacket(char type, String text) {
        appendBytes(SoupPackets.encodePacket(type, text));
    }

    private void appendBytes(ByteBuffer bytes) {
        sentSinceCheck |= bytes.hasRemaining();
        connection.appendBytes(bytes);
    }
}
