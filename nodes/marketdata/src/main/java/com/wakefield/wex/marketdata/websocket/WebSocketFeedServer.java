package com.wakefield.wex.marketdata.websocket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.MoveSchedule;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.marketdata.conflation.EncodingCache;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.marketdata.conflation.FeedQuotas;
import com.wakefield.wex.marketdata.conflation.Readiness;
import com.wakefield.wex.marketdata.conflation.SubscriberSession;
import com.wakefield.wex.marketdata.conflation.SubscriptionRequests;
import com.wakefield.wex.marketdata.conflation.UpdateSink;
import com.wakefield.wex.marketdata.directory.DirectoryAccess;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.auth.CredentialLease;
import com.wakefield.wex.transport.auth.HandshakeScheduler;
import com.wakefield.wex.transport.auth.UnauthenticatedConnections;
import com.wakefield.wex.transport.node.ClientDrain;
import com.wakefield.wex.transport.tcp.OutputBuffer;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.security.MessageDigest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the conflated feed as JSON over WebSocket. Credit travels in WebSocket's own ping and pong frames, which every
 * client answers in stream order, so a stock client gets the same bound on staleness as the binary feed.
 */
public final class WebSocketFeedServer {
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(500);
    private static final long LOGIN_TIMEOUT_NS = SECONDS.toNanos(15);
    private static final long KEEPALIVE_INTERVAL_NS = SECONDS.toNanos(5);

    /** A client may answer only one of the pings that it reads together. This delay bounds the rate of the repeats. */
    private static final long PING_REPEAT_DELAY_NS = MILLISECONDS.toNanos(50);

    private static final int PARSED_CHARACTERS_PER_STEP = 8;

    private final EventLoop loop;
    private final Conflator conflator;
    private final int tradingDay;
    private final BooleanSupplier hasFresherSibling;
    private final UpdateJsonEncoder updateEncoder = new UpdateJsonEncoder();
    private final DirectoryJsonEncoder directoryEncoder = new DirectoryJsonEncoder();
    private final EncodingCache encodings;
    private final @Nullable TlsServer tls;
    private final UnauthenticatedConnections<WebSocketConnection> unauthenticated =
            new UnauthenticatedConnections<>(WebSocketConnection::disconnectForRetry);
    private final byte[] loggedInMessage;
    private final byte[] heartbeatMessage = FeedJson.encodeHeartbeat();
    private final byte[] moveMessage = FeedJson.encodeMove();
    private final Set<Subscriber> subscribers = new LinkedHashSet<>();
    private final OutputBuffer sharedOutput = new OutputBuffer();
    private final Network.Listener listener;
    private Map<String, Account> accountsByUsername = Map.of();
    private Readiness readiness = Readiness.STARTING;

    /** While {@code hasFresherSibling} holds, the clients are told to move, each after a random delay. */
    public WebSocketFeedServer(
            EventLoop loop,
            ClusterConfig cluster,
            Endpoint endpoint,
            Conflator conflator,
            BooleanSupplier hasFresherSibling) {
        this.hasFresherSibling = hasFresherSibling;
        this.loop = loop;
        this.conflator = conflator;
        this.encodings = new EncodingCache(conflator.getTopics(), updateEncoder::encodeBook);
        this.tls = cluster.tls()
                .createServerContext(Service.WEBSOCKET)
                .map(context -> new TlsServer(context, new HandshakeScheduler(loop, "websocket-tls")))
                .orElse(null);
        this.tradingDay = cluster.tradingDay();
        this.loggedInMessage = FeedJson.encodeLoggedIn(cluster.tradingDay());

        setAccounts(cluster.getAccounts(AccessProtocol.FEED));
        // Otherwise the first client's login would pause every other subscriber.
        WebSocketCodec.loadClasses();
        FeedRequest.loadParserClasses();
        listener = loop.getNetwork().listen(endpoint, Subscriber::new);
    }

    /** Tells a client to move when another relay has become better for it, or when it logs in. */
    public void setReadiness(Readiness readiness) {
        if (!this.readiness.equals(readiness) || readiness.dependsOnSubscriptions()) {
            this.readiness = readiness;
            subscribers.forEach(Subscriber::sendMoveIfNeeded);
        }
    }

    /** Stops listening, and passes the clients to {@code drain}. */
    public void startDrain(ClientDrain drain) {
        listener.close();
        drain.disconnectClients(
                subscribers,
                (subscriber, cause) -> subscriber.connection.disconnect(WebSocketCloseStatus.SERVICE_RESTART, cause));
    }

    /** Tells every client why its connection ends, before the relay starts the next day. */
    public void endDay() {
        subscribers.forEach(subscriber -> subscriber.connection.disconnect(
                WebSocketCloseStatus.ENDPOINT_UNAVAILABLE,
                "trading day " + tradingDay + " has ended; connect again for the next one"));
    }

