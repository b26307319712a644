package com.wakefield.wex.gateway;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.MutableLong;

/** Two partitions and two gateways on a simulated network. */
public final class TestExchange implements AutoCloseable {
    public static final int TRADING_DAY = 2027_01_08;
    public static final long ACME = Symbols.encode("ACME");
    public static final long ZETA = Symbols.encode("ZETA");
    public static final int TEN_DOLLARS = Prices.parse("10");

    /** The drop copy of the member of session 1. */
    public static final int DROP_COPY_SESSION = 5;

    /** So small that replays and lagging backups read from the disk. */
    private static final LogSizes SMALL_LOG_SIZES = new LogSizes(256 * 1024, 64 * 1024);

    private static final long MATCHING_STEP_NS = 100_000;

    private final Simulation simulation = new Simulation(1);
    private ClusterConfig config;
    private final Map<NodeConfig, SimulatedProcess> processes = new HashMap<>();
    private final Map<NodeConfig, ManagedNode> nodes = new LinkedHashMap<>();
    private final long maxGatewayBufferedBytes;
    private final LogSizes logSizes;

    public TestExchange(MemberRules... members) {
        this(
                2,
                SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0"),
                GatewayNode.MAX_TOTAL_BUFFERED_BYTES,
                members);
    }

    public static TestExchange createWithAllowanceMs(int transitAllowanceMs) {
        return new TestExchange(2, createSettings(transitAllowanceMs), GatewayNode.MAX_TOTAL_BUFFERED_BYTES);
    }

    public static ClusterSettings createSettings(int transitAllowanceMs) {
        return SettingsTable.replaceValue(
                SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0"),
                "transit_allowance_ms",
                Integer.toString(transitAllowanceMs));
    }

    public TestExchange(
            int sessionCount, ClusterSettings settings, long maxGatewayBufferedBytes, MemberRules... members) {
        this(sessionCount, settings, maxGatewayBufferedBytes, SMALL_LOG_SIZES, members);
    }

