package com.wakefield.wex.fix;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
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
import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.log.JournalCopier;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.recovery.JournalSummary;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Two partitions, two order gateways and one FIX shard on a simulated network, each node on its own host. */
public final class TestExchange implements AutoCloseable {
    private static final int TRADING_DAY = 2027_01_08;
    public static final LogSizes LOG_SIZES = new LogSizes(256 * 1024, 64 * 1024);
    private static final int TEN_DOLLARS = Prices.parse("10");

    private final Simulation simulation;
    private final int maxClOrdIdCount;
    private final LogSizes fixLogSizes;
    private final Map<NodeConfig, SimulatedProcess> processes = new LinkedHashMap<>();
    private final Map<NodeConfig, ManagedNode> nodes = new LinkedHashMap<>();
    private ClusterConfig config;

    public TestExchange() {
        this(1, FixGatewayNode.MAX_CL_ORD_ID_COUNT);
    }

    public static TestExchange createWithAllowanceMs(int transitAllowanceMs) {
        return new TestExchange(LOG_SIZES, Map.of("transit_allowance_ms", Integer.toString(transitAllowanceMs)));
    }

    public TestExchange(long seed, int maxClOrdIdCount) {
        this(seed, maxClOrdIdCount, LOG_SIZES, Map.of());
    }

    /** {@code changedSettings} has keys and values of the cluster file. */
    public TestExchange(LogSizes fixLogSizes, Map<String, String> changedSettings) {
        this(1, FixGatewayNode.MAX_CL_ORD_ID_COUNT, fixLogSizes, changedSettings);
    }

    public TestExchange(long seed, int maxClOrdIdCount, LogSizes fixLogSizes, Map<String, String> changedSettings) {
        this(seed, maxClOrdIdCount, fixLogSizes, changedSettings, Accounts.ACCOUNTS_PER_OTHER_PROTOCOL);
    }