    /** Replaces the feed accounts, and disconnects the subscribers whose account is not among them. */
    public void setAccounts(List<Account> accounts) {
        accountsByUsername = accounts.stream()
                .collect(Collectors.toMap(account -> account.credentials().username(), account -> account));
        for (Subscriber subscriber : subscribers) {
            Account account = subscriber.account;
            if (account != null
                    && !account.equals(
                            accountsByUsername.get(account.credentials().username()))) {
                subscriber.connection.disconnect(FeedLimits.ACCOUNT_CHANGED);
            }
        }
    }

    private @Nullable Account findAccount(String username, String password) {
        Account account = accountsByUsername.get(username);
        return account != null
                        && MessageDigest.isEqual(
                                account.credentials().password().getBytes(UTF_8), password.getBytes(UTF_8))
                ? account
                : null;
    }

    private final class Subscriber implements WebSocketConnection.Listener, UpdateSink {
        private final WebSocketConnection connection;
        private final Timer checkTimer = loop.createTimer(this::checkTimeouts);
        private final Timer keepaliveTimer = loop.createTimer(this::repeatPing);
        private final Timer creditTimer = loop.createTimer(this::repeatPingWithoutCredit);
        private long lastPingPosition;
        private @Nullable SubscriberSession session;
        private FeedQuotas.@Nullable Reservation reservation;
        private @Nullable DirectoryAccess directory;
        private @Nullable Account account;
        private long deadlineNs;
        private boolean sentSinceCheck;
        private boolean hasSentMove;
        private boolean hasProbed;

        /** When to tell the client of a fresher relay, or {@code Long.MAX_VALUE} while there is none. */
        private long moveTimeNs = Long.MAX_VALUE;

        Subscriber(Socket socket) {
            connection = new WebSocketConnection(loop, socket, tls, sharedOutput, this);
            setDeadline(LOGIN_TIMEOUT_NS);
            checkTimer.scheduleRepeating(CHECK_INTERVAL_NS);
            unauthenticated.add(connection);
            subscribers.add(this);
        }

        @Override
        public void onText(String text) {
            SubscriberSession target = session;
            if (target == null) {
                onLogin(new FeedRequest(text));
            } else {
                target.getRequests().addTask(text.length() * Character.BYTES, () -> runRequest(target, text));
            }
        }

        @Override
        public void onPong(long position) {
            if (session != null) {
                setDeadline(FeedLimits.IDLE_TIMEOUT_NS);
                session.onPong(position);
                if (!session.hasCredit() && !creditTimer.isScheduled()) {
                    creditTimer.schedule(PING_REPEAT_DELAY_NS);
                }
            }
        }

        @Override
        public void onInputBuffered(int byteCount) {
            if (session != null
                    && reservation != null
                    && !reservation.trySetInputBytes(
                            byteCount + session.getRequests().getQueuedBytes())) {
                connection.disconnectForRetry(reservation.describeInputRefusal());
            }
        }

        @Override
        public void onOutputBuffered(int byteCount) {
            if (reservation != null && !reservation.trySetOutputBytes(byteCount)) {
                connection.disconnectForRetry(reservation.describeOutputRefusal());
            }
        }

        @Override
        public void onClose() {
            unauthenticated.remove(connection);
            subscribers.remove(this);
            checkTimer.cancel();
            keepaliveTimer.cancel();
            creditTimer.cancel();
            if (session != null) {
                session.close();
            }
            if (reservation != null) {
                reservation.releaseAll();
            }
        }

        @Override
        public void sendBook(DirectBuffer json, long changedSinceNs) {
            connection.appendText(json);
            sentSinceCheck = true;
        }

        @Override
        public void sendConfirmation(long timeNs) {
            connection.appendText(updateEncoder.encodeConfirmation(
                    timeNs, requireNonNull(session).getExtraIntervalMs()));
        }

        @Override
        public void sendPing(long position) {
            lastPingPosition = position;
            connection.appendPing(position);
        }

        @Override
        public void flush() {
            connection.flush();
        }

        @Override
        public void sendRejection(long symbol, SubscribeRejectReason reason) {
            connection.sendText(FeedJson.encodeRejection(symbol, reason));
        }

