package com.wakefield.wex.replication.consensus;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.PeerStatusDecoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one connection to each of the other two replicas; the one with the higher index connects. A new connection
 * replaces the old one, so no message of a restarted or replaced process arrives after one of its successor.
 */
final class PeerSet implements Acceptor {
    private static final Logger LOG = LoggerFactory.getLogger(PeerSet.class);

    /** The protocol above the connections. */
    interface Handler {
        /**
         * {@code echoedNs} is the time in the last status on {@code connection}, which arrived at {@code arrivalNs}.
         */
        void sendStatus(Connection connection, long echoedNs, long arrivalNs);

        void onFrame(Peer peer, Frame frame);

        void onDisconnect(Peer peer);
    }

    private final EventLoop loop;
    private final ReplicaOptions options;
    private final Quorum quorum;
    private final ReplicaState state;
    private final Handler handler;
    private final List<Peer> peers;
    private final Map<String, Peer> connectingPeersByUsername = new HashMap<>();
    private final PeerStatusDecoder statusDecoder = new PeerStatusDecoder();
    private @Nullable FollowerServer followerServer;
    private boolean closed;

    PeerSet(EventLoop loop, ReplicaOptions options, ReplicaState state, Handler handler) {
        this.loop = loop;
        this.options = options;
        this.quorum = new Quorum(options.index());
        this.state = state;
        this.handler = handler;
        this.peers = IntStream.range(0, ReplicaOptions.REPLICA_COUNT)
                .filter(index -> index != options.index())
                .mapToObj(index -> new Peer(loop, index, options))
                .toList();
    }

    /** Connects to the peers and listens. Followers use the same port, and go to {@code followers}. */
    void start(FollowerServer followers) {
        followerServer = followers;
        Credentials credentials = new Credentials(options.getUsername(options.index()), options.secret());
        for (Peer peer : peers) {
            if (peer.getIndex() < options.index()) {
                List<Endpoint> endpoint = List.of(options.endpoints().get(peer.getIndex()));
                new Connector(loop, endpoint, ConnectionOptions.INTERNAL, credentials, new PeerHandler(peer));
            } else {
                connectingPeersByUsername.put(options.getUsername(peer.getIndex()), peer);
            }
        }
        loop.listen(options.endpoints().get(options.index()), ConnectionOptions.INTERNAL, this);
    }

    /** Ends the protocol for good. The current connections stay open, so that their pending output is delivered. */
    void close() {
        closed = true;
        for (Peer peer : peers) {
            peer.setConnection(null);
            handler.onDisconnect(peer);
        }
    }

    Quorum getQuorum() {
        return quorum;
    }

    List<Peer> getPeers() {
        return peers;
    }

    /** Returns the peer whose last status says that it is the primary of the current epoch. */
    @Nullable
    Peer findPrimary() {
        for (int index = 0; index < peers.size(); index++) {
            if (peers.get(index).isPrimaryOf(state.getEpoch())) {
                return peers.get(index);
            }
        }
        return null;
    }

    /** Returns whether a responding peer is neither recovering nor draining. */
    boolean hasPossibleSuccessor() {
        return peers.stream()
                .anyMatch(peer ->
                        peer.isAlive(loop.getNowNs()) && !peer.hasRole(ReplicaRole.RECOVERING) && !peer.isDraining());
    }

    /** Returns the round trip to the nearer live peer, which is all that a primary waits for, or 0 without one. */
    long getMinRoundTripNs() {
        long minNs = Long.MAX_VALUE;
        for (int index = 0; index < peers.size(); index++) {
            if (peers.get(index).isAlive(loop.getNowNs())) {
                minNs = Math.min(minNs, peers.get(index).getRoundTripNs());
            }
        }
        return minNs == Long.MAX_VALUE ? 0 : minNs;
    }

    void broadcastStatus() {
        for (Peer peer : peers) {
            if (peer.isConnected()) {
                sendStatus(peer);
            }
        }
    }

    /** Adopts the generations that a peer has forwarded, and disconnects any process that they supersede. */
    void adoptGenerations(IntUnaryOperator generationByIndex) {
        state.adoptGeneration(options.index(), generationByIndex.applyAsInt(options.index()));
        for (Peer peer : peers) {
            if (state.adoptGeneration(peer.getIndex(), generationByIndex.applyAsInt(peer.getIndex()))) {
                disconnect(peer, "replaced by generation " + state.getGeneration(peer.getIndex()));
            }
        }
    }

    @Override
    public @Nullable String findPassword(String username) {
        return connectingPeersByUsername.containsKey(username) || username.equals(FollowerOptions.USERNAME)
                ? options.secret()
                : null;
    }

    @Override
    public ConnectionHandler accept(Connection connection, String username) {
        Peer peer = connectingPeersByUsername.get(username);
        return peer == null ? requireNonNull(followerServer).accept(connection) : new PeerHandler(peer);
    }

    void disconnect(Peer peer, String cause) {
        if (peer.isConnected()) {
            LOG.info("disconnected from {}: {}", peer, cause);
            peer.getConnection().disconnect(DisconnectReason.CLOSED, cause);
            peer.setConnection(null);
            handler.onDisconnect(peer);
        }
    }

    private void sendStatus(Peer peer) {
        handler.sendStatus(peer.getConnection(), peer.getRemoteSentNs(), peer.getRemoteSentArrivalNs());
    }

    private final class PeerHandler implements ConnectionHandler {
        private final Peer peer;

        PeerHandler(Peer peer) {
            this.peer = peer;
        }

        @Override
        public void onOpen(Connection connection) {
            if (closed) {
                return;
            }
            connection.prioritize();
            handler.sendStatus(connection, 0, 0);
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (closed) {
                return;
            }
            if (frame.getType() == PeerStatusDecoder.TEMPLATE_ID) {
                onStatus(connection, frame.decode(statusDecoder), HistoryIds.decodePayload(frame, statusDecoder));
            } else if (!isCurrent(connection)) {
                throw frame.createUnexpectedTypeException();
            }
            if (isCurrent(connection)) {
                handler.onFrame(peer, frame);
            }
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            if (isCurrent(connection)) {
                disconnect(peer, message);
            }
        }

        private void onStatus(Connection connection, PeerStatusDecoder status, List<Long> parentHistoryIds) {
            adoptGenerations(status::generations);
            if (status.generations(peer.getIndex()) < state.getGeneration(peer.getIndex())) {
                connection.disconnect(DisconnectReason.LOGIN_REJECTED, "this replica has been replaced");
            } else if (isCurrent(connection)) {
                peer.onStatus(status, parentHistoryIds, loop.getNowNs());
            } else if (connection.isOpen()) {
                disconnect(peer, "superseded by a new connection");
                LOG.info("connected to {}", peer);
                peer.setConnection(connection);
                peer.onStatus(status, parentHistoryIds, loop.getNowNs());
                sendStatus(peer);
            }
        }

        private boolean isCurrent(Connection connection) {
            return peer.isConnected() && peer.getConnection() == connection;
        }
    }
}
