package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.node.Node;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The queue limit with the default setting, by which a save waits for syncs. */
class SyncedOverloadTest {
    private TestExchange exchange;
    private TestInitiator member;

    private void startExchange(int transitAllowanceMs) {
        exchange = TestExchange.createWithAllowanceMs(transitAllowanceMs);
        member = exchange.logOn("fix-1");
        exchange.getConfig()
                .getFixGateways(0)
                .forEach(node -> exchange.getDisk(node).setSyncLatencyNs(500_000));
        for (int index = 0; index < 100; index++) {
            member.enterOrder("11=" + index);
            exchange.runForMs(10);
        }
    }

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldRefuseAnOrderButNotACancelThatQueuedForSlowBackups() {
        startExchange(0);
        sendWhileBackupsPause(10, TestInitiator.formatOrder("11=A"));
        member.expectMessage("150=8|11=A|5002=100");

        sendWhileBackupsPause(10, "35=F|11=B|41=0");
        member.expectMessage("150=4|11=B");
    }

    @Test
    void shouldAcceptAnOrderThatQueuesForLessThanTheLimit() {
        startExchange(0);
        sendWhileBackupsPause(3, TestInitiator.formatOrder("11=A"));

        member.expectMessage("150=0|11=A");
    }

    @Test
    void shouldRefuseAnOrderThatQueuedPastTheLimitAfterEarlierJitter() {
        startExchange(0);
        for (int index = 0; index < 5; index++) {
            sendWhileBackupsPause(4, TestInitiator.formatOrder("11=jitter-" + index));
            member.expectMessage("35=8");
        }

        sendWhileBackupsPause(6, TestInitiator.formatOrder("11=A"));

        member.expectMessage("150=8|11=A|5002=100");
    }

    @Test
    void shouldCountTheWaitBehindASlowSyncButNotTheSyncItself() {
        startExchange(10);
        exchange.getConfig()
                .getFixGateways(0)
                .forEach(node -> exchange.getDisk(node).setSyncLatencyNs(10_000_000));
        for (int index = 0; index < 20; index++) {
            member.sendOrder("11=sample-" + index);
            member.expectMessage("35=8");
            exchange.runForMs(50);
        }

        member.sendOrder("11=A");
        exchange.runForMs(2);
        member.sendOrder("11=B");

        assertThat(List.of(member.expectMessage("35=8"), member.expectMessage("35=8")))
                .map(answer -> answer.get(FIX44Tags.ClOrdID) + ":" + answer.get(FIX44Tags.ExecType))
                .containsExactlyInAnyOrder("A:0", "B:8");
    }

    @Test
    void shouldNotCountThePathToADistantBackupWhileThePrimarysDiskIsStalled() {
        startExchange(18);
        NodeConfig primary = exchange.getFixPrimary();
        String distantHost = exchange.getFixGateways(Node.Role.BACKUP).get(0).host();
        exchange.getSimulation()
                .getNetwork()
                .getLink(primary.host(), distantHost)
                .setLatencyNs(12_000_000);
        exchange.getDisk(primary).setSyncLatencyNs(12_000_000_000L);
        countAcceptedOrders(40, 50);

        assertThat(countAcceptedOrders(100, 50)).isEqualTo(100);
    }

    @Test
    void shouldAcceptAStreamOfOrdersWithSteadySlowSyncs() {
        assertStreamIsAcceptedWith8MsSyncs(20);
    }

    @Test
    void shouldAcceptAStreamOfOrdersWithAnAllowanceOfTwoSyncs() {
        assertStreamIsAcceptedWith8MsSyncs(16);
    }

    private void assertStreamIsAcceptedWith8MsSyncs(int transitAllowanceMs) {
        startExchange(transitAllowanceMs);
        exchange.getConfig()
                .getFixGateways(0)
                .forEach(node -> exchange.getDisk(node).setSyncLatencyNs(8_000_000));
        countAcceptedOrders(1_000, 1);

        assertThat(countAcceptedOrders(800, 1)).as("the accepted orders").isEqualTo(800);
    }

    @Test
    void shouldRefuseAnOrderThatQueuedForSlowBackupsBesidesASlowSync() {
        startExchange(8);
        exchange.getConfig()
                .getFixGateways(0)
                .forEach(node -> exchange.getDisk(node).setSyncLatencyNs(8_000_000));
        member.enterOrder("11=accepted");
        exchange.runForMs(50);
        sendWhileBackupsPause(7, TestInitiator.formatOrder("11=A"));
        member.expectMessage("150=8|11=A|5002=100");
    }

    @Test
    void shouldCountASlowSyncTowardTheDeadlineOnly() {
        startExchange(ClusterSettings.DEFAULTS.transitAllowanceMs());

        sendWhileBackupsPause(27, TestInitiator.formatOrder("11=A"));
        member.expectMessage("150=0|11=A");
        sendWhileBackupsPause(30, TestInitiator.formatOrder("11=B"));
        member.expectMessage("150=8|11=B|5002=100");
    }

    @Test
    void shouldNotCountTheTimeSinceTheLastOrderAsTheWaitOfACancel() {
        startExchange(ClusterSettings.DEFAULTS.transitAllowanceMs());
        exchange.runForMs(2_000);

        member.send("35=F|11=A|41=0");

        assertThat(Integer.parseInt(member.expectMessage("150=4").getOrDefault(WexTags.QUEUED_MICROS, "0")))
                .isLessThan(500);
    }

    private long countAcceptedOrders(int orderCount, int intervalMs) {
        for (int count = 0; count < orderCount; count++) {
            member.sendOrder("11=order-" + member.nextSeqNum);
            exchange.runForMs(intervalMs);
        }
        return IntStream.range(0, orderCount)
                .filter(index ->
                        member.expectMessage("35=8").get(FIX44Tags.ExecType).equals("0"))
                .count();
    }

    private void sendWhileBackupsPause(long durationMs, String request) {
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::pause);
        member.send(request);
        exchange.runForMs(durationMs);
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::resume);
    }
}
