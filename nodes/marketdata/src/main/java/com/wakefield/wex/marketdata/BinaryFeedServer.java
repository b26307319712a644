package com.wakefield.wex.marketdata;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedConnector;
import com.wakefield.wex.client.feed.PartitionSet;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.marketdata.conflation.BookFrames;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.marketdata.conflation.FeedQuotas;
import com.wakefield.wex.marketdata.conflation.Readiness;
import com.wakefield.wex.marketdata.conflation.SubscriberSession;
import com.wakefield.wex.marketdata.conflation.UpdateSink;
import com.wakefield.wex.marketdata.datagram.DatagramServer;
import com.wakefield.wex.marketdata.datagram.DatagramSession;
import com.wakefield.wex.marketdata.directory.DirectoryAccess;
import com.wakefield.wex.marketdata.link.ChildLink;
import com.wakefield.wex.marketdata.link.ChildLinks;
import com.wakefield.wex.marketdata.link.ParentLink;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.BookAgeProbeDecoder;
import com.wakefield.wex.protocol.codec.DatagramOfferEncoder;
import com.wakefield.wex.protocol.codec.DatagramsStartedEncoder;
import com.wakefield.wex.protocol.codec.DirectoryRequestDecoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.FeedPingDecoder;
import com.wakefield.wex.protocol.codec.FeedPongDecoder;
import com.wakefield.wex.protocol.codec.FeedPongEncoder;
import com.wakefield.wex.protocol.codec.FeedStatusEncoder;
import com.wakefield.wex.protocol.codec.OpenDatagramsDecoder;
import com.wakefield.wex.protocol.codec.OpenFeedDecoder;
import com.wakefield.wex.protocol.codec.OpenRelayLinkDecoder;
import com.wakefield.wex.protocol.codec.StartDatagramsDecoder;
import com.wakefield.wex.protocol.codec.StopDatagramsDecoder;
import com.wakefield.wex.protocol.codec.SubscribeBookDecoder;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.protocol.codec.SubscribeRejectedEncoder;
import com.wakefield.wex.protocol.codec.UnsubscribeBookDecoder;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.HealthMeter;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.node.ClientDrain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Serves the conflated feed of feed.xml to subscribers and child relays. */
final class BinaryFeedServer implements Acceptor {
    /**
     * The connections' own heartbeats are rare, because a timer for each would cost more than {@link #sendHeartbeats}.
     */
    private static final ConnectionOptions CONNECTION_OPTIONS = new ConnectionOptions(
            4 * 1024, FeedLimits.MAX_PENDING_BYTES, SECONDS.toNanos(1), FeedLimits.IDLE_TIMEOUT_NS);

    /** A subscriber with an interval of 250 ms needs no heartbeats while its books change. */
    private static final long SUBSCRIBER_HEARTBEAT_NS = MILLISECONDS.toNanos(260);

    private static final long HEARTBEAT_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(10);

    /** Each check visits one in this many clients. */
    private static final int HEARTBEAT_CHECK_STRIDE = 3;

    /** Longer than a relay's own failover, and than the time after which it tells its clients to move. */
    private static final long BRIEF_OUTAGE_NS = MILLISECONDS.toNanos(300);

    /** A child relay chooses its parent by the status's {@code machineDelayUs}. */
    private static final long CHILD_STATUS_INTERVAL_NS = MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final Conflator conflator;
    private final int tradingDay;
    private final String clusterSecret;
    private final Map<String, Account> accountsByUsername = new HashMap<>();
    private final List<Client> clients = new ArrayList<>();
    private final BookFrames frames;
    private final ChildLinks childLinks;
    private final Network.Listener listener;
    private final DatagramServer datagramServer;
    private final HealthMeter healthMeter;
    private final Timer briefOutageTimer;
    private final FeedPongDecoder pongDecoder = new FeedPongDecoder();
    private final BookAgeProbeDecoder probeDecoder = new BookAgeProbeDecoder();
    private int firstCheckedIndex;
    private boolean hasFresherSibling;
    private Readiness readiness = Readiness.STARTING;
    private @Nullable Readiness directReadiness;
    private Set<String> childRelayNames = Set.of();

