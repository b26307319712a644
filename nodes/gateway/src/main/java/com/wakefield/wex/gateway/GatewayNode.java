package com.wakefield.wex.gateway;

import com.wakefield.wex.admin.DeliveryOperations;
import com.wakefield.wex.admin.DeliveryOperations.Backlogs;
import com.wakefield.wex.admin.DeliveryOperations.StreamEnd;
import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.ObservedEntry;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.admin.site.SiteTokens;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.gateway.balancing.ArrivalLog;
import com.wakefield.wex.gateway.balancing.LocalGateway;
import com.wakefield.wex.gateway.balancing.SessionBalancer;
import com.wakefield.wex.gateway.forwarding.PartitionClient;
import com.wakefield.wex.gateway.inquiry.RefusalLog;
import com.wakefield.wex.gateway.reports.RequestMeter;
import com.wakefield.wex.gateway.routing.Directory;
import com.wakefield.wex.gateway.session.LoginLimiter;
import com.wakefield.wex.gateway.session.MemberConnection;
import com.wakefield.wex.gateway.session.MemberConnections;
import com.wakefield.wex.gateway.session.RefusalVerifier;
import com.wakefield.wex.gateway.session.SessionRedirector;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.liveness.MoveLog;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.node.ClientDrain;
import com.wakefield.wex.transport.node.Node.Role;
import com.wakefield.wex.transport.timing.OrderLimits;
import com.wakefield.wex.transport.timing.RefusalCause;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Terminates members' connections and routes their requests to the partitions. A gateway stores nothing, so any gateway
 * can resume any session.
 */
public final class GatewayNode implements ManagedNode, Acceptor {
    /** Each connection has its own limits, but those of thousands of connections add up to more than a machine has. */
    public static final long MAX_TOTAL_BUFFERED_BYTES = 256 << 20;

    /** A buffer's capacity is up to twice its contents, and the rest of the gateway needs memory too. */
    private static final int MEMORY_SHARE_DIVISOR = 4;

    private final EventLoop loop;
    private final int dayCounter;
    private final Directory directory;
    private final List<PartitionClient> partitions;
    private final MemberConnections connections;
    private final LoginLimiter loginLimiter;
    private final RefusalVerifier refusalVerifier;
    private final RefusalLog refusalLog;
    private final RequestMeter requestMeter;
    private final GatewayPeers peers;
    private final MoveLog moveLog;
    private final ArrivalLog arrivalLog;
    private final SessionBalancer balancer;
    private final Network.Listener listener;
    private final ClientDrain drain;
    private final FixNodeHandler fixNodeHandler;

    public GatewayNode(EventLoop loop, ClusterConfig config, NodeConfig node) {
        this(
                loop,
                config,
                node,
                Math.min(MAX_TOTAL_BUFFERED_BYTES, Runtime.getRuntime().maxMemory() / MEMORY_SHARE_DIVISOR));
    }

    GatewayNode(EventLoop loop, ClusterConfig config, NodeConfig node, long maxTotalBufferedBytes) {
        this.loop = loop;
        this.dayCounter = config.day().dayCounter();
        this.directory =
                new Directory(config, new OrderLimits(loop, config.settings().transitAllowanceMs()));
        this.partitions = IntStream.range(0, config.getPartitionCount())
                .mapToObj(partition -> new PartitionClient(loop, config, node, partition, directory))
                .toList();
        this.refusalVerifier =
                new RefusalVerifier(loop, config.revision(), () -> IsolationDetector.isIsolated(partitions));
        this.moveLog = new MoveLog(loop);
        this.arrivalLog = new ArrivalLog(loop, moveLog);
        this.connections = new MemberConnections(
                loop,
                maxTotalBufferedBytes,
                refusalVerifier,
                new SessionRedirector(loop, moveLog),
                this::onGatewayFailure,
                this::onReturnRequest);
        this.loginLimiter = new LoginLimiter(loop, config.tradingDay());
        this.refusalLog = new RefusalLog(loop, config);
        this.requestMeter = new RequestMeter(
                loop,
                config.getPartitionCount(),
                symbol -> directory.findPartition(symbol) != Directory.UNKNOWN_SYMBOL,
                refusalLog);
        this.peers = new GatewayPeers(loop, config, node, partitions);
        new IsolationDetector(loop, partitions, peers, connections.getRedirector()).start();
        loop.enablePauseDetection(() -> connections.getCount() > 0);
        this.drain = new ClientDrain(loop);
        this.balancer = new SessionBalancer(loop, config, node, new BalancedGateway(), moveLog);
        this.fixNodeHandler = new FixNodeHandler(config, partitions, drain);
        this.listener = loop.listen(node.getEndpoint(Service.ORDER), MemberConnection.OPTIONS, this);
    }

    @Override
    public Role getRole() {
        return Role.UP;
    }

    @Override
    public void collectMetrics(MetricSink sink) {
        sink.addGauge(
                "member_connections", "The connections of members and drop copies.", connections.getMemberCount());
        sink.addGauge(
                "native_connections",
                "The member connections that are not FIX gateways'.",
                connections.getNativeCount());
        requestMeter.collectMetrics(sink);
        balancer.collectMetrics(sink);
        moveLog.collectMetrics(sink);
        directory.getOrderLimits().collectMetrics(sink);
        partitions.forEach(partition -> partition.collectMetrics(sink));
    }

