package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.DROP_COPY_SESSION;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.FILLED;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.config.ClusterSettings;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.SettingsTable;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway compares the timestamp of the report from which a stream resumes. */
class ResumeVerificationTest {
    private static final int REPORTS_PER_BLOCK = 128;

    /** A restarted replica loads a snapshot. */
    private static final ClusterSettings SETTINGS = SettingsTable.replaceValue(
            SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0"),
            "snapshot_interval_bytes",
            "100000");

    @AutoClose
    private final TestExchange exchange = new TestExchange(2, SETTINGS, GatewayNode.MAX_TOTAL_BUFFERED_BYTES);

    private final TestMember buyer = exchange.logIn(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void shouldEndSessionsWhoseLastReportNumberWasUsedAgain(int fillCount) {
        TestMember dropCopy = exchange.logIn(DROP_COPY_SESSION);
        List<TestMember> lateMembers = List.of(buyer, dropCopy);
        reuseReportNumbers(lateMembers, fillCount);

        for (TestMember member : lateMembers) {
            member.getProcess().resume();
            exchange.runForMs(3_000);

            assertThat(member.getTerminationCause()).contains("report that does not exist");
            assertThat(member.getReportTypes()).containsExactly(ACCEPTED, ACCEPTED);
        }
    }

    @Test
    @ExpectedFailure(bug = 341, message = "the termination cause of the new process")
    void shouldEndANewProcessWhoseStoredReportNumberWasUsedAgain() {
        reuseReportNumbers(List.of(buyer), 1);
        List<StreamPosition> positions = buyer.getSession().getStreamPositions();
        buyer.getProcess().crash();

        TestMember nextRun = exchange.connect(exchange.createOptions(1, ReplayStart.START_OF_DAY, positions));
        exchange.waitUntil(() -> nextRun.isTerminated() || nextRun.getSession().isCaughtUp());
        exchange.runForMs(1_000);

        assertThat(nextRun.getTerminationCause())
                .as("the termination cause of the new process")
                .contains("report that does not exist");
    }

    @Test
    void shouldResumeAtTheEndOfTheLastBlockWhileAllReadsAreStalled() {
        TestMember seller = sealAndEvictBuyersBlock();
        for (NodeConfig replica : exchange.getReplicas(0)) {
            exchange.getProcess(replica).crash();
            exchange.start(replica);
            exchange.waitUntil(exchange.getNode(replica)::isReady);
        }
        exchange.runForMs(1_000);
        exchange.getReplicas(0).forEach(replica -> getDisk(replica).setReadLatencyNs(SECONDS.toNanos(60)));

        buyer.getProcess().resetConnections(1);
        enterOrders(seller, Side.SELL, 20_001, 20_001, 1);
        exchange.runForMs(1_000);

        assertThat(buyer.getDisconnectCount()).isOne();
        assertThat(buyer.getReportTypes()).hasSize(REPORTS_PER_BLOCK + 1).endsWith(FILLED);
    }

    @Test
    void shouldDeliverLaterReportsIfNoReplicaCanReadTheLastOne() {
        TestMember seller = sealAndEvictBuyersBlock();
        exchange.getReplicas(0).forEach(replica -> getDisk(replica).setFailingReads(name -> name.contains("output")));
        buyer.getProcess().pause();
        exchange.runForMs(60_000);
        enterOrders(seller, Side.SELL, 20_001, 20_001, REPORTS_PER_BLOCK);

        buyer.getProcess().resume();
        exchange.runForMs(2_000);

        assertThat(buyer.getDisconnectCount()).isOne();
        assertThat(buyer.getReportTypes()).hasSize(2 * REPORTS_PER_BLOCK).endsWith(FILLED);
    }

    /** The buyer's report 2 is lost, and its first order fills while {@code lateMembers} are paused. */
    private void reuseReportNumbers(List<TestMember> lateMembers, int fillCount) {
        List<NodeConfig> replicas = exchange.getReplicas(0);
        List<NodeConfig> nodes = Stream.concat(
                        replicas.stream(), exchange.getConfig().getNodes(NodeKind.GATEWAY).stream())
                .toList();
        enterOrders(buyer, Side.BUY, 1, 1, 100);
        exchange.runForMs(100);
        List<SimulatedDisk.Image> images =
                replicas.stream().map(replica -> getDisk(replica).createImage()).toList();
        enterOrders(buyer, Side.BUY, 2, 2, 100);
        exchange.runForMs(100);
        lateMembers.forEach(member -> member.getProcess().pause());
        nodes.forEach(node -> exchange.getProcess(node).crash());
        replicas.forEach(replica -> getDisk(replica).restoreImage(images.get(replicas.indexOf(replica))));
        nodes.forEach(exchange::start);
        exchange.runForMs(3_000);
        enterOrders(exchange.logIn(2), Side.SELL, 1, fillCount, 1);
    }

    /** Returns another member, whose orders have evicted that block from the cache of the output log. */
    private TestMember sealAndEvictBuyersBlock() {
        enterOrders(buyer, Side.BUY, 1, REPORTS_PER_BLOCK, 1);
        TestMember other = exchange.logIn(2);
        enterOrders(other, Side.BUY, 1, 20_000, 1);
        exchange.runForMs(1_000);
        return other;
    }

    private void enterOrders(TestMember member, Side side, int firstOrderId, int lastOrderId, int quantity) {
        for (int orderId = firstOrderId; orderId <= lastOrderId; orderId++) {
            member.enter(orderId, ACME, side, quantity);
            if (orderId % 100 == 0 || orderId == lastOrderId) {
                exchange.waitForAnswers(member);
            }
        }
    }

    private SimulatedDisk getDisk(NodeConfig node) {
        return exchange.getSimulation().getHost(node.host()).getDisk("data");
    }
}