    BinaryFeedServer(EventLoop loop, ClusterConfig cluster, Endpoint endpoint, Conflator conflator) {
        this.loop = loop;
        this.conflator = conflator;
        this.frames = new BookFrames(conflator.getTopics());
        this.childLinks = new ChildLinks(loop, conflator);
        this.tradingDay = cluster.tradingDay();
        this.clusterSecret = cluster.clusterSecret();
        this.healthMeter = new HealthMeter(loop, HEARTBEAT_CHECK_INTERVAL_NS);
        this.briefOutageTimer = loop.createTimer(this::sendChangedStatuses);
        setAccounts(cluster.getAccounts(AccessProtocol.FEED));
        loop.addAgent(childLinks);
        loop.createTimer(this::onTick).scheduleRepeating(HEARTBEAT_CHECK_INTERVAL_NS);
        this.listener = loop.listen(endpoint, CONNECTION_OPTIONS, this);
        this.datagramServer = new DatagramServer(loop, endpoint, conflator, frames);
    }

    void collectMetrics(MetricSink sink) {
        datagramServer.collectMetrics(sink);
    }

    /**
     * Tells every client whether this node has all of its upstream, so that they can prefer a node that has. A brief
     * outage reaches subscribers only as stale marks, because two writes to each would delay the books after it.
     */
    void setReadiness(Readiness newReadiness) {
        Readiness previous = readiness;
        readiness = newReadiness;
        if (previous.isReady() && !newReadiness.isReady() && !newReadiness.differsFromSibling()) {
            briefOutageTimer.schedule(BRIEF_OUTAGE_NS);
            clients.stream().filter(client -> client.account == null).forEach(Client::sendStatus);
        } else if (!previous.equals(newReadiness) || newReadiness.dependsOnSubscriptions()) {
            briefOutageTimer.cancel();
            sendChangedStatuses();
        }
    }

    /**
     * Sets what this relay lacks without the partitions that it gets from siblings, or null if it gets none. All nodes
     * except {@code childRelayNames} are told that instead, so that links between siblings cannot form a cycle.
     */
    void setDirectReadiness(@Nullable Readiness directReadiness, Set<String> childRelayNames) {
        boolean hasChanged = !Objects.equals(this.directReadiness, directReadiness)
                || (directReadiness != null && !this.childRelayNames.equals(childRelayNames));
        this.directReadiness = directReadiness;
        this.childRelayNames = childRelayNames;
        if (hasChanged) {
            clients.stream().filter(client -> client.account == null).forEach(Client::sendStatus);
        }
    }

    /** Asks each client to move with {@code probability}, and every new one. 0 withdraws all such requests. */
    void requestMoves(double probability) {
        if (!hasFresherSibling && probability == 0) {
            return;
        }
        hasFresherSibling = probability > 0;
        for (Client client : clients) {
            boolean isMoveRequested = hasFresherSibling
                    && (client.isMoveRequested || loop.getRandom().nextDouble() < probability);
            if (client.isMoveRequested != isMoveRequested) {
                client.isMoveRequested = isMoveRequested;
                client.sendStatus();
            }
        }
    }

    /** Replaces the feed accounts, and disconnects the subscribers whose account is not among them. */
    void setAccounts(List<Account> accounts) {
        accountsByUsername.clear();
        accounts.forEach(account -> accountsByUsername.put(account.credentials().username(), account));
        for (Client client : clients) {
            Account account = client.account;
            if (account != null
                    && !account.equals(
                            accountsByUsername.get(account.credentials().username()))) {
                client.connection.disconnect(DisconnectReason.AUTHENTICATION_FAILED, FeedLimits.ACCOUNT_CHANGED);
            }
        }
    }

