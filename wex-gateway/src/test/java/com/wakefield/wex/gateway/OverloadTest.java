package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterSettings;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.SettingsTable;
import com.wakefield.wex.gateway.TestMember.Received;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.replication.log.LogSizes;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OverloadTest {
    /** As in production, the cache holds a gateway's whole window, so that matching does not wait for paced reads. */
    @AutoClose
    private final TestExchange exchange = new TestExchange(
            2,
            SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0"),
            GatewayNode.MAX_TOTAL_BUFFERED_BYTES,
            new LogSizes(256 * 1024, 4 << 20));

    private final TestMember member = exchange.logIn(1);
    private final TestMember otherMember = exchange.logIn(2);

    @Test
    void shouldRefuseOrdersButHoldCancelsWhileAPartitionIsDown() {
        member.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(member);
        stopPartition();

        member.getSession().cancel(1, ACME);
        member.enter(2, ACME, Side.BUY, 100);
        member.enter(1, ACME, Side.BUY, 100);
        exchange.runForMs(100);
        exchange.getReplicas(0).forEach(exchange::start);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes())
                .containsExactly(ReportType.ACCEPTED, ReportType.BUSY, ReportType.UNAVAILABLE, ReportType.CANCELED);
    }

    @Test
    void shouldAnswerEveryCancelPastTheHoldLimit() {
        int cancelCount = SessionRoute.MAX_PENDING_COUNT + 20_000;
        stopPartition();
        for (int orderId = 1; orderId <= cancelCount; orderId++) {
            member.getSession().cancel(orderId, ACME);
        }
        exchange.runForMs(1_000);
        exchange.getReplicas(0).forEach(exchange::start);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).hasSize(cancelCount).containsOnly(ReportType.NOT_OPEN);
    }

    @Test
    void shouldGiveBusyOnlyToTheMemberThatFloods() {
        exchange.getSimulation()
                .getNetwork()
                .getLink(exchange.getGateway(0).host(), exchange.getPrimary(0).host())
                .setLatencyNs(2_000_000);
        // Until the gateway has measured the new latency, that would count as waiting.
        exchange.runForMs(2_000);
        for (int orderId = 1; orderId <= 200_000; orderId++) {
            member.enter(orderId, ACME, Side.BUY, 1);
        }
        for (int orderId = 1; orderId <= 20; orderId++) {
            otherMember.enter(orderId, orderId % 2 == 0 ? ACME : ZETA, Side.BUY, 1);
            exchange.runForMs(1);
        }
        exchange.waitForAnswers(member);

        assertThat(Set.copyOf(member.getReportTypes())).containsOnly(ReportType.ACCEPTED, ReportType.BUSY);
        assertThat(otherMember.getReportTypes()).hasSize(20).containsOnly(ReportType.ACCEPTED);
    }

    @Test
    void shouldStopForwardingWhileThePrimaryIsFarBehindABackup() {
        // Without its matcher thread, a replica matches only when its event loop needs the engine.
        AtomicBoolean isMatcherRunning = new AtomicBoolean(true);
        NodeConfig slowNode = exchange.getBackups(0).get(0);
        exchange.getProcess(slowNode).crash();
        exchange.start(slowNode, task -> {
            if (isMatcherRunning.get()) {
                task.run();
            }
        });
        exchange.runForMs(1_000);
        Replica<?> oldPrimary = ((ReplicaNode) exchange.getNode(exchange.getPrimary(0))).getReplica();
        oldPrimary.startHandover(exchange.getReplicas(0).indexOf(slowNode));
        exchange.runForMs(100);
        assertThat(exchange.getPrimary(0)).isEqualTo(slowNode);
        Replica<?> primary = ((ReplicaNode) exchange.getNode(slowNode)).getReplica();

        isMatcherRunning.set(false);
        long maxLagBytes = 0;
        for (int orderId = 1; orderId <= 50_000; orderId++) {
            member.enter(orderId, ACME, Side.BUY, 1);
            if (orderId % 500 == 0) {
                exchange.runForMs(1);
                maxLagBytes = Math.max(maxLagBytes, primary.getSavedPosition() - primary.getAppliedPosition());
            }
        }
        exchange.waitForAnswers(member);

        assertThat(maxLagBytes / Requests.INPUT_FRAME_LENGTH).isBetween(2_500L, 8_192L);
    }

    @Test
    void shouldReplayFromDiskToAMemberThatStoppedReading() {
        int orderCount = 60_000;
        for (int orderId = 1; orderId <= orderCount; orderId++) {
            member.enter(orderId, ACME, Side.BUY, 1);
            if (orderId % 2_000 == 0) {
                exchange.waitForAnswers(member);
            }
        }
        member.getProcess().pause();
        for (int orderId = 1; orderId <= 3; orderId++) {
            // One order may not sweep them all.
            otherMember.enter(orderId, ACME, Side.SELL, orderCount / 3);
            exchange.runForMs(100);
        }
        exchange.waitUntil(() -> otherMember.getReports().size() == 3 + orderCount);

        member.getProcess().resume();
        exchange.waitUntil(() -> member.getReports().size() == 2 * orderCount);

        assertThat(member.getReports().stream()
                        .mapToLong(Received::reportSequence)
                        .toArray())
                .isEqualTo(LongStream.rangeClosed(1, 2 * orderCount).toArray());
    }

    private void stopPartition() {
        exchange.getReplicas(0).forEach(replica -> exchange.getProcess(replica).crash());
        exchange.runForMs(10);
    }
}
