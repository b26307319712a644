package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.config.AccessProtocol;
import com.wakefield.wex.config.Account;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.marketdata.conflation.SubscriberSession;
import com.wakefield.wex.marketdata.conflation.UpdateSink;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.BookUpdateBatchEncoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.FeedPingEncoder;
import com.wakefield.wex.protocol.codec.FeedPongDecoder;
import com.wakefield.wex.protocol.codec.FeedStatusEncoder;
import com.wakefield.wex.protocol.codec.OpenFeedDecoder;
import com.wakefield.wex.protocol.codec.SubscribeBookDecoder;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.protocol.codec.SubscribeRejectedEncoder;
import com.wakefield.wex.protocol.codec.UnsubscribeBookDecoder;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.ClientDrain;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Network;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Serves the conflated feed of feed.xml to subscribers and child relays. */
final class BinaryFeedServer implements Acceptor {
    private static final ConnectionOptions CONNECTION_OPTIONS = new ConnectionOptions(
            16 * 1024, FeedLimits.MAX_PENDING_BYTES, MILLISECONDS.toNanos(250), FeedLimits.IDLE_TIMEOUT_NS);

    /** Lets a child relay decode the start of a large round while its parent still encodes the rest. */
    private static final int FLUSH_THRESHOLD_BYTES = 16 * 1024;

    /** Child relays get the status this often, because heartbeats are too rare for their short silence timeout. */
    private static final long RELAY_STATUS_INTERVAL_NS = MILLISECONDS.toNanos(100);

    private final Conflator conflator;
    private final int tradingDay;
    private final Map<String, String> passwords = new HashMap<>();
    private final Set<String> relayUsernames;
    private final Set<Connection> connections = new LinkedHashSet<>();
    private final Set<Connection> relayConnections = new LinkedHashSet<>();
    private final BookFrames frames;
    private final Network.Listener listener;
    private final MutableDirectBuffer batchFrames = new ExpandableArrayBuffer();
    private final BookUpdateBatchEncoder batchEncoder = new BookUpdateBatchEncoder();
    private final FeedPingEncoder pingEncoder = new FeedPingEncoder();
    private final FeedPongDecoder pongDecoder = new FeedPongDecoder();
    private int batchLength;
    private boolean ready;

    BinaryFeedServer(EventLoop loop, ClusterConfig cluster, Endpoint endpoint, Conflator conflator) {
        this.conflator = conflator;
        this.frames = new BookFrames(conflator.getTopics());
        this.tradingDay = cluster.tradingDay();
        Stream.concat(
                        cluster.getAccounts(AccessProtocol.FEED).stream().map(Account::credentials),
                        cluster.getNodes(NodeKind.RELAY).stream().map(cluster::getNodeCredentials))
                .forEach(credentials -> passwords.put(credentials.username(), credentials.password()));
        this.relayUsernames = cluster.getNodes(NodeKind.RELAY).stream()
                .map(relay -> cluster.getNodeCredentials(relay).username())
                .collect(Collectors.toSet());
        loop.createTimer(() -> relayConnections.forEach(this::sendStatus)).scheduleRepeating(RELAY_STATUS_INTERVAL_NS);
        this.listener = loop.listen(endpoint, CONNECTION_OPTIONS, this);
    }

    /** Tells every client whether this node has all of its upstream, so that they can prefer a node that has. */
    void setReady(boolean ready) {
        if (this.ready != ready) {
            this.ready = ready;
            connections.forEach(this::sendStatus);
        }
    }

    /** Stops listening, and passes the clients to {@code drain}. */
    void startDrain(ClientDrain drain) {
        listener.close();
        drain.disconnectClients(connections, (client, cause) -> client.disconnect(DisconnectReason.CLOSED, cause));
    }

    @Override
    public @Nullable String findPassword(String username) {
        return passwords.get(username);
    }

