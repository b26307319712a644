package com.wakefield.wex.client.itch;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.paritytrading.nassau.soupbintcp.SoupBinTCP;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClient;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClientStatusListener;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnresolvedAddressException;
import java.util.List;
import java.util.OptionalLong;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition's ITCH feed without gaps or repeats: first a GLIMPSE snapshot if there are servers for it, and
 * then the live messages, from whichever publisher serves them. It needs no event loop. One thread calls {@link #poll},
 * at least every ten seconds, or the publisher disconnects it.
 */
public final class ItchClient implements AutoCloseable {
    private static final String TRADES_ALIAS = "TRADES";
    private static final int SESSION_LENGTH = 10;
    private static final byte END_OF_SNAPSHOT = 'G';

    /** A publisher answers a login within 2 s. */
    private static final long SILENCE_TIMEOUT_NS = SECONDS.toNanos(3);

    /** A publisher sends something at least every 200 ms. This leaves time for one retransmission. */
    private static final long FAILOVER_TIMEOUT_NS = MILLISECONDS.toNanos(600);

    /** How long a publisher that is down may take to return with a session that the others lack. */
    private static final long OTHER_DAY_TIMEOUT_NS = SECONDS.toNanos(30);

    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(100);
    private static final long MAX_WAIT_MS = 100;

    private final ItchOptions options;
    private final ItchListener listener;
    private final Selector selector;
    private final NanoClock clock;
    private @Nullable Attempt attempt;

    /** Stays connected until another login is accepted, because all publishers may have paused. */
    private @Nullable Attempt silentAttempt;

    private String session;
    private long nextSequence;
    private long nextAttemptNs;
    private int serverIndex;

    /** Since the last accepted login. */
    private int failureCount;

    /** The session that a publisher has named in place of this client's, since the last accepted login. */
    private String replacementSession = "";
    /** The number of consecutive attempts that have failed for {@link SessionRefusal#namesAnotherDay}. */
    private int otherDayRefusalCount;

    /** Present while every answer since {@link #OTHER_DAY_TIMEOUT_NS} before it has been that refusal. */
    private OptionalLong otherDayDeadlineNs = OptionalLong.empty();

    /** The replacement is of an earlier day, which GLIMPSE does not serve, so it is read from sequence 1. */
    private boolean skipsSnapshot;

    /** Whether a publisher has said so since the last accepted login. */
    private boolean isDayLost;

    private boolean hasPartialSnapshot;

    public ItchClient(ItchOptions options, ItchListener listener) throws IOException {
        this(options, listener, System::nanoTime);
    }

    ItchClient(ItchOptions options, ItchListener listener, NanoClock clock) throws IOException {
        this.clock = clock;
        this.nextAttemptNs = clock.nanoTime();
        this.options = options;
        this.listener = listener;
        this.session = options.session();
        this.nextSequence = options.nextSequence();
        this.selector = Selector.open();
    }

    /** Returns the name of the session, or an empty string until there is a position to resume from. */
    public String getSession() {
        return session;
    }

    public long getNextSequence() {
        return nextSequence;
    }

    public boolean isClosed() {
        return !selector.isOpen();
    }

    /**
     * Connects if necessary, and passes on the messages of one read. After any exception, close the client.
     *
     * @param timeoutMs how long to wait for input at most; 0 returns at once
     * @throws IllegalStateException if a publisher refuses the credentials, the session is of another day and no
     *     publisher has it or those that may have it are down for 30 s, or the client is closed
     */
    public void poll(long timeoutMs) throws IOException {
        if (isClosed()) {
            throw new IllegalStateException("the ITCH client is closed");
        }
        if (attempt == null && clock.nanoTime() - nextAttemptNs >= 0) {
            // A replaced session is given up only once every publisher has been tried.
            attempt = new Attempt(session.isEmpty()
                    || (!replacementSession.isEmpty()
                            && failureCount >= options.servers().size()));
        }
        if (attempt == null || attempt.channel.isRegistered()) {
            if (timeoutMs > 0) {
                selector.select(Math.min(timeoutMs, MAX_WAIT_MS));
            } else {
                selector.selectNow();
            }
            if (silentAttempt != null && selector.selectedKeys().contains(silentAttempt.channel.keyFor(selector))) {
                resumeSilentAttempt();
            }
            selector.selectedKeys().clear();
        }
        Attempt current = attempt;
        if (current != null) {
            try {
                current.transferData();
            } catch (IOException | UnresolvedAddressException e) {
                current.fail(e.toString());
            }
        }
    }

    @Override
    public void close() {
        if (attempt != null) {
            attempt.disconnect();
        }
        closeSilentAttempt();
        CloseHelper.quietClose(selector);
    }

    private void resumeSilentAttempt() {
        if (attempt != null) {
            attempt.disconnect();
        }
        attempt = silentAttempt;
        silentAttempt = null;
        clearFailures();
    }

    private void closeSilentAttempt() {
        if (silentAttempt != null) {
            CloseHelper.quietClose(silentAttempt.channel);
            silentAttempt = null;
        }
    }

    private void clearFailures() {
        failureCount = 0;
        otherDayRefusalCount = 0;
        otherDayDeadlineNs = OptionalLong.empty();
        replacementSession = "";
        skipsSnapshot = false;
        isDayLost = false;
    }

    /** One connection. After it has ended, it ignores what Nassau still has in its buffer. */
    private final class Attempt implements SoupBinTCPClientStatusListener {
        private final boolean startsAnew;
        private final boolean isSnapshot;
        private final Endpoint server;
        private final SocketChannel channel = SocketChannel.open();
        private final LoginResponse response = new LoginResponse();
        private @Nullable SoupBinTCPClient client;
        private long lastInputNs = clock.nanoTime();
        private String snapshotSession = "";

        private boolean isInListener;

        Attempt(boolean startsAnew) throws IOException {
            this.startsAnew = startsAnew;
            this.isSnapshot =
                    startsAnew && !skipsSnapshot && !options.snapshotServers().isEmpty();
            List<Endpoint> servers = isSnapshot ? options.snapshotServers() : options.servers();
            this.server = servers.get(Math.floorMod(serverIndex, servers.size()));
        }

        void transferData() throws IOException {
            if (!channel.isRegistered()) {
                channel.configureBlocking(false).register(selector, SelectionKey.OP_CONNECT);
                channel.connect(new InetSocketAddress(server.host(), server.port()));
            }
            if (client == null && channel.finishConnect()) {
                channel.register(selector, SelectionKey.OP_READ);
                client = new SoupBinTCPClient(channel, this::onMessage, this);
                client.login(createLogin());
            }
            int length = 0;
            if (client != null) {
                length = response.isAccepted() ? receivePackets(client) : readLoginResponse();
            }
            if (length > 0) {
                lastInputNs = clock.nanoTime();
            }
            long silenceNs = clock.nanoTime() - lastInputNs;
            boolean isLive = attempt == this && response.isAccepted() && !isSnapshot;
            if (length < 0 || (!isLive && silenceNs > SILENCE_TIMEOUT_NS)) {
                fail(length < 0 ? "the publisher has closed the connection" : "the publisher is silent");
            } else if (isLive && silenceNs > FAILOVER_TIMEOUT_NS) {
                silentAttempt = this;
                attempt = null;
                recordFailure("the publisher is silent");
            } else if (client != null && attempt == this) {
                client.keepAlive();
            }
        }

        private int readLoginResponse() throws IOException {
            int length = response.readPacket(channel);
            if (response.isUnauthorized()) {
                throw new IllegalStateException(server + " has refused the password of "
                        + options.credentials().username());
            }
            if (response.isAccepted()) {
                onLoginAccepted(response.getSession(), response.getSequence());
            } else if (!response.getRejectCause().isEmpty()) {
                onLoginRejected(response.getRejectCause());
            }
            return length;
        }

        private void onLoginRejected(String cause) {
            if (SessionRefusal.REPLACED.matches(cause)) {
                String name = SessionRefusal.REPLACED.parseCurrentSession(cause);
                replacementSession = name.length() == SESSION_LENGTH ? name : "";
            }
            isDayLost |= SessionRefusal.LOST_DAY.matches(cause);
            fail(cause);
            long deadlineNs = otherDayDeadlineNs.orElse(clock.nanoTime() + OTHER_DAY_TIMEOUT_NS);
            otherDayDeadlineNs =
                    SessionRefusal.namesAnotherDay(cause) ? OptionalLong.of(deadlineNs) : OptionalLong.empty();
            if (isSnapshot && !replacementSession.isEmpty() && SessionRefusal.namesAnotherDay(cause)) {
                skipsSnapshot = true;
                otherDayRefusalCount = 0;
                otherDayDeadlineNs = OptionalLong.empty();
            } else if (otherDayRefusalCount >= options.servers().size()
                    || (otherDayDeadlineNs.isPresent() && clock.nanoTime() - deadlineNs >= 0)) {
                String refusedSession = replacementSession.isEmpty() ? session : replacementSession;
                if (isDayLost || !replacementSession.isEmpty()) {
                    session = isDayLost ? "" : replacementSession;
                    nextSequence = 1;
                    replacementSession = "";
                    listener.onReset();
                }
                throw new IllegalStateException("no publisher continues session " + refusedSession + ": " + cause);
            }
        }

        private void onLoginAccepted(String name, long sequence) throws IOException {
            closeSilentAttempt();
            clearFailures();
            if (startsAnew && name.equals(session)) {
                disconnect();
                return;
            }
            if (!isSnapshot && sequence != (startsAnew ? 1 : nextSequence)) {
                throw new IOException("Login Accepted has the unexpected sequence number " + sequence);
            }
            boolean voidsMessages = startsAnew && (hasPartialSnapshot || !session.isEmpty());
            hasPartialSnapshot = isSnapshot;
            snapshotSession = name;
            session = isSnapshot ? "" : name;
            nextSequence = startsAnew ? 1 : nextSequence;
            if (voidsMessages) {
                listener.onReset();
            }
        }

        @Override
        public void loginAccepted(SoupBinTCPClient source, SoupBinTCP.LoginAccepted accepted) throws IOException {
            throw new IOException("unexpected Login Accepted");
        }

        @Override
        public void loginRejected(SoupBinTCPClient source, SoupBinTCP.LoginRejected rejected) throws IOException {
            throw new IOException("unexpected Login Rejected");
        }

        /** The silence timeout is shorter, and does not count the time for which the caller has not polled. */
        @Override
        public void heartbeatTimeout(SoupBinTCPClient source) {}

        @Override
        public void endOfSession(SoupBinTCPClient source) {
            if (attempt == this && !isSnapshot) {
                close();
                listener.onEndOfSession();
            }
        }

        void fail(String cause) {
            if (attempt == this) {
                disconnect();
                recordFailure(cause);
            }
        }

        private void recordFailure(String cause) {
            serverIndex++;
            otherDayRefusalCount = SessionRefusal.namesAnotherDay(cause) ? otherDayRefusalCount + 1 : 0;
            nextAttemptNs =
                    clock.nanoTime() + (++failureCount < options.servers().size() ? 0 : RETRY_DELAY_NS);
            listener.onConnectionError(server, cause);
        }

        void disconnect() {
            attempt = null;
            CloseHelper.quietClose(channel);
        }

        /** Nassau reports some malformed packets with unchecked exceptions. The listener's own go to the caller. */
        private int receivePackets(SoupBinTCPClient source) throws IOException {
            try {
                return source.receive();
            } catch (BufferUnderflowException | IllegalArgumentException e) {
                if (isInListener) {
                    throw e;
                }
                throw new IOException("malformed SoupBinTCP packet", e);
            }
        }

        private void passMessage(long sequence, ByteBuffer message) {
            isInListener = true;
            listener.onMessage(sequence, message);
            isInListener = false;
        }

        private SoupBinTCP.LoginRequest createLogin() {
            SoupBinTCP.LoginRequest login = new SoupBinTCP.LoginRequest();
            login.setUsername(options.credentials().username());
            login.setPassword(options.credentials().password());
            String firstName = options.tradesOnly() ? TRADES_ALIAS : "";
            String newName = session.isEmpty() ? firstName : replacementSession;
            login.setRequestedSession(startsAnew ? newName : session);
            login.setRequestedSequenceNumber(startsAnew ? 1 : nextSequence);
            return login;
        }

        private void onMessage(ByteBuffer message) throws IOException {
            if (attempt != this) {
                return;
            }

            if (!isSnapshot) {
                passMessage(nextSequence++, message);
            } else if (!message.hasRemaining() || message.get(message.position()) != END_OF_SNAPSHOT) {
                passMessage(0, message);
            } else {
                String sequence =
                        US_ASCII.decode(message).toString().substring(1).strip();
                if (!sequence.matches("[1-9]\\d{0,17}")) {
                    throw new IOException("End of Snapshot has no valid sequence number");
                }
                session = snapshotSession;
                nextSequence = Long.parseLong(sequence);
                hasPartialSnapshot = false;
                disconnect();
            }
        }
    }
}