    @Override
    public boolean lacksPartition(int partition) {
        return !partitions.get(partition).getLocator().hasPrimary();
    }

    @Override
    public boolean isReady() {
        // The health monitor calls this 50 times a second, so it must not allocate.
        for (int index = 0; index < partitions.size(); index++) {
            if (!partitions.get(index).getLocator().hasPrimary()) {
                return false;
            }
        }
        return !drain.hasStarted();
    }

    @Override
    public void registerOperations(OperationRegistry registry) {
        refusalLog.registerOperations(registry);
        registry.register(DeliveryOperations.POLL_BACKLOGS, (operator, request) -> {
            // The request may be for another day, with more partitions.
            List<StreamEnd> ends = request.ends().stream()
                    .filter(end -> end.partition() >= 0 && end.partition() < partitions.size())
                    .toList();
            return new Backlogs(dayCounter, true, connections.listBacklogs(ends));
        });
        registry.register(
                ObservedEntry.QUERY,
                (operator, query) -> partitions.stream()
                        .filter(partition -> partition.getIndex() == query.partition())
                        .findAny()
                        .orElseThrow(() -> new OperationException("the cluster has no partition " + query.partition()))
                        .getLocator()
                        .getObservedEntry());
    }

    @Override
    public void onConfigChange(ClusterConfig config) {
        directory.applyConfig(config);
        refusalVerifier.setRevision(config.revision());
        fixNodeHandler.onConfigChange(config);
        peers.applyConfig(config);
        balancer.applyConfig(config);
        connections.onDirectoryChange();
    }

    @Override
    public void startDrain() {
        listener.close();
        connections.disconnectAll(drain);
    }

    @Override
    public boolean isDrained() {
        return drain.hasFinished() && connections.getCount() == 0;
    }

    @Override
    public @Nullable String findPassword(String username) {
        String password = directory.findPassword(username);
        if (password == null) {
            password = fixNodeHandler.findPassword(username);
        }
        return password == null ? peers.findPassword(username) : password;
    }

    @Override
    public boolean isRevocable(String username) {
        // A FIX gateway logs its sessions in with the cluster secret.
        Account account = directory.findAccount(username);
        return account != null && !account.protocol().isFix();
    }

    @Override
    public void verifyRefusal(Consumer<Boolean> onDecision) {
        refusalVerifier.verifyRefusal(onDecision);
    }

    @Override
    public void setConfigRefresher(Consumer<Runnable> refresher) {
        refusalVerifier.setConfigRefresher(refresher);
    }

    @Override
    public void setSiteTokens(SiteTokens tokens) {
        connections.setSiteTokens(tokens);
    }

    @Override
    public boolean isolatesExceptions() {
        return true;
    }

    @Override
    public int getOldestProtocolVersion(String username) {
        return ProtocolVersion.OLDEST;
    }

    @Override
    public ConnectionHandler accept(Connection connection, String username) {
        Account account = directory.findAccount(username);
        if (account == null && fixNodeHandler.findPassword(username) != null) {
            return fixNodeHandler;
        }
        if (account == null) {
            return peers.createQueryHandler((source, frame) -> balancer.onPeerFrame(username, source, frame));
        }
        return new MemberConnection(
                loop, directory, partitions, connections, loginLimiter, requestMeter, connection, account);
    }

    /** Only a name from the cluster file reaches the log. */
    private void onGatewayFailure(int session, String endpoint) {
        arrivalLog.addSession(session, balancer.findPeerName(endpoint).orElse("another gateway"));
    }

    private void onReturnRequest(int session, String endpoint) {
        balancer.onReturnRequest(session, endpoint);
    }

    private final class BalancedGateway implements LocalGateway {
        private final long[] roundTripsNs = new long[partitions.size() * NodeCounts.REPLICAS_PER_PARTITION];

        @Override
        public boolean isReady() {
            return GatewayNode.this.isReady() && partitions.stream().allMatch(PartitionClient::hasResponsivePrimary);
        }

        @Override
        public long getRequestCount() {
            return requestMeter.getRequestCount();
        }

        @Override
        public long getSocketRefusalCount() {
            return directory.getOrderLimits().countRefusals(RefusalCause.SOCKET);
        }

        @Override
        public long getCreditCount() {
            return requestMeter.getCreditCount();
        }

        @Override
        public Map<Integer, Long> countRequestsBySession() {
            return connections.getRedirector().countRequestsBySession();
        }

        @Override
        public int getLoginCount() {
            return connections.getRedirector().getLoginCount();
        }

        @Override
        public long measureRoundTripNs() {
            for (int index = 0; index < roundTripsNs.length; index++) {
                roundTripsNs[index] = partitions
                        .get(index / NodeCounts.REPLICAS_PER_PARTITION)
                        .getLocator()
                        .getLinks()
                        .getDirectProber(index % NodeCounts.REPLICAS_PER_PARTITION)
                        .getLastWireTimeNs();
            }
            Arrays.sort(roundTripsNs);
            return roundTripsNs[roundTripsNs.length / 2];
        }

        @Override
        public void requestProbes() {
            partitions.forEach(partition -> partition.getLocator().getLinks().requestProbes());
        }

        @Override
        public BitSet findMovableSessions() {
            return connections.getRedirector().findMovableSessions();
        }

        @Override
        public void redirectSessions(BitSet sessions, Endpoint target) {
            connections.getRedirector().redirectSessions(sessions, target);
        }
    }
}
