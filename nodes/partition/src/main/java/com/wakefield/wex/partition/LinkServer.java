package com.wakefield.wex.partition;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.partition.admin.OpenOrderScanner;
import com.wakefield.wex.partition.admission.BacklogMonitor;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.ForwardLinkDecoder;
import com.wakefield.wex.protocol.codec.LinkProbeDecoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyEncoder;
import com.wakefield.wex.protocol.codec.LoginPresenceDecoder;
import com.wakefield.wex.protocol.codec.OpenLinkDecoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ScanOpenOrdersDecoder;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.LinkProber;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves the gateways and publishers that connect to a replica. A connection's first message says which it is. */
final class LinkServer implements Acceptor {

    private final EventLoop loop;
    private final ClusterConfig config;
    private final NodeConfig node;
    private final int partition;
    private final Replica<PartitionState> replica;
    private final Sequencer sequencer;
    private final ReportSubscriptions subscriptions;
    private final DisconnectMonitor disconnectMonitor;
    private final BacklogMonitor backlog;
    private final LoginFilter loginFilter;
    private final GatewayRoutes gatewayRoutes;
    private final List<Connection> connections = new ArrayList<>();
    private final List<GatewayLink> gatewayLinks = new ArrayList<>();
    private final LinkProbeReplyEncoder probeReplyEncoder = new LinkProbeReplyEncoder();
    private int forwarderCount;
    private long deliveredPosition;

    LinkServer(
            EventLoop loop,
            ClusterConfig config,
            NodeConfig node,
            Replica<PartitionState> replica,
            Sequencer sequencer,
            BacklogMonitor backlog) {
        this.loop = loop;
        this.config = config;
        this.node = node;
        this.partition = node.partition();
        this.replica = replica;
        this.sequencer = sequencer;
        this.disconnectMonitor = new DisconnectMonitor(loop, replica, sequencer);
        this.backlog = backlog;
        this.loginFilter = new LoginFilter(replica, disconnectMonitor);
        this.gatewayRoutes = new GatewayRoutes(loop, replica, disconnectMonitor);
        gatewayRoutes.applyConfig(config);
        // A pause during a longer sleep would count as a wait of the orders in the sockets and in the backlog.
        loop.enablePauseDetection(() -> forwarderCount > 0 || disconnectMonitor.hasLogins());
        this.subscriptions = new ReportSubscriptions(replica, new MatchTimer(loop));
    }

    /** Returns the journal position up to which reports may have been sent. */
    long getDeliveredPosition() {
        return deliveredPosition;
    }

    /** Returns whether a gateway takes its live reports from this replica. */
    boolean isSendingReports() {
        for (int index = 0; index < gatewayLinks.size(); index++) {
            if (gatewayLinks.get(index).getReportSender().isLive()) {
                return true;
            }
        }
        return false;
    }

    void onConfigChange(ClusterConfig newConfig) {
        gatewayRoutes.applyConfig(newConfig);
    }

    void onServingRoleChange() {
        subscriptions.observeStateMachine();
        if (replica.getServingRole() == ReplicaRole.RECOVERING) {
            gatewayLinks.forEach(link -> link.getReportSender().stopReports());
        }
        disconnectMonitor.onServingRoleChange();
        loginFilter.onServingRoleChange();
        gatewayRoutes.onServingRoleChange();
        backlog.onServingRoleChange();
        connections.forEach(this::sendStatus);
    }

    int doWork(long nowNs) {
        if (replica.getServingRole() == ReplicaRole.RECOVERING) {
            return 0;
        }
        int workCount = 0;
        boolean stalled = backlog.poll();
        long matcherWaitNs = backlog.getStandingWaitNs();
        for (int index = 0; index < gatewayLinks.size(); index++) {
            GatewayLink link = gatewayLinks.get(index);
            workCount += link.doWork(nowNs, matcherWaitNs, stalled);
            if (link.getReportSender().pollDelivery()) {
                deliveredPosition = replica.getAppliedPosition();
            }
        }
        return workCount;
    }

    /** See {@link ReportSubscriptions#logDeferredReports}. */
    int logDeferredReports() {
        return subscriptions.logDeferredReports();
    }

    @Override
    public String findPassword(String username) {
        return config.clusterSecret();
    }

    @Override
    public ConnectionHandler accept(Connection connection, String username) {
        connections.add(connection);
        sendStatus(connection);
        return new LinkHandler();
    }

    private void sendStatus(Connection connection) {
        replica.appendStatus(connection).tradingDay(config.tradingDay()).partition(partition);
    }

    private final class LinkHandler implements ConnectionHandler {
        private @Nullable GatewayLink gatewayLink;
        private @Nullable ConnectionHandler follower;
        private @Nullable LinkForwarder forwarder;

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (gatewayLink != null) {
                onGatewayFrame(gatewayLink, connection, frame);
            } else if (forwarder != null) {
                forwarder.forwardToTarget(frame);
            } else if (follower != null) {
                follower.onFrame(connection, frame);
            } else if (frame.getType() == OpenLinkDecoder.TEMPLATE_ID) {
                long linkId = frame.decode(new OpenLinkDecoder()).linkId();
                InputReceiver receiver =
                        new InputReceiver(loop, replica, sequencer, loginFilter, disconnectMonitor, backlog);
                gatewayLink = new GatewayLink(loop, replica, connection, linkId, receiver, subscriptions);
                gatewayLinks.add(gatewayLink);
                // Otherwise a whole window would be read before the first of its entries is replicated.
                connection.enableReadQuota();
                connection.prioritize();
                onGatewayFrame(gatewayLink, connection, frame);
            } else if (frame.getType() == ScanOpenOrdersDecoder.TEMPLATE_ID) {
                follower = new OpenOrderScanner(replica);
                follower.onFrame(connection, frame);
            } else if (frame.getType() == ForwardLinkDecoder.TEMPLATE_ID) {
                connections.remove(connection);
                forwarder = new LinkForwarder(loop, config, node, connection, frame.decode(new ForwardLinkDecoder()));
                forwarderCount++;
            } else {
                connections.remove(connection);
                follower = replica.getFollowerServer().adoptConnection(connection);
                follower.onFrame(connection, frame);
            }
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            connections.remove(connection);
            gatewayRoutes.onClose(connection);
            if (follower != null) {
                follower.onClose(connection, reason, message);
            }
            if (gatewayLink != null) {
                gatewayLink.getReportSender().close();
                gatewayLinks.remove(gatewayLink);
            }
            if (forwarder != null) {
                forwarder.close();
                forwarderCount--;
            }
        }

        private void onGatewayFrame(GatewayLink link, Connection connection, Frame frame) {
            if (frame.getType() == LinkProbeDecoder.TEMPLATE_ID) {
                LinkProber.answerProbe(
                        loop,
                        connection,
                        probeReplyEncoder,
                        replica.getAppliedPosition(),
                        gatewayRoutes.countRunningGateways(),
                        replica.getMachineDelayNs());
                return;
            }
            if (frame.getType() == LoginPresenceDecoder.TEMPLATE_ID) {
                // Cancel on disconnect must follow the orders of its login.
                link.releaseHeldOrders();
                gatewayRoutes.onLoginPresence(connection, frame.decode(new LoginPresenceDecoder()));
                return;
            }
            if (frame.getType() == OpenLinkDecoder.TEMPLATE_ID) {
                gatewayRoutes.onOpenLink(connection, frame.decode(new OpenLinkDecoder()));
            }
            link.onFrame(frame);
        }
    }
}
