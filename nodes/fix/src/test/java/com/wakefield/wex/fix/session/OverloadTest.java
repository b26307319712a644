package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.node.Node;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadTest {
    /** Large enough that a backlog is applied from memory. */
    private static final LogSizes LOG_SIZES = new LogSizes(2 << 20, 1 << 20);

    /** A sync's jitter would add to the waits that these tests measure. {@link SyncedOverloadTest} has it. */
    private TestExchange exchange = createExchange(1, 0);

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldRefuseOrdersButNotCancelsThatQueuedForSlowBackups() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=resting");
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::pause);

        sendOrders(member, 0, 100);
        member.send("35=F|11=cancel|41=resting");
        exchange.runForMs(7);
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::resume);

        IntStream.range(0, 100).forEach(index -> member.expectMessage("150=8|5002=100|11=" + index));
        member.expectMessage("150=4|11=cancel");
        member.expectSilence();
    }

    /** An order gateway would refuse it too, so only the counter shows that the shard did. */
    @Test
    void shouldNotForwardAnOrderThatExpiredWhileItWasSaved() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=A");
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::pause);

        member.sendOrder("11=B");
        exchange.runForMs(7);
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::resume);

        member.expectMessage("150=8|11=B|5002=100");
        assertThat(RecordedMetrics.collectFrom(exchange.getNode(exchange.getFixPrimary())))
                .containsEntry("fix_local_busy_replies", 1.0);
    }

    @Test
    void shouldAcceptABurstThatQueuesForLessThanTheLimit() {
        TestInitiator member = exchange.logOn("fix-1");
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::pause);

        sendOrders(member, 0, 200);
        exchange.runForMs(3);
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::resume);

        assertThat(countAcceptedOrders(member, 200)).isEqualTo(200);
    }

    @Test
    void shouldReportTheWholeWaitOfAFirstOrderWithoutSyncs() {
        // The first estimate of the path depends on a few random latencies.
        for (int seed = 1; seed <= 20; seed++) {
            restartExchange(seed, 0);
            TestInitiator member = exchange.logOn("fix-1");

            sendOrderWhileBackupsPause(member, "11=A");

            assertThat(Integer.parseInt(member.expectMessage("150=0").get(WexTags.QUEUED_MICROS)))
                    .as("QueuedMicros")
                    .isBetween(2_500, 5_000);
        }
    }

    @Test
    void shouldReportTheWaitInTheShardAndAddItToTheWaitAtTheOrderGateway() {
        TestInitiator member = exchange.logOn("fix-1");
        List<SimulatedProcess> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY).stream()
                .map(exchange::getProcess)
                .toList();

        sendOrderWhileBackupsPause(member, "11=A");
        assertThat(Integer.parseInt(member.expectMessage("150=0").get(WexTags.QUEUED_MICROS)))
                .isBetween(2_500, 5_000);

        sendOrderWhileBackupsPause(member, "11=B");
        gateways.forEach(SimulatedProcess::pause);
        exchange.runForMs(4);
        gateways.forEach(SimulatedProcess::resume);
        member.expectMessage("150=8|11=B|5002=100");
    }

    @Test
    void shouldRefuseAnOrderThatWaitedInTheSocketOfAnIdlePausedPrimary() {
        TestInitiator member = exchange.logOn("fix-1");
        SimulatedProcess primary = exchange.getProcess(exchange.getFixPrimary());
        exchange.runForMs(50);

        primary.pause();
        member.sendOrder("11=A");
        exchange.runForMs(20);
        primary.resume();

        member.expectMessage("150=8|5002=100");
        member.enterOrder("11=B");
    }

    @Test
    void shouldRefuseOrdersButNotCancelsThatWaitedInThePausedProxyOfABackup() {
        NodeConfig backup = exchange.getFixGateways(Node.Role.BACKUP).get(0);
        TestInitiator member = exchange.logOn("fix-1", backup);
        member.enterOrder("11=resting");

        exchange.getProcess(backup).pause();
        sendOrders(member, 0, 2_000);
        member.send("35=F|11=cancel|41=resting");
        exchange.runForMs(300);
        exchange.getProcess(backup).resume();

        assertThat(countAcceptedOrders(member, 2_000)).isZero();
        member.expectMessage("150=4|11=cancel");
        exchange.runForMs(300);
        member.enterOrder("11=after the pause");
    }

    @Test
    void shouldReportTheWaitInAProxyAndAddItToTheWaitAtThePrimary() {
        NodeConfig backup = exchange.getFixGateways(Node.Role.BACKUP).get(0);
        TestInitiator member = exchange.logOn("fix-1", backup);

        sendOrderDuringPauses(member, "11=A", List.of(backup));
        assertThat(Integer.parseInt(member.expectMessage("150=0").get(WexTags.QUEUED_MICROS)))
                .isBetween(2_500, 5_000);

        sendOrderDuringPauses(member, "11=B", List.of(backup, exchange.getFixPrimary()));
        member.expectMessage("150=8|11=B|5002=100");
    }

    @ParameterizedTest
    @EnumSource(names = {"PRIMARY", "BACKUP"})
    void shouldRefuseAnOrderThatWaitedWithItsConnectionToBeAccepted(Node.Role role) {
        NodeConfig node = exchange.getFixGateways(role).get(0);
        TestInitiator member = exchange.logOn("fix-1");
        member.getConnection().close();
        exchange.runForMs(5);

        exchange.getProcess(node).pause();
        member.connect(node);
        member.sendLogon("");
        member.sendOrder("11=A");
        exchange.runForMs(20);
        exchange.getProcess(node).resume();

        member.expectMessage("35=A");
        member.expectMessage("150=8|11=A|5002=100");
        member.enterOrder("11=B");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldRefuseAnOrderThatWasRetransmittedAfterACut(boolean cutsProxyLink) {
        NodeConfig backup = exchange.getFixGateways(Node.Role.BACKUP).get(0);
        TestInitiator member = exchange.logOn("fix-1", backup);
        exchange.runForMs(1_000);
        member.enterOrder("11=A");
        SimulatedNetwork network = exchange.getSimulation().getNetwork();
        for (NodeConfig peer :
                cutsProxyLink ? List.of(backup) : exchange.getConfig().getNodes(NodeKind.GATEWAY)) {
            network.partition(exchange.getFixPrimary().host(), peer.host());
        }

        member.sendOrder("11=B");
        exchange.runForMs(30);
        network.heal();

        member.expectMessage("150=8|11=B|5002=100");
        exchange.runForMs(1_000);
        member.enterOrder("11=C");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 20, 70})
    void shouldRefuseNothingBecauseTheOrderGatewaysAreDistant(int oneWayLatencyMs) {
        restartExchange(1, getMaxRoundTripMs(oneWayLatencyMs));
        SimulatedNetwork network = exchange.getSimulation().getNetwork();
        String primaryHost = exchange.getFixPrimary().host();
        for (NodeConfig gateway : exchange.getConfig().getNodes(NodeKind.GATEWAY)) {
            network.getLink(primaryHost, gateway.host()).setLatencyNs(MILLISECONDS.toNanos(oneWayLatencyMs));
            network.getLink(gateway.host(), primaryHost).setLatencyNs(MILLISECONDS.toNanos(oneWayLatencyMs));
        }
        TestInitiator member = exchange.logOn("fix-1");

        for (int index = 0; index < 2_000; index++) {
            sendOrders(member, index, index + 1);
            exchange.runForMs(1);
        }

        assertThat(countAcceptedOrders(member, 2_000)).isEqualTo(2_000);
    }

    @Test
    void shouldAnswerBusyAndCopyNothingWhenAPartitionExpiresAnOrder() {
        TestInitiator dropCopy = exchange.logOn("fix-drop-copy-1");
        TestInitiator member = exchange.logOn("fix-1");
        SimulatedProcess matcher = exchange.getConfig().getReplicas(0).stream()
                .filter(replica -> exchange.getNode(replica).getRole() == Node.Role.PRIMARY)
                .map(exchange::getProcess)
                .findAny()
                .orElseThrow();
        member.enterOrder("11=A");

        matcher.pause();
        member.sendOrder("11=B");
        exchange.runForMs(20);
        matcher.resume();

        member.expectMessage("150=8|11=B|5002=100");
        member.enterOrder("11=C");
        dropCopy.expectMessage("11=A|17=3-0-1");
        dropCopy.expectMessage("11=C|17=3-0-3");
        assertThat(RecordedMetrics.collectFrom(exchange.getNode(exchange.getFixPrimary())))
                .containsEntry("fix_busy_replies", 1.0)
                .containsEntry("fix_local_busy_replies", 0.0)
                .containsEntry("fix_sessions", 2.0);
    }

    @Test
    void shouldRefuseOrdersThatQueuedInTheSocketOfASlowPrimary() {
        // The smallest allowance that covers the links' 0.1 ms.
        restartExchange(1, 1);
        TestInitiator member = exchange.logOn("fix-1");

        sendOrdersToSlowPrimary(member, 2_000);

        // An iteration takes 1 ms, and reads 135 to 145 orders.
        assertThat(countAcceptedOrders(member, 2_000)).isBetween(4 * 135, 5 * 145);
        member.enterOrder("11=after the overload");
    }

    /** With this allowance, a later node cannot derive the wait from the order's deadline. */
    @Test
    void shouldReportTheWaitAtASlowPrimaryWithTheDefaultAllowance() {
        restartExchange(1, ClusterSettings.DEFAULTS.transitAllowanceMs());
        TestInitiator member = exchange.logOn("fix-1");

        sendOrdersToSlowPrimary(member, 2_000);

        assertThat(Stream.generate(() -> member.expectMessage("35=8"))
                        .limit(2_000)
                        .filter(answer -> answer.get(FIX44Tags.ExecType).equals("0"))
                        .mapToInt(answer -> Integer.parseInt(answer.getOrDefault(WexTags.QUEUED_MICROS, "0")))
                        .max()
                        .orElseThrow())
                .as("the highest QueuedMicros")
                .isBetween(3_500, 5_000);
    }

    /** Makes each of the primary's next 40 iterations take 1 ms. */
    private void sendOrdersToSlowPrimary(TestInitiator member, int orderCount) {
        SimulatedProcess primary = exchange.getProcess(exchange.getFixPrimary());
        primary.pause();
        primary.setIterationListener(primary::pause);
        sendOrders(member, 0, orderCount);
        for (int iterationCount = 0; iterationCount < 40; iterationCount++) {
            exchange.runForMs(1);
            primary.resume();
        }
        primary.setIterationListener(() -> {});
    }

    @Test
    void shouldRefuseTheSessionThatSendsMostOnceOrdersExpire() {
        TestInitiator heavyMember = exchange.logOn("fix-1");
        TestInitiator lightMember = exchange.logOn("fix-2");
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::pause);
        sendOrders(heavyMember, 0, 100);
        exchange.runForMs(7);
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::resume);
        assertThat(countAcceptedOrders(heavyMember, 100)).isZero();
        SimulatedProcess primary = exchange.getProcess(exchange.getFixPrimary());

        primary.execute(primary::pause);
        exchange.waitUntil(primary::isPaused);
        sendOrders(heavyMember, 100, 200);
        sendOrders(lightMember, 0, 8);
        exchange.runForMs(2);
        primary.resume();

        assertThat(countAcceptedOrders(heavyMember, 100)).isLessThanOrEqualTo(8);
        assertThat(countAcceptedOrders(lightMember, 8)).isEqualTo(8);
    }

    @ParameterizedTest
    @CsvSource({"4,PRIMARY", "20,PRIMARY", "70,PRIMARY", "4,BACKUP", "70,BACKUP"})
    void shouldRefuseNothingBecauseTheBackupsAreDistant(int oneWayLatencyMs, Node.Role endpointRole) {
        // An order that is sent to a backup uses the links between the replicas twice.
        restartExchange(1, (endpointRole == Node.Role.BACKUP ? 2 : 1) * getMaxRoundTripMs(oneWayLatencyMs));

        assertThat(countAcceptedWithDistantBackups(oneWayLatencyMs, endpointRole))
                .isEqualTo(2_000);
    }

    /** With this jitter, a round trip can exceed twice the minimum. */
    @Test
    void shouldRefuseNothingBecauseOfTheJitterOfDistantBackups() {
        for (int seed = 1; seed <= 200; seed++) {
            restartExchange(seed, getMaxRoundTripMs(70));

            assertThat(countAcceptedWithDistantBackups(70, Node.Role.PRIMARY))
                    .as("orders that an idle shard has accepted")
                    .isEqualTo(2_000);
        }
    }

    @Test
    void shouldCountAPauseOfDistantBackupsThatExceedsTheAllowance() {
        restartExchange(1, 60);
        forEachBackupLink(link -> link.setFixedDelayNs(MILLISECONDS.toNanos(30)));
        exchange.killAndWipe(exchange.getFixPrimary());
        TestInitiator member = exchange.logOn("fix-1");
        for (int index = 0; index < 20; index++) {
            member.enterOrder("11=accepted-" + index);
            exchange.getFixBackupProcesses().forEach(SimulatedProcess::pause);
            member.sendOrder("11=refused-" + index);
            // The order reaches the backups after 30 ms.
            exchange.runForMs(36);
            exchange.getFixBackupProcesses().forEach(SimulatedProcess::resume);

            member.expectMessage("150=8|5002=100");
        }
    }

    /** Each packet's latency varies by 50%. */
    private void setBackupLatency(int oneWayLatencyMs) {
        forEachBackupLink(link -> link.setLatencyNs(MILLISECONDS.toNanos(oneWayLatencyMs)));
        exchange.killAndWipe(exchange.getFixPrimary());
    }

    private static int getMaxRoundTripMs(int oneWayLatencyMs) {
        return 3 * oneWayLatencyMs;
    }

    private void restartExchange(long seed, int transitAllowanceMs) {
        exchange.close();
        exchange = createExchange(seed, transitAllowanceMs);
    }

    private static TestExchange createExchange(long seed, int transitAllowanceMs) {
        return new TestExchange(
                seed,
                FixGatewayNode.MAX_CL_ORD_ID_COUNT,
                LOG_SIZES,
                Map.of("sync_before_ack", "false", "transit_allowance_ms", Integer.toString(transitAllowanceMs)));
    }

    private void forEachBackupLink(Consumer<SimulatedLink> action) {
        for (NodeConfig source : exchange.getConfig().getFixGateways(0)) {
            for (NodeConfig target : exchange.getConfig().getFixGateways(0)) {
                action.accept(exchange.getSimulation().getNetwork().getLink(source.host(), target.host()));
            }
        }
    }

    private int countAcceptedWithDistantBackups(int oneWayLatencyMs, Node.Role endpointRole) {
        setBackupLatency(oneWayLatencyMs);
        TestInitiator member =
                exchange.logOn("fix-1", exchange.getFixGateways(endpointRole).get(0));

        for (int index = 0; index < 2_000; index += 10) {
            sendOrders(member, index, index + 10);
            exchange.runForMs(1);
        }

        return countAcceptedOrders(member, 2_000);
    }

    @Test
    void shouldApplyEverySavedEntryBeforeReadingMoreRequests() {
        TestInitiator member = exchange.logOn("fix-1");
        Replica<?> replica = ((FixGatewayNode) exchange.getNode(exchange.getFixPrimary())).getReplica();
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::pause);
        sendOrders(member, 0, 2_000);
        exchange.runForMs(50);
        assertThat(replica.getEndPosition() - replica.getSavedPosition()).isGreaterThan(3L * LogRecord.MAX_LENGTH);
        Set<Long> unappliedLengths = new HashSet<>();
        exchange.getProcess(exchange.getFixPrimary())
                .setIterationListener(
                        () -> unappliedLengths.add(replica.getSavedPosition() - replica.getAppliedPosition()));

        exchange.getFixBackupProcesses().forEach(SimulatedProcess::resume);
        exchange.waitUntil(() -> replica.getAppliedPosition() == replica.getEndPosition());

        assertThat(unappliedLengths).containsExactly(0L);
    }

    private void sendOrderWhileBackupsPause(TestInitiator member, String fields) {
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::pause);
        member.sendOrder(fields);
        exchange.runForMs(3);
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::resume);
    }

    /** Pauses each of {@code nodes} in turn for 3 ms, while the order is in its socket. */
    private void sendOrderDuringPauses(TestInitiator member, String fields, List<NodeConfig> nodes) {
        exchange.getProcess(nodes.get(0)).pause();
        member.sendOrder(fields);
        for (NodeConfig node : nodes) {
            exchange.getProcess(node).pause();
            exchange.runForMs(3);
            exchange.getProcess(node).resume();
        }
    }

    private static void sendOrders(TestInitiator member, int firstClOrdId, int endClOrdId) {
        IntStream.range(firstClOrdId, endClOrdId).forEach(clOrdId -> member.sendOrder("11=" + clOrdId));
    }

    /** Reads {@code answerCount} answers, each of which must be an acceptance or busy. */
    private static int countAcceptedOrders(TestInitiator member, int answerCount) {
        int acceptedCount = 0;
        for (int count = 0; count < answerCount; count++) {
            Map<Integer, String> answer = member.expectMessage("35=8");
            if (answer.get(FIX44Tags.ExecType).equals("0")) {
                acceptedCount++;
            } else {
                assertThat(answer).containsEntry(WexTags.REASON_CODE, "100");
            }
        }
        return acceptedCount;
    }
}