    /** Stops listening, and passes the clients to {@code drain}. */
    void startDrain(ClientDrain drain) {
        listener.close();
        drain.disconnectClients(
                clients, (client, cause) -> client.connection.disconnect(DisconnectReason.CLOSED, cause));
    }

    /** Any other username than an account's is a relay's, which may have been added after this node started. */
    @Override
    public String findPassword(String username) {
        Account account = accountsByUsername.get(username);
        return account == null ? clusterSecret : account.credentials().password();
    }

    @Override
    public boolean isRevocable(String username) {
        return accountsByUsername.containsKey(username);
    }

    @Override
    public int getOldestProtocolVersion(String username) {
        return accountsByUsername.containsKey(username) ? ProtocolVersion.OLDEST : ProtocolVersion.CURRENT;
    }

    @Override
    public boolean isolatesExceptions() {
        return true;
    }

    @Override
    public ConnectionHandler accept(Connection connection, String username) {
        Account account = accountsByUsername.get(username);
        FeedQuotas quotas = account == null ? conflator.getNodeQuotas() : conflator.getAccountQuotas();
        Client client = new Client(connection, username, account, quotas.tryReserve(username));
        if (client.reservation != null) {
            clients.add(client);
            client.sendStatus();
        } else {
            connection.disconnect(DisconnectReason.LIMIT_EXCEEDED, quotas.describeConnectionRefusal());
        }
        return client;
    }

    private void sendChangedStatuses() {
        clients.forEach(Client::sendStatusIfChanged);
    }

    /** The machine's delay leaves out round trips, which differ by child. */
    private void onTick() {
        healthMeter.recordTick(0);
        sendHeartbeats();
    }

    private void sendHeartbeats() {
        firstCheckedIndex = (firstCheckedIndex + 1) % HEARTBEAT_CHECK_STRIDE;
        for (int index = firstCheckedIndex; index < clients.size(); index += HEARTBEAT_CHECK_STRIDE) {
            Client client = clients.get(index);
            if (loop.getNowNs() >= client.heartbeatDueNs) {
                client.sendUpdatesOrHeartbeat();
            }
        }
    }

    /** A connection, which its first message makes a subscriber's session or a child relay's link. */
    private final class Client implements ConnectionHandler, UpdateSink, DatagramSession.Listener {
        private final Connection connection;
        private final String username;

        /** Null for a relay. */
        private final @Nullable Account account;

        /** Null if the connection was refused. */
        private final FeedQuotas.@Nullable Reservation reservation;

        private @Nullable SubscriberSession session;
        private @Nullable DatagramSession datagrams;
        private @Nullable ChildLink childLink;
        private @Nullable DirectoryAccess directory;
        private Readiness sentReadiness = Readiness.STARTING;
        private PartitionSet usedPartitions = PartitionSet.NONE;
        private boolean isMoveRequested = hasFresherSibling;
        private long heartbeatDueNs;
        private long lastStatusNs;

        Client(
                Connection connection,
                String username,
                @Nullable Account account,
                FeedQuotas.@Nullable Reservation reservation) {
            this.username = username;
            this.connection = connection;
            this.account = account;
            this.reservation = reservation;
        }

        @Override
        public void onFrame(Connection source, Frame frame) {
            if (session != null) {
                onSessionFrame(session, frame);
                checkInputQuota(session);
            } else if (childLink != null) {
                childLink.onFrame(connection, frame);
                if (loop.getNowNs() - lastStatusNs >= CHILD_STATUS_INTERVAL_NS) {
                    sendStatus();
                }
            } else if (frame.getType() == OpenFeedDecoder.TEMPLATE_ID) {
                session = openSession(frame);
            } else if (frame.getType() == OpenRelayLinkDecoder.TEMPLATE_ID && account == null) {
                childLink = childLinks.openLink(connection, this::getsDirectState);
            } else {
                throw frame.createUnexpectedTypeException();
            }
        }

