package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.Service;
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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the members to move if this gateway cannot reach a partition that other gateways can. A partition that is down
 * for all is no reason to move, so the other gateways are asked first.
 */
final class IsolationDetector {
    private static final Logger LOG = LoggerFactory.getLogger(IsolationDetector.class);

    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(250);
    private static final int MAX_PEER_COUNT = 3;

    // Members who return have found no better gateway, so they are asked ever less often.
    private static final int MIN_ISOLATED_CHECK_COUNT = 3;
    private static final int MAX_ISOLATED_CHECK_COUNT = 128;

    private final EventLoop loop;
    private final List<PartitionClient> partitions;
    private final MemberConnections members;
    private final Credentials credentials;
    private final List<NodeConfig> peers;
    private final List<Connector> peerConnectors = new ArrayList<>();
    private final ConnectionHandler peerHandler = new PeerHandler();

    // The union of the replies since the last check, and that of the check before. See ReachabilityReply.
    private BitSet replies = new BitSet();
    private BitSet previousReplies = new BitSet();

    private boolean hasReply;
    private boolean hasRefusal;
    private int isolatedCheckCount;
    private int requiredCheckCount = MIN_ISOLATED_CHECK_COUNT;

    IsolationDetector(
            EventLoop loop,
            ClusterConfig config,
            NodeConfig node,
            List<PartitionClient> partitions,
            MemberConnections members) {
        this.loop = loop;
        this.partitions = partitions;
        this.members = members;
        this.credentials = config.getNodeCredentials(node);
        this.peers = config.getNodes(NodeKind.GATEWAY).stream()
                .filter(gateway -> !gateway.name().equals(node.name()))
                .collect(Collectors.toCollection(ArrayList::new));
        loop.createTimer(this::checkIsolation).scheduleRepeating(CHECK_INTERVAL_NS);
    }

    /** Returns the password of {@code username} if that is another gateway. */
    @Nullable
    String findPassword(String username) {
        return peers.stream().anyMatch(peer -> peer.name().equals(username)) ? credentials.password() : null;
    }

    /** Returns the handler of a connection from another gateway. */
    ConnectionHandler getPeerHandler() {
        return peerHandler;
    }

    private void checkIsolation() {
        if (partitions.stream().allMatch(PartitionClient::hasResponsivePrimary)) {
            requiredCheckCount = MIN_ISOLATED_CHECK_COUNT;
            stopQueries();
        } else if (peerConnectors.isEmpty()) {
            startQueries();
        } else {
            partitions.stream()
                    .filter(this::isIsolatedFrom)
                    .findFirst()
                    .ifPresentOrElse(this::onIsolated, () -> isolatedCheckCount = 0);
            peerConnectors.forEach(connector -> sendQuery(connector.getConnection()));
        }
        hasReply = false;
        hasRefusal = false;
        previousReplies = replies;
        replies = new BitSet();
    }

    private boolean isIsolatedFrom(PartitionClient partition) {
        if (partition.hasResponsivePrimary()) {
            return false;
        }
        if (hasReply) {
            return replies.get(2 * partition.getIndex()) || replies.get(2 * partition.getIndex() + 1);
        }
        // Silence points to this gateway's own network. If the others are down, members stay for any partition that
        // works.
        return !hasRefusal || partitions.stream().noneMatch(PartitionClient::hasResponsivePrimary);
    }

    private void onIsolated(PartitionClient partition) {
        if (++isolatedCheckCount >= requiredCheckCount && members.getCount() > 0) {
            LOG.warn("this gateway is cut off from partition {}; disconnecting the members", partition.getIndex());
            members.disconnectAll(
                    "this gateway cannot reach partition " + partition.getIndex() + "; connect to another one");
            requiredCheckCount = Math.min(2 * requiredCheckCount, MAX_ISOLATED_CHECK_COUNT);
            isolatedCheckCount = 0;
        }
    }

    private void startQueries() {
        if (!peers.isEmpty()) {
            Collections.rotate(peers, loop.getRandom().nextInt(peers.size()));
            for (NodeConfig peer : peers.subList(0, Math.min(peers.size(), MAX_PEER_COUNT))) {
                List<Endpoint> endpoint = List.of(peer.getEndpoint(Service.ORDER));
                peerConnectors.add(new Connector(loop, endpoint, ConnectionOptions.INTERNAL, credentials, peerHandler));
            }
        }
    }

    private void stopQueries() {
        isolatedCheckCount = 0;
        peerConnectors.forEach(Connector::close);
        peerConnectors.clear();
    }

    private static void sendQuery(Connection connection) {
        if (connection.isOpen()) {
            connection.append(new ReachabilityQueryEncoder());
        }
    }

    private void sendReply(Connection connection) {
        BitSet reachedPartitions = new BitSet();
        for (PartitionClient partition : partitions) {
            int bitIndex = 2 * partition.getIndex();
            reachedPartitions.set(bitIndex, partition.hasResponsivePrimary());
            reachedPartitions.set(bitIndex + 1, previousReplies.get(bitIndex));
        }
        UnsafeBuffer payload = new UnsafeBuffer(reachedPartitions.toByteArray());
        connection.append(new ReachabilityReplyEncoder(), payload, 0, payload.capacity());
    }

    private void onReply(Frame frame) {
        ReachabilityReplyDecoder reply = frame.decode(new ReachabilityReplyDecoder());
        byte[] payload = new byte[frame.getPayloadLength(reply)];
        frame.getBuffer().getBytes(frame.getPayloadOffset(reply), payload);
        replies.or(BitSet.valueOf(payload));
        hasReply = true;
    }

    /** Serves both ends of a connection between two gateways. */
    private final class PeerHandler implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            sendQuery(connection);
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            switch (frame.getType()) {
                case ReachabilityQueryDecoder.TEMPLATE_ID -> sendReply(connection);
                case ReachabilityReplyDecoder.TEMPLATE_ID -> onReply(frame);
                default -> throw frame.createUnexpectedTypeException();
            }
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            hasRefusal |= reason == DisconnectReason.CONNECTION_LOST;
        }
    }
}