    public TestExchange(
            int sessionCount,
            ClusterSettings settings,
            long maxGatewayBufferedBytes,
            LogSizes logSizes,
            MemberRules... members) {
        this.logSizes = logSizes;
        this.maxGatewayBufferedBytes = maxGatewayBufferedBytes;
        List<String> hosts =
                IntStream.range(0, 8).mapToObj(index -> "host-" + index).toList();
        config = new ClusterConfig(
                        TRADING_DAY,
                        settings,
                        NodePlanner.planNodes(new NodeCounts(2, 2, 1, List.of()), hosts, 9000),
                        List.of(new Listing("ACME", TEN_DOLLARS, 1, 0), new Listing("ZETA", TEN_DOLLARS, 1, 1)),
                        Accounts.generate(sessionCount, simulation.getRandom()),
                        "secret")
                .withMembers(List.of(members));
        config.getNodes(NodeKind.REPLICA).forEach(this::start);
        config.getNodes(NodeKind.GATEWAY).forEach(this::start);
        waitUntil(() -> nodes.values().stream().allMatch(Node::isReady));
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public void start(NodeConfig nodeConfig) {
        start(nodeConfig, null);
    }

    public void start(NodeConfig nodeConfig, Executor matcherExecutor) {
        SimulatedProcess process = simulation.startProcess(nodeConfig.host());
        ManagedNode node = nodeConfig.kind() == NodeKind.GATEWAY
                ? new GatewayNode(process.getLoop(), config, nodeConfig, maxGatewayBufferedBytes)
                : new ReplicaNode(
                        process.getLoop(),
                        process.getHost().getDisk("data"),
                        config,
                        nodeConfig,
                        logSizes,
                        matcherExecutor);
        process.addExitHook(node::close);
        processes.put(nodeConfig, process);
        nodes.put(nodeConfig, node);
    }

    /** Starts a third gateway on its own host, as {@code wex admin add-node} does. */
    public NodeConfig addGateway() {
        NodeConfig gateway = NodePlanner.planNodes(new NodeCounts(2, 3, 1, List.of()), List.of("host-8"), 9000).stream()
                .filter(node -> node.name().equals("gateway-2"))
                .findAny()
                .orElseThrow();
        publishConfig(
                Stream.concat(config.nodes().stream(), Stream.of(gateway)).toList(),
                config.accounts(),
                config.removedSessions());
        start(gateway);
        waitUntil(getNode(gateway)::isReady);
        return gateway;
    }

    public void publishConfig(
            List<NodeConfig> nodeConfigs, List<Account> accounts, Map<Integer, String> removedSessions) {
        config = new ClusterConfig(
                config.day(),
                config.settings(),
                nodeConfigs,
                config.listings(),
                accounts,
                config.clusterSecret(),
                config.tls(),
                config.members(),
                removedSessions,
                config.startOfDayCommands(),
                config.renamedSymbols(),
                config.revision() + 1);
        nodes.forEach((nodeConfig, node) -> {
            if (getProcess(nodeConfig).isAlive()) {
                node.onConfigChange(config);
            }
        });
    }

    /** Makes the first drop copy read all native sessions at one gateway, and returns its session. */
    public int assignAllSessionsToDropCopy(int gatewayIndex) {
        Account dropCopy = config.getAccounts(AccessProtocol.DROP_COPY).get(0);
        Stream<Account> tradingAccounts = config.getAccounts(AccessProtocol.NATIVE).stream()
                .map(account ->
                        new Account(account.session(), dropCopy.member(), account.protocol(), account.credentials()));
        getNode(getGateway(gatewayIndex))
                .onConfigChange(config.withAccounts(
                        Stream.concat(tradingAccounts, Stream.of(dropCopy)).toList()));
        return dropCopy.session();
    }

    public SimulatedProcess getProcess(NodeConfig node) {
        return processes.get(node);
    }

    public ClusterConfig getConfig() {
        return config;
    }

    public ManagedNode getNode(NodeConfig node) {
        return nodes.get(node);
    }

    public NodeConfig getGateway(int index) {
        return config.getNodes(NodeKind.GATEWAY).get(index);
    }

    public List<NodeConfig> getReplicas(int partition) {
        return config.getReplicas(partition);
    }

    public NodeConfig getPrimary(int partition) {
        return getReplicas(partition).stream()
                .filter(replica -> nodes.get(replica).getRole() == Node.Role.PRIMARY)
                .findAny()
                .orElseThrow();
    }

    public List<NodeConfig> getBackups(int partition) {
        return getReplicas(partition).stream()
                .filter(replica -> nodes.get(replica).getRole() == Node.Role.BACKUP)
                .toList();
    }

    public SimulatedLink getLink(NodeConfig source, NodeConfig target) {
        return simulation.getNetwork().getLink(source.host(), target.host());
    }

    public Credentials getCredentials(int session) {
        return config.accounts().stream()
                .filter(account -> account.session() == session)
                .findAny()
                .orElseThrow()
                .credentials();
    }

    public List<Endpoint> getGatewayEndpoints() {
        return config.getNodes(NodeKind.GATEWAY).stream()
                .map(gateway -> gateway.getEndpoint(Service.ORDER))
                .toList();
    }

    public SessionOptions createOptions(int session, ReplayStart replayStart, List<StreamPosition> positions) {
        return new SessionOptions(getGatewayEndpoints(), getCredentials(session), TRADING_DAY, replayStart, positions);
    }

    public SessionOptions createOptions(int session) {
        return createOptions(session, ReplayStart.START_OF_DAY, List.of());
    }

    /** Limits the matcher of {@code node} to about 1,100 orders per millisecond, of 14 bytes of the journal each. */
    public void chargeForMatching(NodeConfig node) {
        SimulatedProcess process = getProcess(node);
        Replica<?> replica = ((ReplicaNode) getNode(node)).getReplica();
        MutableLong chargedPosition = new MutableLong(replica.getAppliedPosition());
        process.getLoop().addAgent(nowNs -> {
            long costNs = 60 * (replica.getAppliedPosition() - chargedPosition.get());
            chargedPosition.set(replica.getAppliedPosition());
            for (; costNs > 0; costNs -= MATCHING_STEP_NS) {
                process.chargeCpuTime(Math.min(costNs, MATCHING_STEP_NS));
                process.getLoop().refreshTime();
            }
            return 0;
        });
    }

    /** Drops all packets between {@code node} and each of {@code others}. */
    public void cutLinks(NodeConfig node, List<NodeConfig> others) {
        others.forEach(other -> simulation.getNetwork().partition(node.host(), other.host()));
    }

    public void pauseNodes(List<NodeConfig> nodeConfigs) {
        nodeConfigs.forEach(node -> getProcess(node).pause());
    }

    /** Pauses two replicas, and waits until the third has stopped serving. */
    public void pausePartition(int partition) {
        pauseNodes(getBackups(partition));
        runForMs(2_000);
    }

    public void resumePartition(int partition) {
        getReplicas(partition).forEach(replica -> getProcess(replica).resume());
    }

    public TestMember connect(SessionOptions options) {
        return new TestMember(simulation.startProcess("member"), options);
    }

    public TestMember logIn(int session) {
        TestMember member = connect(new SessionOptions(getGatewayEndpoints(), getCredentials(session), TRADING_DAY));
        waitUntil(member.getSession()::isLoggedIn);
        return member;
    }

    /** Logs in a member that knows only one gateway. */
    public TestMember logIn(int session, int gatewayIndex) {
        List<Endpoint> gateway = List.of(getGatewayEndpoints().get(gatewayIndex));
        TestMember member = connect(new SessionOptions(gateway, getCredentials(session), TRADING_DAY));
        waitUntil(member.getSession()::isLoggedIn);
        return member;
    }

    /** Authenticates at the first gateway, without logging in. */
    public RawConnection authenticate(int session) {
        return authenticate(session, 0);
    }

    public RawConnection authenticate(int session, int gatewayIndex) {
        RawConnection peer = RawConnection.connect(
                simulation.startProcess("member").getLoop(),
                getGatewayEndpoints().get(gatewayIndex),
                getCredentials(session));
        waitUntil(peer::isOpen);
        return peer;
    }

    /** Runs an operation of the admin port, and returns its reply. */
    <Q extends Record, R extends Record> R callNode(NodeConfig node, Operation<Q, R> called, Q request) {
        List<CompletableFuture<?>> replies = new ArrayList<>();
        getNode(node).registerOperations(new OperationRegistry() {
            @Override
            public <A extends Record, B extends Record> void registerAsync(
                    Operation<A, B> operation, OperationRegistry.Handler<A, CompletableFuture<B>> handler) {
                if (operation.name().equals(called.name())) {
                    replies.add(handler.handleRequest(
                            "operator-1", operation.requestType().cast(request)));
                }
            }
        });
        waitUntil(replies.get(0)::isDone);
        return called.replyType().cast(replies.get(0).join());
    }

    public void waitUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, Duration.ofSeconds(60));
    }

    /** Waits until {@code member} has every answer, and a little longer for any report that should not arrive. */
    public void waitForAnswers(TestMember member) {
        waitUntil(() -> member.getSession().getUnansweredCount() == 0);
        runForMs(50);
    }

    public void runForMs(long durationMs) {
        simulation.runFor(Duration.ofMillis(durationMs));
    }

    @Override
    public void close() {
        processes.values().forEach(SimulatedProcess::crash);
    }
}
