package com.wakefield.wex.fix;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.FixReachabilityDecoder;
import com.wakefield.wex.protocol.codec.FixReachabilityEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.FailureDetector;
import com.wakefield.wex.transport.liveness.Move;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Measures how many partitions this node reaches through its best order gateway. That determines its priority in the
 * shard, and a primary hands over to a backup with a higher one. An outage that all nodes share changes nothing.
 */
final class ReachabilityMonitor {
    private static final Move MOVE =
            new Move(Move.Reason.UNREACHABLE, "that node reaches more partitions, or it cannot read old messages");
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(250);
    /** A handover disconnects every member, so it waits for the other nodes to notice a shared outage. */
    private static final int MIN_INFERIOR_CHECK_COUNT = 6;

    private static final ConnectionOptions OPTIONS =
            new ConnectionOptions(1024, 64 * 1024, CHECK_INTERVAL_NS, Timeouts.DEFAULTS.lingerNs());

    private final EventLoop loop;
    private final Replica<?> replica;
    private final int tradingDay;
    private final Credentials credentials;
    private final Map<Endpoint, Gateway> gateways = new LinkedHashMap<>();
    private int partitionCount;
    private int inferiorCheckCount;
    private boolean hasGateway;

    ReachabilityMonitor(EventLoop loop, Replica<?> replica, ClusterConfig config, NodeConfig node) {
        this.loop = loop;
        this.credentials = config.getNodeCredentials(node);
        this.replica = replica;
        this.tradingDay = config.tradingDay();
        onConfigChange(config);
        loop.createTimer(this::checkGateways).scheduleRepeating(CHECK_INTERVAL_NS);
    }

    int getPartitionCount() {
        return partitionCount;
    }

    /** Returns whether an order gateway responds, and no backup is about to take over. */
    boolean canServe() {
        return hasGateway && inferiorCheckCount < MIN_INFERIOR_CHECK_COUNT / 2;
    }

    void onConfigChange(ClusterConfig config) {
        List<Endpoint> endpoints = config.getNodes(NodeKind.GATEWAY).stream()
                .map(gateway -> gateway.getEndpoint(Service.ORDER))
                .toList();
        for (Endpoint endpoint : List.copyOf(gateways.keySet())) {
            if (!endpoints.contains(endpoint)) {
                requireNonNull(gateways.remove(endpoint)).connector.close();
            }
        }
        endpoints.forEach(endpoint -> gateways.computeIfAbsent(endpoint, Gateway::new));
    }

    private void checkGateways() {
        gateways.values().forEach(Gateway::sendQuery);
        updateCounts();
        Optional<Integer> successor = replica.getServingRole() == ReplicaRole.PRIMARY
                ? replica.findHigherPriorityBackupIndex()
                : Optional.empty();
        inferiorCheckCount = successor.isPresent() ? inferiorCheckCount + 1 : 0;
        if (successor.isPresent() && inferiorCheckCount % MIN_INFERIOR_CHECK_COUNT == 0) {
            replica.startHandover(successor.get(), MOVE);
        }
    }

    private void updateCounts() {
        hasGateway = false;
        partitionCount = 0;
        for (Gateway gateway : gateways.values()) {
            if (gateway.isResponsive) {
                hasGateway = true;
                partitionCount = Math.max(partitionCount, gateway.partitionCount);
            }
        }
    }

    private final class Gateway implements ConnectionHandler {
        private final Connector connector;
        private final FailureDetector failureDetector = new FailureDetector(
                loop,
                Timeouts.DEFAULTS.settlingTimeNs() + CHECK_INTERVAL_NS,
                () -> Long.MIN_VALUE,
                () -> this.isResponsive = false);
        private boolean isResponsive;
        private int partitionCount;

        Gateway(Endpoint endpoint) {
            connector = new Connector(loop, List.of(endpoint), OPTIONS, credentials, this);
        }

        @Override
        public void onOpen(Connection connection) {
            sendQuery();
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (frame.getType() != FixReachabilityDecoder.TEMPLATE_ID) {
                throw frame.createUnexpectedTypeException();
            }
            partitionCount = frame.decode(new FixReachabilityDecoder()).partitionCount();
            isResponsive = true;
            failureDetector.stop();
            updateCounts();
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            isResponsive = false;
            failureDetector.stop();
        }

        private void sendQuery() {
            if (connector.getConnection().isOpen()) {
                failureDetector.start();
                connector.getConnection().append(new FixReachabilityEncoder()).tradingDay(tradingDay);
            }
        }
    }
}