        @Override
        public void onClose(Connection source, DisconnectReason reason, String message) {
            clients.remove(this);
            closeDatagrams();
            if (session != null) {
                session.close();
            } else if (childLink != null) {
                childLink.onClose(connection, reason, message);
            }
            if (reservation != null) {
                reservation.releaseAll();
            }
        }

        @Override
        public void sendBook(DirectBuffer encodedBook, long changedSinceNs) {
            frames.appendUpdate(requireNonNull(session).getEncodings(), encodedBook, changedSinceNs);
        }

        @Override
        public void sendUpdateTime(long timeNs) {
            frames.appendUpdateTime(timeNs);
        }

        @Override
        public void sendConfirmation(long timeNs) {
            frames.appendConfirmation(
                    timeNs, conflator.getLagMs(), requireNonNull(session).getExtraIntervalMs());
        }

        @Override
        public void sendPing(long position) {
            frames.appendPing(position);
        }

        @Override
        public void flush() {
            if (frames.flushTo(connection)) {
                postponeHeartbeat();
                checkOutputQuota();
            }
        }

        @Override
        public void sendRejection(long symbol, SubscribeRejectReason reason) {
            // An earlier version cannot decode that reason. Its library refuses the older book, and keeps its own as
            // stale.
            if (reason != SubscribeRejectReason.UNKNOWN_SEQUENCE
                    || connection.getProtocolVersion() >= FeedStatusEncoder.lagMsSinceVersion()) {
                connection.append(new SubscribeRejectedEncoder()).symbol(symbol).reason(reason);
            }
            checkOutputQuota();
        }

        @Override
        public void onDatagramSent(long maxHeartbeatDelayNs) {
            heartbeatDueNs = loop.getNowNs() + Math.min(SUBSCRIBER_HEARTBEAT_NS, maxHeartbeatDelayNs);
        }

        private void openDatagrams(SubscriberSession target, OpenDatagramsDecoder request) {
            closeDatagrams();
            datagrams = datagramServer.openSession(
                    request, connection.append(new DatagramOfferEncoder()), findPassword(username), target, this);
            checkOutputQuota();
        }

        private void startDatagrams(long token) {
            if (datagrams == null) {
                throw new ProtocolException("StartDatagrams must follow OpenDatagrams");
            }
            datagrams.start(token);
            connection.append(new DatagramsStartedEncoder());
            connection.setHeartbeatIntervalNs(FeedConnector.drawIdleHeartbeatIntervalNs(loop));
        }

        private void closeDatagrams() {
            if (datagrams != null) {
                datagrams.close();
                datagrams = null;
            }
        }

        private void queueDirectoryPage(SubscriberSession target, long afterSymbol) {
            target.getRequests().addTask(0, () -> {
                sendDirectoryPage(afterSymbol);
                return DirectoryAccess.PAGE_STEP_COUNT;
            });
        }

        private void sendDirectoryPage(long afterSymbol) {
            directory = directory == null ? new DirectoryAccess(conflator) : directory;
            DirectBuffer page = directory.tryReadPage(afterSymbol, loop.getNowNs());
            if (page == null) {
                connection.disconnect(DisconnectReason.LIMIT_EXCEEDED, DirectoryAccess.LIMIT_TEXT);
            } else {
                connection.appendFrames(page, 0, page.capacity());
                checkOutputQuota();
            }
        }

        private void checkInputQuota(SubscriberSession target) {
            if (reservation != null
                    && !reservation.trySetInputBytes(target.getRequests().getQueuedBytes())) {
                connection.disconnect(DisconnectReason.LIMIT_EXCEEDED, reservation.describeInputRefusal());
            }
        }

        private void checkOutputQuota() {
            if (reservation != null && !reservation.trySetOutputBytes(connection.getPendingBytes())) {
                connection.disconnect(DisconnectReason.LIMIT_EXCEEDED, reservation.describeOutputRefusal());
            }
        }