    @Override
    public ConnectionHandler accept(Connection connection, String username) {
        if (conflator.reserveConnection()) {
            connections.add(connection);
            if (relayUsernames.contains(username)) {
                relayConnections.add(connection);
            }
            sendStatus(connection);
        } else {
            connection.disconnect(DisconnectReason.LIMIT_EXCEEDED, conflator.describeConnectionLimit());
        }
        return new SubscriberHandler(connection);
    }

    private void sendStatus(Connection connection) {
        connection.append(new FeedStatusEncoder()).tradingDay(tradingDay).ready(Booleans.encode(ready));
    }

    private final class SubscriberHandler implements ConnectionHandler, UpdateSink {
        private final Connection connection;
        private @Nullable SubscriberSession session;
        private int subscribedDepth;

        /** Only child relays get differences: other subscribers skip versions, so they rarely have the base. */
        private boolean isRelayLink;

        SubscriberHandler(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onFrame(Connection source, Frame frame) {
            if (session == null) {
                Conflation conflation = decodeOpenFeed(frame);
                subscribedDepth = conflation.depth();
                isRelayLink = subscribedDepth == Book.MAX_DEPTH && relayConnections.contains(connection);
                session = conflator.openSession(conflation, this);
                return;
            }
            switch (frame.getType()) {
                case FeedPongDecoder.TEMPLATE_ID ->
                    session.onPong(frame.decode(pongDecoder).position());
                case SubscribeBookDecoder.TEMPLATE_ID -> {
                    SubscribeBookDecoder request = frame.decode(new SubscribeBookDecoder());
                    session.subscribe(request.symbol(), request.minSequence());
                }
                case UnsubscribeBookDecoder.TEMPLATE_ID ->
                    session.unsubscribe(
                            frame.decode(new UnsubscribeBookDecoder()).symbol());
                default -> throw frame.createUnexpectedTypeException();
            }
        }

        @Override
        public void onClose(Connection source, DisconnectReason reason, String message) {
            if (connections.remove(connection)) {
                relayConnections.remove(connection);
                conflator.releaseConnection();
            }
            if (session != null) {
                session.close();
            }
        }

        @Override
        public void startBatch(int[] topicIndexes, int count) {
            if (isRelayLink) {
                frames.prefetchDifferences(topicIndexes, count);
            } else {
                frames.prefetchImages(topicIndexes, count, subscribedDepth);
            }
        }

        @Override
        public int sendBook(int topicIndex, int depth, long sentVersion, long changedSinceNs) {
            DirectBuffer update = isRelayLink
                    ? frames.getDifferenceOrImage(topicIndex, sentVersion, changedSinceNs)
                    : frames.getImage(topicIndex, depth, changedSinceNs);
            batchFrames.putBytes(batchLength, update, 0, update.capacity());
            batchLength += update.capacity();
            return update.capacity();
        }

        @Override
        public void endBatch() {
            if (batchLength == 0) {
                return;
            }
            if (isRelayLink) {
                connection.append(batchEncoder, batchFrames, 0, batchLength);
            } else {
                connection.appendFrames(batchFrames, 0, batchLength);
            }
            batchLength = 0;
            if (connection.getPendingBytes() >= FLUSH_THRESHOLD_BYTES) {
                connection.flush();
            }
        }

        @Override
        public void sendPing(long position) {
            endBatch();
            connection.append(pingEncoder).position(position);
        }

        @Override
        public void sendRejection(long symbol, SubscribeRejectReason reason) {
            connection.append(new SubscribeRejectedEncoder()).symbol(symbol).reason(reason);
        }

        private static Conflation decodeOpenFeed(Frame frame) {
            if (frame.getType() != OpenFeedDecoder.TEMPLATE_ID) {
                throw frame.createUnexpectedTypeException();
            }
            OpenFeedDecoder request = frame.decode(new OpenFeedDecoder());
            try {
                return new Conflation(request.depth(), request.intervalMs());
            } catch (IllegalArgumentException e) {
                throw new ProtocolException("OpenFeed: " + e.getMessage());
            }
        }
    }
}
