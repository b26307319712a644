package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.HeldLoginDecoder;
import com.wakefield.wex.protocol.codec.InputTimeDecoder;
import com.wakefield.wex.protocol.codec.InputTimeEncoder;
import com.wakefield.wex.protocol.codec.LinkProbeDecoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyDecoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyEncoder;
import com.wakefield.wex.protocol.codec.MarkInputDecoder;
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
import com.wakefield.wex.transport.LinkProber;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other gateways whose primaries they reach, and answers their queries. Gateways also keep copies of each
 * other's unsent logins and marks.
 */
final class GatewayPeers {
    private static final long MAX_REPLY_AGE_NS = MILLISECONDS.toNanos(500);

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
        partitions.forEach(partition -> partition
                .getHeldMarks()
                .setShareListener(() -> peersByEndpoint.values().forEach(peer -> peer.shareMarks(partition))));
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

    /** Returns the handler of a connection from another gateway. */
    ConnectionHandler createQueryHandler() {
        return new QueryHandler();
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
        /** The latest time at which the peer can have sent the logins that follow, on this gateway's clock. */
        private long sendTimeNs = Long.MAX_VALUE;

        @Override
        public void onFrame(Connection connection, Frame frame) {
            switch (frame.getType()) {
                case ReachabilityQueryDecoder.TEMPLATE_ID -> sendReply(connection);
                case HeldLoginDecoder.TEMPLATE_ID -> onHeldLogin(frame);
                case InputTimeDecoder.TEMPLATE_ID ->
                    sendTimeNs = frame.decode(new InputTimeDecoder()).expectedArrivalNs();
                case LinkProbeDecoder.TEMPLATE_ID ->
                    LinkProber.answerProbe(loop, connection, new LinkProbeReplyEncoder());
                default -> throw frame.createUnexpectedTypeException();
            }
        }

        private void onHeldLogin(Frame frame) {
            HeldLoginDecoder message = frame.decode(new HeldLoginDecoder());
            UnsafeBuffer input = new UnsafeBuffer(new byte[frame.getPayloadLength(message)]);
            input.putBytes(0, frame.getBuffer(), frame.getPayloadOffset(message), input.capacity());
            PartitionClient partition = partitions.get(message.partition());
            Frame inputFrame = new Frame().wrap(input, 0);
            if (inputFrame.getType() == MarkInputDecoder.TEMPLATE_ID) {
                partition.getHeldMarks().addSharedMark(inputFrame.decode(new MarkInputDecoder()));
            } else {
                partition.getLogins().addSharedInput(input, Math.min(sendTimeNs, loop.getNowNs()));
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

        /** By partition, the last result of {@link HeldMarks#shareMarks} on this connection. */
        private final long[] markShareNumbers = new long[partitions.size()];

        /** See ReachabilityReply. */
        private BitSet reply = new BitSet();

        private LinkProber prober;
        private long replyExpiryNs = Long.MIN_VALUE;
        private long lastShareNs;
        private boolean refused;

        Peer(Endpoint endpoint) {
            connector = new Connector(loop, List.of(endpoint), ConnectionOptions.INTERNAL, credentials, this);
            prober = new LinkProber(loop, connector.getConnection(), () -> {});
        }

        void close() {
            prober.stop();
            connector.close();
        }

        void sendQuery() {
            if (connector.getConnection().isOpen()) {
                connector.getConnection().append(new ReachabilityQueryEncoder());
                partitions.forEach(this::shareMarks);
                shareLogins(connector.getConnection());
            }
        }

        /**
         * A copy that is delayed must not seem newer than it is, so the logins wait until the peer's clock is known.
         */
        private void shareLogins(Connection connection) {
            if (!prober.isStarting()) {
                // The estimate of the peer's clock is too low by at most a round trip.
                long roundTripNs = prober.getEstimator().getBaseRoundTripNs();
                long earliestSendTimeNs = prober.computeArrivalNs(loop.getNowNs()) - prober.getPathDelayNs();
                connection.append(new InputTimeEncoder()).expectedArrivalNs(earliestSendTimeNs + roundTripNs);
                partitions.forEach(
                        partition -> partition.getLogins().shareInputs(connection, lastShareNs, roundTripNs));
                lastShareNs = loop.getNowNs();
            }
        }

        /** A peer that does not read gets only the latest marks, with a later query. */
        void shareMarks(PartitionClient partition) {
            Connection connection = connector.getConnection();
            if (connection.isOpen() && !connection.isWriteBlocked()) {
                int index = partition.getIndex();
                markShareNumbers[index] = partition.getHeldMarks().shareMarks(connection, markShareNumbers[index]);
            }
        }

        @Override
        public void onOpen(Connection connection) {
            // A mark must be written before the refusals that it covers.
            connection.prioritize();
            Arrays.fill(markShareNumbers, 0);
            lastShareNs = Long.MIN_VALUE;
            prober = new LinkProber(loop, connection, () -> {});
            prober.start();
            sendQuery();
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            switch (frame.getType()) {
                case ReachabilityReplyDecoder.TEMPLATE_ID -> onReachabilityReply(frame);
                case LinkProbeReplyDecoder.TEMPLATE_ID -> {
                    LinkProbeReplyDecoder probeReply = frame.decode(new LinkProbeReplyDecoder());
                    prober.onReply(probeReply.timeNs(), probeReply.maxQueuedNs(), connection.getArrivalNs());
                    shareLogins(connection);
                }
                default -> throw frame.createUnexpectedTypeException();
            }
        }

        private void onReachabilityReply(Frame frame) {
            ReachabilityReplyDecoder message = frame.decode(new ReachabilityReplyDecoder());
            byte[] payload = new byte[frame.getPayloadLength(message)];
            frame.getBuffer().getBytes(frame.getPayloadOffset(message), payload);
            reply = BitSet.valueOf(payload);
            replyExpiryNs = loop.getNowNs() + MAX_REPLY_AGE_NS;
            refused = false;
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            prober.stop();
            refused = reason == DisconnectReason.CONNECTION_LOST;
        }
    }
}