        /** Returns the request's cost in steps. */
        private int runRequest(SubscriberSession target, String text) {
            int stepCount = 1 + text.length() / PARSED_CHARACTERS_PER_STEP;
            try {
                FeedRequest request = new FeedRequest(text);
                switch (request.getText("type")) {
                    case "subscribe" -> onSubscribe(target.getRequests(), request);
                    case "unsubscribe" -> {
                        request.checkFieldNames("symbols");
                        request.getSymbols().forEach(target.getRequests()::unsubscribe);
                    }
                    case "directory" -> {
                        request.checkFieldNames("after");
                        sendDirectoryPage(request.getOptionalSymbol("after"));
                        stepCount += DirectoryAccess.PAGE_STEP_COUNT;
                    }
                    case "probe" -> {
                        request.checkFieldNames("time_ms");
                        target.onProbe(request.getProbeTimeNs());
                        // The first books then have an age as they arrive.
                        hasProbed = hasProbed || target.trySendConfirmation();
                    }
                    default -> connection.disconnect("type must be subscribe, unsubscribe, directory or probe");
                }
            } catch (IllegalArgumentException e) {
                connection.disconnect(String.valueOf(e.getMessage()));
            }
            connection.reportBufferedInput();
            return stepCount;
        }

        private void onSubscribe(SubscriptionRequests requests, FeedRequest request) {
            request.checkFieldNames("symbols", "min_sequences", "trading_day");
            Map<Long, Long> minSequences = request.getMinSequences(tradingDay);
            for (long symbol : request.getSymbols()) {
                if (symbol == Symbols.ALL) {
                    minSequences.forEach(requests::subscribe);
                }
                requests.subscribe(symbol, minSequences.getOrDefault(symbol, 0L));
            }
        }

        private void sendDirectoryPage(long afterSymbol) {
            directory = directory == null ? new DirectoryAccess(conflator) : directory;
            DirectBuffer page = directory.tryReadPage(afterSymbol, loop.getNowNs());
            if (page == null) {
                connection.disconnectForRetry(DirectoryAccess.LIMIT_TEXT);
            } else {
                connection.sendText(directoryEncoder.encodePage(conflator.getSymbolDirectory(), page));
            }
        }

        private void onLogin(FeedRequest request) {
            if (!request.getText("type").equals("login")) {
                throw new IllegalArgumentException("type must be login");
            }
            request.checkFieldNames("username", "password", "depth", "interval_ms");
            Conflation conflation = request.getConflation();
            if (loop.getCredentialLease().hasExpired()) {
                connection.disconnectForRetry(CredentialLease.EXPIRY_TEXT);
                return;
            }
            account = findAccount(request.getText("username"), request.getText("password"));
            if (account == null) {
                connection.disconnect("unknown username or wrong password");
                return;
            }
            reservation = conflator
                    .getAccountQuotas()
                    .tryReserve(account.credentials().username());
            if (reservation == null) {
                connection.disconnectForRetry(conflator.getAccountQuotas().describeConnectionRefusal());
            } else {
                unauthenticated.remove(connection);
                connection.removeInputLimit();
                session = conflator.openSession(conflation, encodings, this, reservation);
                setDeadline(FeedLimits.IDLE_TIMEOUT_NS);
                keepaliveTimer.scheduleRepeating(KEEPALIVE_INTERVAL_NS);
                connection.sendText(loggedInMessage);
                sendMoveIfNeeded();
            }
        }

        private void sendMoveIfNeeded() {
            boolean shouldMove = session != null
                    && (loop.getNowNs() >= moveTimeNs || readiness.shouldMove(readiness.getUsedPartitions(session)));
            if (shouldMove && !hasSentMove) {
                connection.sendText(moveMessage);
            }
            hasSentMove = shouldMove;
        }

        private void updateMoveTime() {
            if (!hasFresherSibling.getAsBoolean()) {
                moveTimeNs = Long.MAX_VALUE;
            } else if (moveTimeNs == Long.MAX_VALUE) {
                moveTimeNs = loop.getNowNs() + loop.getRandom().nextLong(MoveSchedule.REQUESTED_SPREAD_NS);
            }
            sendMoveIfNeeded();
        }

        private void repeatPing() {
            connection.appendPing(lastPingPosition);
            connection.flush();
        }

        private void repeatPingWithoutCredit() {
            if (session != null && !session.hasCredit()) {
                repeatPing();
            }
        }

        private void setDeadline(long timeoutNs) {
            deadlineNs = loop.getClock().getMonotonicNs() + timeoutNs;
        }

        private void checkTimeouts() {
            if (loop.getNowNs() >= deadlineNs) {
                connection.disconnectForRetry("no " + (session == null ? "login" : "pong") + " within the timeout");
            } else if (session != null && !sentSinceCheck && session.hasCredit() && !session.trySendConfirmation()) {
                // Without credit, books may be withheld, and a heartbeat would present the old ones as current.
                connection.sendText(heartbeatMessage);
            }
            sentSinceCheck = false;
            updateMoveTime();
        }
    }
}