    public TestExchange(
            long seed,
            int maxClOrdIdCount,
            LogSizes fixLogSizes,
            Map<String, String> changedSettings,
            int fixSessionCount) {
        this.fixLogSizes = fixLogSizes;
        this.simulation = new Simulation(seed);
        this.maxClOrdIdCount = maxClOrdIdCount;
        List<String> hosts =
                IntStream.range(0, 11).mapToObj(index -> "host-" + index).toList();
        ClusterSettings settings = SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0");
        settings = SettingsTable.replaceValue(settings, "snapshot_interval_bytes", "50000");
        for (Map.Entry<String, String> setting : changedSettings.entrySet()) {
            settings = SettingsTable.replaceValue(settings, setting.getKey(), setting.getValue());
        }
        config = new ClusterConfig(
                TRADING_DAY,
                settings,
                NodePlanner.planNodes(new NodeCounts(2, 2, 0, List.of(), 1), hosts, 9000),
                List.of(
                        new Listing("ACME", TEN_DOLLARS, 1, 0),
                        new Listing("ZETA", TEN_DOLLARS, 1, 1),
                        new Listing("ZETA.B", TEN_DOLLARS, 1, 1)),
                Accounts.generate(2, fixSessionCount, simulation.getRandom()),
                "secret");
        config.nodes().forEach(this::startNode);
        waitUntilReady();
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public ClusterConfig getConfig() {
        return config;
    }

    public void changeConfig(List<Account> accounts, List<MemberRules> members) {
        config = config.withAccounts(accounts).withMembers(members);
        nodes.forEach((nodeConfig, node) -> getProcess(nodeConfig).execute(() -> node.onConfigChange(config)));
        runForMs(10);
    }

    public void startNode(NodeConfig nodeConfig) {
        SimulatedProcess process = simulation.startProcess(nodeConfig.host());
        EventLoop loop = process.getLoop();
        ManagedNode node = switch (nodeConfig.kind()) {
            case GATEWAY -> new GatewayNode(loop, config, nodeConfig);
            case FIX_GATEWAY ->
                new FixGatewayNode(loop, getDisk(nodeConfig), config, nodeConfig, fixLogSizes, maxClOrdIdCount);
            default -> new ReplicaNode(loop, getDisk(nodeConfig), config, nodeConfig, LOG_SIZES, null);
        };
        process.addExitHook(node::close);
        processes.put(nodeConfig, process);
        nodes.put(nodeConfig, node);
    }

    public void killAndWipe(NodeConfig node) {
        getProcess(node).crash();
        getDisk(node).wipe();
        startNode(node);
        waitUntilReady();
    }

    public void killAndRestart(NodeConfig node) {
        getProcess(node).crash();
        startNode(node);
    }

    /** The shard loses its start records too, so that it looks new. */
    public void restartFixShardWithEmptyDisks() {
        for (NodeConfig node : config.getFixGateways(0)) {
            getProcess(node).crash();
            getDisk(node).wipe();
        }
        config.getFixGateways(0).forEach(this::startNode);
        waitUntilReady();
    }

    /** Does what the recovery commands do: the set continues from {@code keptPosition} with {@code input}. */
    public void recoverReplicaSet(List<NodeConfig> replicas, long keptPosition, DirectBuffer input) {
        getProcesses(replicas).forEach(SimulatedProcess::crash);
        SimulatedDisk oldDisk = simulation.getHost("operator").getDisk("kept");
        oldDisk.restoreImage(getDisk(replicas.get(0)).createImage());
        for (NodeConfig replica : replicas) {
            getDisk(replica).wipe();
            DataDirectory.assignIdentity(getDisk(replica), DataIdentity.forNode(config, replica), LOG_SIZES);
            DataDirectory.requireRecovery(getDisk(replica), 1);
        }
        try (JournalCopier copier = new JournalCopier(getDisk(replicas.get(0)), LOG_SIZES)) {
            copier.copyEntries(oldDisk, keptPosition);
            long epoch = JournalSummary.read(oldDisk, LOG_SIZES).highestEpoch();
            copier.appendEntry(Recoveries.moveCounter(epoch, 1), getWallClockNs(), input);
        }
        replicas.forEach(this::startNode);
    }

    long getWallClockNs() {
        return getProcess(config.nodes().get(0)).getLoop().getClock().getWallClockNs();
    }

    public List<SimulatedProcess> getProcesses(List<NodeConfig> nodeConfigs) {
        return nodeConfigs.stream().map(this::getProcess).toList();
    }

    public SessionState getFixState(String username) {
        FixState state = (FixState)
                ((FixGatewayNode) getNode(getFixPrimary())).getReplica().getStateMachine();
        return requireNonNull(state.findSession(getAccount(username).session()));
    }

    public Node getNode(NodeConfig node) {
        return nodes.get(node);
    }

    public SimulatedProcess getProcess(NodeConfig node) {
        return processes.get(node);
    }

    public SimulatedDisk getDisk(NodeConfig node) {
        return simulation.getHost(node.host()).getDisk("data");
    }

    public List<NodeConfig> getFixGateways(Node.Role role) {
        return config.getFixGateways(0).stream()
                .filter(node -> getProcess(node).isAlive() && getNode(node).getRole() == role)
                .toList();
    }

    public NodeConfig getFixPrimary() {
        return getFixGateways(Node.Role.PRIMARY).get(0);
    }

    public List<SimulatedProcess> getFixBackupProcesses() {
        return getFixGateways(Node.Role.BACKUP).stream().map(this::getProcess).toList();
    }

    public Account getAccount(String username) {
        return config.accounts().stream()
                .filter(account -> account.credentials().username().equals(username))
                .findAny()
                .orElseThrow();
    }

    /** Connects to the primary, without logging on. */
    public TestInitiator connect(String username) {
        TestInitiator initiator = new TestInitiator(this, getAccount(username).credentials());
        initiator.connect(getFixPrimary());
        return initiator;
    }

    public TestInitiator logOn(String username) {
        return logOn(username, getFixPrimary());
    }

    public TestInitiator logOn(String username, NodeConfig node) {
        TestInitiator initiator = new TestInitiator(this, getAccount(username).credentials());
        initiator.connect(node);
        initiator.sendLogon("");
        initiator.expectMessage("35=A");
        return initiator;
    }

    public TradingSession logInNatively(Credentials credentials, SessionListener listener) {
        List<Endpoint> gateways = config.getNodes(NodeKind.GATEWAY).stream()
                .map(gateway -> gateway.getEndpoint(Service.ORDER))
                .toList();
        return new TradingSession(
                simulation.startProcess("native-member").getLoop(),
                new SessionOptions(gateways, credentials, TRADING_DAY),
                listener);
    }

    public void waitUntilReady() {
        waitUntil(() -> nodes.values().stream().allMatch(Node::isReady)
                && getFixGateways(Node.Role.PRIMARY).size() == 1);
    }

    public void waitUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, Duration.ofSeconds(60));
    }

    /** Like {@link #waitUntil}, for a condition that is too costly to check after every event. */
    void waitUntilPolled(BooleanSupplier condition) {
        for (int pollCount = 0; !condition.getAsBoolean(); pollCount++) {
            assertThat(pollCount).as("polls at intervals of 100 ms").isLessThan(600);
            runForMs(100);
        }
    }

    public <T> T pickRandom(List<T> choices) {
        return choices.get(simulation.getRandom().nextInt(choices.size()));
    }

    public void runForMs(long durationMs) {
        simulation.runFor(Duration.ofMillis(durationMs));
    }

    @Override
    public void close() {
        simulation.close();
    }
}
