package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.ReplicaStatusDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportsSkippedDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.node.Node;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicaNodeTest {
    private final Simulation simulation = new Simulation(1);
    private final List<NodeConfig> nodeConfigs =
            NodePlanner.planNodes(new NodeCounts(1, 1, 0, List.of()), List.of("a", "b", "c"), 9000);
    private final Map<NodeConfig, ReplicaNode> nodes = new HashMap<>();
    private final Map<NodeConfig, SimulatedProcess> processes = new HashMap<>();
    private int sessionCount = 2;
    private ClusterConfig config = createConfig(2027_01_08);
    private final List<NodeConfig> replicas = config.getReplicas(0);

    @BeforeEach
    void startReplicas() {
        replicas.forEach(this::startReplica);
        waitUntilReady();
    }

    @AfterEach
    void closeSimulation() {
        simulation.close();
    }

    @Test
    void shouldReplayTheWholeDayFromAReplicaThatRejoinedWithAnEmptyDisk() {
        List<String> liveReports = enterOrders(6000).getReports();
        NodeConfig backup = findReplica(Node.Role.BACKUP);
        processes.get(backup).crash();
        getDisk(backup).wipe();

        startReplica(backup);
        waitUntilReady();

        assertThat(replayReports(backup, 6000)).isEqualTo(liveReports);
    }

    /** Snapshots fall due during the burst, and their replay checks the output position that they were given. */
    @Test
    void shouldSendABurstBeforeLoggingItsReports() {
        NodeConfig backup = findReplica(Node.Role.BACKUP);
        Replica<?> replica = nodes.get(backup).getReplica();
        TestLink source = connectLink(backup);
        long startPosition = replica.getAppliedPosition();
        AtomicBoolean hasDeferred = new AtomicBoolean();
        simulation.runFor(Duration.ofMillis(10));
        processes.get(backup).getLoop().addAgent(nowNs -> {
            hasDeferred.compareAndSet(false, replica.getStateMachine().hasDeferredOutput());
            return 0;
        });

        List<String> liveReports = enterOrders(20_000).getReports();

        assertThat(source.getReports()).isEqualTo(liveReports);
        assertThat(hasDeferred).isTrue();
        assertThat(replica.getStateMachine().hasDeferredOutput()).isFalse();
        waitUntil(() -> replica.getSnapshotPosition() > startPosition);
        assertThat(replica.getSnapshotPosition()).isLessThan(replica.getAppliedPosition());
        assertThat(replayReports(backup, 20_000)).isEqualTo(liveReports);
    }

    @Test
    void shouldReportNoMarketStatusBeforeItHasAppliedItsJournal() {
        enterOrders(10);
        long endPosition =
                nodes.get(findReplica(Node.Role.PRIMARY)).getReplica().getEndPosition();
        processes.values().forEach(SimulatedProcess::crash);
        replicas.forEach(this::startReplica);
        Predicate<ReplicaNode> hasStatus = node ->
                RecordedMetrics.collectFrom(node).keySet().stream().anyMatch(name -> name.startsWith("market_status"));

        waitUntil(() -> {
            assertThat(nodes.values())
                    .filteredOn(hasStatus)
                    .allMatch(node -> node.getReplica().getAppliedPosition() >= endPosition);
            return nodes.values().stream().allMatch(hasStatus);
        });
    }

    @Test
    void shouldRepairACompressedBlockOfReportsDuringAReplay() {
        List<String> liveReports = enterOrders(6000).getReports();
        NodeConfig backup = findReplica(Node.Role.BACKUP);

        getDisk(backup).flipBit("output-0000000000000000.log.zst", 100, 0);

        assertThat(replayReports(backup, 6000)).isEqualTo(liveReports);
    }

    /** While the link may be replaced, a search of all logins for each due session would take 4 billion steps. */
    @Test
    void shouldCancelForManyDisconnectedSessionsWithoutASearchPerSession() {
        sessionCount = 30_000;
        config = createConfig(2027_01_08);
        processes.values().forEach(SimulatedProcess::crash);
        replicas.forEach(this::startReplica);
        simulation.runFor(Duration.ofSeconds(5));
        NodeConfig primary = findReplica(Node.Role.PRIMARY);
        TestLink link = connectLink(primary);
        for (int session = 1; session <= sessionCount; session++) {
            link.sendProtectedOrder(session, 1);
            simulation.runFor(Duration.ofMillis(session % 100 == 0 ? 1 : 0));
        }
        simulation.runFor(Duration.ofSeconds(1));
        Replica<?> replica = nodes.get(primary).getReplica();
        MatchingEngine engine = ((PartitionState) replica.getDrainedStateMachine()).getEngine();
        assertThat(engine.getOpenOrderCount(sessionCount)).isOne();
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();

        link.close();
        simulation.runFor(Duration.ofMillis(300));

        assertThat(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs)
                .as("CPU time in ns")
                .isLessThan(SECONDS.toNanos(10));
        waitUntil(() -> engine.getOpenOrderCount(sessionCount) == 0);
    }

    /** The status tells a gateway that its login is superseded, so that it delivers no answers of the successor. */
    @Test
    void shouldSendTheSessionsStatusBeforeAReplay() {
        enterOrders(1);

        TestLink link = connectLink(findReplica(Node.Role.BACKUP));
        waitUntil(() -> !link.getReports().isEmpty());

        assertThat(link.getFrameTypes())
                .containsSubsequence(SessionStatusDecoder.TEMPLATE_ID, ReportDecoder.TEMPLATE_ID);
    }

    /** A gateway that merges sessions assumes that live reports have no unannounced gap. */
    @Test
    void shouldEndTheLiveReportsWhenItStopsServing() {
        NodeConfig backup = findReplica(Node.Role.BACKUP);
        TestLink link = connectLink(backup);
        waitUntil(() -> link.getFrameTypes().contains(SessionStatusDecoder.TEMPLATE_ID));

        replicas.stream()
                .filter(replica -> !replica.equals(backup))
                .forEach(replica -> processes.get(replica).pause());
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(link.getFrameTypes()).endsWith(ReplicaStatusDecoder.TEMPLATE_ID);

        processes.values().forEach(SimulatedProcess::resume);
        waitUntilReady();
        enterOrders(10);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(link.getFrameTypes()).doesNotContain(ReportDecoder.TEMPLATE_ID);
    }

    @Test
    void shouldNotEndTheGapOfASessionThatWasUnsubscribedWhileItsReportsWereSkipped() {
        TestLink link = connectLink(findReplica(Node.Role.BACKUP));
        waitUntil(() -> link.getFrameTypes().contains(SessionStatusDecoder.TEMPLATE_ID));
        link.setReadEnabled(false);
        enterOrders(60_000);

        link.unsubscribeReports();
        simulation.runFor(Duration.ofMillis(10));
        link.setReadEnabled(true);
        simulation.runFor(Duration.ofSeconds(1));

        List<Integer> frameTypes = link.getFrameTypes();
        assertThat(frameTypes.lastIndexOf(ReportsSkippedDecoder.TEMPLATE_ID))
                .isGreaterThan(frameTypes.lastIndexOf(SessionStatusDecoder.TEMPLATE_ID));
    }

    @Test
    void shouldJournalResentInputsOnlyOnceAfterAFailover() {
        List<String> liveReports = enterOrders(10).getReports();
        NodeConfig primary = findReplica(Node.Role.PRIMARY);
        processes.get(primary).crash();
        startReplica(primary);
        waitUntilReady();

        assertThat(enterOrders(15).getReports()).hasSize(15).containsSequence(liveReports);
    }

    @Test
    void shouldDisconnectALinkThatSendsAMalformedInputAndNotJournalIt() {
        NodeConfig primary = findReplica(Node.Role.PRIMARY);
        TestLink link = enterOrders(1);
        long endPosition = nodes.get(primary).getReplica().getEndPosition();

        link.sendLogin(0);
        waitUntil(() -> link.getCloseMessage() != null);

        assertThat(link.getCloseMessage()).contains("malformed input of session 0");
        assertThat(nodes.get(primary).getReplica().getEndPosition()).isEqualTo(endPosition);
    }

    @Test
    void shouldRefuseTheJournalOfAnotherTradingDay() {
        enterOrders(1);
        replicas.forEach(replica -> processes.get(replica).crash());
        config = createConfig(2027_01_11);

        assertThatThrownBy(this::startReplicas).hasMessageContainingAll("belongs to partition-0 of", "(20270108), but");
    }

    private ClusterConfig createConfig(int tradingDay) {
        return new ClusterConfig(
                tradingDay,
                SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "snapshot_interval_bytes", "100000"),
                nodeConfigs,
                List.of(new Listing("ACME", Prices.UNITS_PER_DOLLAR, 1, 0)),
                Accounts.generate(sessionCount, simulation.getRandom()),
                "secret");
    }

    private TestLink enterOrders(int orderCount) {
        TestLink link = connectLink(findReplica(Node.Role.PRIMARY));
        link.sendOrders(orderCount);
        waitUntil(() -> link.getReports().size() >= orderCount);
        simulation.runFor(Duration.ofSeconds(1));
        return link;
    }

    private List<String> replayReports(NodeConfig replica, int reportCount) {
        TestLink link = connectLink(replica);
        waitUntil(() -> link.getReports().size() >= reportCount);
        return link.getReports();
    }

    private TestLink connectLink(NodeConfig replica) {
        TestLink link = new TestLink();
        new Connector(
                simulation.startProcess("gateway").getLoop(),
                List.of(replica.getEndpoint(Service.LINK)),
                ConnectionOptions.INTERNAL,
                new Credentials("gateway-0", config.clusterSecret()),
                link);
        waitUntil(link::isOpen);
        link.openLink();
        link.subscribeReports();
        return link;
    }

    private void startReplica(NodeConfig replica) {
        SimulatedProcess process = simulation.startProcess(replica.host());
        ReplicaNode node = new ReplicaNode(
                process.getLoop(), getDisk(replica), config, replica, new LogSizes(8192, 64 * 1024), null);
        process.addExitHook(node::close);
        processes.put(replica, process);
        nodes.put(replica, node);
    }

    private SimulatedDisk getDisk(NodeConfig replica) {
        return simulation.getHost(replica.host()).getDisk("data");
    }

    private NodeConfig findReplica(Node.Role role) {
        return replicas.stream()
                .filter(replica -> nodes.get(replica).getRole() == role)
                .findFirst()
                .orElseThrow();
    }

    private void waitUntilReady() {
        waitUntil(() -> nodes.values().stream().allMatch(Node::isReady));
    }

    private void waitUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, Duration.ofSeconds(30));
    }
}