        private void sendStatusIfChanged() {
            if (!readiness.equals(sentReadiness) || !usedPartitions.equals(readiness.getUsedPartitions(session))) {
                sendStatus();
            }
        }

        private void sendStatus() {
            lastStatusNs = loop.getNowNs();
            sentReadiness = readiness;
            usedPartitions = readiness.getUsedPartitions(session);
            Readiness reportedReadiness = getsDirectState() ? requireNonNull(directReadiness) : readiness;
            DirectBuffer status = reportedReadiness.encodeStatus(
                    tradingDay,
                    usedPartitions,
                    conflator.getDeliveryLagMs(),
                    isMoveRequested,
                    healthMeter,
                    connection.getProtocolVersion());
            connection.appendFrames(status, 0, status.capacity());
            postponeHeartbeat();
        }

        private void sendUpdatesOrHeartbeat() {
            if (session != null) {
                session.runOverdueRound();
            }
            if (loop.getNowNs() < heartbeatDueNs) {
                return;
            }
            if (datagrams != null && datagrams.isStarted()) {
                datagrams.sendHeartbeatIfResponsive();
            } else if (isResponsive() && (session == null || !session.trySendConfirmation())) {
                connection.appendHeartbeat();
                postponeHeartbeat();
            }
        }

        /** A subscriber without credit has updates left to read, unless its pongs are lost and it should fail over. */
        private boolean isResponsive() {
            return session != null ? session.hasCredit() : childLink == null || childLink.isChildResponsive();
        }

        private boolean getsDirectState() {
            return directReadiness != null && account == null && !childRelayNames.contains(username);
        }

        private void postponeHeartbeat() {
            heartbeatDueNs =
                    loop.getNowNs() + (account == null ? ParentLink.HEARTBEAT_INTERVAL_NS : SUBSCRIBER_HEARTBEAT_NS);
        }

        private SubscriberSession openSession(Frame frame) {
            OpenFeedDecoder request = frame.decode(new OpenFeedDecoder());
            try {
                Conflation conflation = new Conflation(request.depth(), request.intervalMs());
                return conflator.openSession(
                        conflation, frames.getEncodings(request.formatVersion()), this, requireNonNull(reservation));
            } catch (IllegalArgumentException e) {
                throw new ProtocolException("OpenFeed: " + e.getMessage());
            }
        }

        private void onSessionFrame(SubscriberSession target, Frame frame) {
            switch (frame.getType()) {
                case FeedPongDecoder.TEMPLATE_ID ->
                    target.onPong(frame.decode(pongDecoder).position());
                case BookAgeProbeDecoder.TEMPLATE_ID ->
                    target.onProbe(frame.decode(probeDecoder).timeNs());
                case FeedPingDecoder.TEMPLATE_ID -> {
                    connection
                            .append(new FeedPongEncoder())
                            .position(frame.decode(new FeedPingDecoder()).position());
                    checkOutputQuota();
                }
                case SubscribeBookDecoder.TEMPLATE_ID -> {
                    SubscribeBookDecoder request = frame.decode(new SubscribeBookDecoder());
                    target.getRequests().subscribe(request.symbol(), request.minSequence());
                }
                case UnsubscribeBookDecoder.TEMPLATE_ID ->
                    target.getRequests()
                            .unsubscribe(
                                    frame.decode(new UnsubscribeBookDecoder()).symbol());
                case OpenDatagramsDecoder.TEMPLATE_ID ->
                    openDatagrams(target, frame.decode(new OpenDatagramsDecoder()));
                case StartDatagramsDecoder.TEMPLATE_ID ->
                    startDatagrams(frame.decode(new StartDatagramsDecoder()).token());
                case DirectoryRequestDecoder.TEMPLATE_ID ->
                    queueDirectoryPage(
                            target, frame.decode(new DirectoryRequestDecoder()).afterSymbol());
                case StopDatagramsDecoder.TEMPLATE_ID -> closeDatagrams();
                default -> throw frame.createUnexpectedTypeException();
            }
        }
    }
}
