package com.wakefield.wex.gateway;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.gateway.forwarding.PartitionClient;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.ReachabilityQueryDecoder;
import com.wakefield.wex.protocol.codec.ReachabilityQueryEncoder;
import com.wakefield.wex.protocol.codec.ReachabilityReplyDecoder;
import com.wakefield.wex.protocol.codec.ReachabilityReplyEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Asks the other gateways whose primaries they reach, and answers their queries. */
final class GatewayPeers {
    private final EventLoop loop;
    private final String nodeName;
    private final Credentials credentials;
    private final List<PartitionClient> partitions;
    private final Map<Endpoint, Peer> peersByEndpoint = new LinkedHashMap<>();
    private List<NodeConfig> peerNodes = List.of();

    GatewayPeers(EventLoop loop, ClusterConfig config, NodeConfig node, List<PartitionClient> partitions) {
        this.loop = loop;
        this.nodeName = node.name();
        this.credentials = config.getNodeCredentials(node);
        this.partitions = partitions;
        applyConfig(config);
    }

    void applyConfig(ClusterConfig config) {
        List<NodeConfig> newPeerNodes = config.getNodes(NodeKind.GATEWAY).stream()
                .filter(gateway -> !gateway.name().equals(nodeName))
                .toList();
        if (!newPeerNodes.equals(peerNodes)) {
            peerNodes = newPeerNodes;
            stopQueries();
        }
    }

    /** Returns the password of {@code username} if that is another gateway. */
    @Nullable
    String findPassword(String username) {
        return peerNodes.stream().anyMatch(peer -> peer.name().equals(username)) ? credentials.password() : null;
    }

    /** Returns the handler of a connection from another gateway, which passes on all but its queries. */
    ConnectionHandler createQueryHandler(BiConsumer<Connection, Frame> otherFrameHandler) {
        return new QueryHandler(otherFrameHandler);
    }

    /** Asks every peer, and connects to it first if necessary. */
    void sendQueries() {
        for (NodeConfig node : peerNodes) {
            peersByEndpoint
                    .computeIfAbsent(node.getEndpoint(Service.ORDER), Peer::new)
                    .sendQuery();
        }
    }

    void stopQueries() {
        peersByEndpoint.values().forEach(Peer::close);
        peersByEndpoint.clear();
    }

    boolean haveAllReplied() {
        return countReplies() == peerNodes.size();
    }

    /** Returns whether each peer has replied, or has refused or reset its last connection. */
    boolean haveAllRepliedOrRefused() {
        return peersByEndpoint.values().stream()
                        .filter(peer -> peer.refused || loop.getNowNs() < peer.replyExpiryNs)
                        .count()
                == peerNodes.size();
    }

    long countReplies() {
        return streamRecentReplies().count();
    }

    /** Returns whether a peer reaches the primary of {@code partition}, or knows of a gateway that does. */
    boolean isReachedByPeer(int partition) {
        return streamRecentReplies().anyMatch(reply -> reply.get(2 * partition) || reply.get(2 * partition + 1));
    }

    private Stream<BitSet> streamRecentReplies() {
        return peersByEndpoint.values().stream()
                .filter(peer -> loop.getNowNs() < peer.replyExpiryNs)
                .map(peer -> peer.reply);
    }

    private final class QueryHandler implements ConnectionHandler {
        private final BiConsumer<Connection, Frame> otherFrameHandler;

        QueryHandler(BiConsumer<Connection, Frame> otherFrameHandler) {
            this.otherFrameHandler = otherFrameHandler;
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (frame.getType() == ReachabilityQueryDecoder.TEMPLATE_ID) {
                sendReply(connection);
            } else {
                otherFrameHandler.accept(connection, frame);
            }
        }

        private void sendReply(Connection connection) {
            BitSet reachedPartitions = new BitSet();
            for (PartitionClient partition : partitions) {
                int bitIndex = 2 * partition.getIndex();
                reachedPartitions.set(bitIndex, partition.hasResponsivePrimary());
                reachedPartitions.set(bitIndex + 1, streamRecentReplies().anyMatch(reply -> reply.get(bitIndex)));
            }
            UnsafeBuffer payload = new UnsafeBuffer(reachedPartitions.toByteArray());
            connection.append(new ReachabilityReplyEncoder(), payload, 0, payload.capacity());
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {}
    }

    private final class Peer implements ConnectionHandler {
        private final Connector connector;

        /** See ReachabilityReply. */
        private BitSet reply = new BitSet();

        private long replyExpiryNs = Long.MIN_VALUE;
        private boolean refused;

        Peer(Endpoint endpoint) {
            connector = new Connector(loop, List.of(endpoint), ConnectionOptions.INTERNAL, credentials, this);
        }

        void close() {
            connector.close();
        }

        void sendQuery() {
            if (connector.getConnection().isOpen()) {
                connector.getConnection().append(new ReachabilityQueryEncoder());
            }
        }

        @Override
        public void onOpen(Connection connection) {
            sendQuery();
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (frame.getType() != ReachabilityReplyDecoder.TEMPLATE_ID) {
                throw frame.createUnexpectedTypeException();
            }
            ReachabilityReplyDecoder message = frame.decode(new ReachabilityReplyDecoder());
            byte[] payload = new byte[frame.getPayloadLength(message)];
            frame.getBuffer().getBytes(frame.getPayloadOffset(message), payload);
            reply = BitSet.valueOf(payload);
            replyExpiryNs = loop.getNowNs() + Timeouts.DEFAULTS.settlingTimeNs();
            refused = false;
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            refused = reason == DisconnectReason.CONNECTION_LOST;
        }
    }
}
