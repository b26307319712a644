package com.wakefield.wex.gateway.routing;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that never changes its gateway, and has cancel on disconnect, through cuts that never heal. */
class NetworkCutTest {
    /** Longer than a link's idle timeout and the grace period. */
    private static final int LASTING_CUT_MS = 5_000;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final PlainMember member = new PlainMember(exchange, 1, 1, 1);
    private final long orderId = member.enterOrder(ACME);
    private final NodeConfig gateway = exchange.getGateway(0);
    private final NodeConfig primary = exchange.getPrimary(0);
    private final List<NodeConfig> backups = exchange.getBackups(0);

    @ParameterizedTest
    @CsvSource({"true, true, 0", "true, false, 0", "false, true, 0", "true, true, 5000"})
    void shouldCancelThroughABackupWhenThePrimaryIsCutOff(boolean outbound, boolean inbound, int idleMs) {
        exchange.runForMs(1_000);
        exchange.getLink(gateway, primary).setBlocked(outbound);
        exchange.getLink(primary, gateway).setBlocked(inbound);
        exchange.runForMs(idleMs);

        assertOrderIsCanceledWithinMs(100);
        exchange.runForMs(LASTING_CUT_MS);
        member.enterOrder(ACME);
        assertThat(exchange.getPrimary(0)).isEqualTo(primary);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldCancelWhenOnlyOneBackupIsReachable(int cutIndex) {
        cutLinks(gateway, primary);
        cutLinks(gateway, backups.get(cutIndex));

        assertOrderIsCanceledWithinMs(100);
    }

    @Test
    void shouldCancelWhenOnlyThePrimaryIsReachable() {
        backups.forEach(backup -> cutLinks(gateway, backup));

        assertOrderIsCanceledWithinMs(100);
    }

    @Test
    void shouldCancelWhenTheOnlyReachableBackupIsCutOffFromThePrimaryToo() {
        cutLinks(gateway, primary);
        cutLinks(gateway, backups.get(0));
        cutLinks(backups.get(1), primary);
        exchange.runForMs(LASTING_CUT_MS);

        assertOrderIsCanceledWithinMs(100);
    }

    @Test
    void shouldHandOverToAReachableReplicaWhenNoGatewayReachesThePrimary() {
        exchange.runForMs(1_000);
        for (NodeConfig node : exchange.getConfig().getNodes(NodeKind.GATEWAY)) {
            cutLinks(node, primary);
            cutLinks(node, backups.get(0));
        }

        exchange.runForMs(500);
        assertThat(exchange.getPrimary(0)).isEqualTo(backups.get(1));
        exchange.runForMs(LASTING_CUT_MS);
        assertThat(exchange.getPrimary(0)).isEqualTo(backups.get(1));
        assertOrderIsCanceledWithinMs(5);
    }

    @Test
    void shouldKeepTheOrdersWhenTheCutHealsAndCancelThemWhenTheMemberLeavesDuringOne() {
        cutLinks(gateway, primary);
        exchange.runForMs(1_000);
        exchange.getSimulation().getNetwork().heal();
        exchange.runForMs(LASTING_CUT_MS);
        TestMember dropCopy = exchange.logIn(TestExchange.DROP_COPY_SESSION, 1);
        exchange.waitForAnswers(dropCopy);
        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED);

        cutLinks(gateway, primary);
        member.getConnection().close();
        exchange.runForMs(400);

        assertThat(dropCopy.getReportTypes()).startsWith(ACCEPTED, CANCELED);
    }

    @Test
    void shouldAskTheMemberToMoveWhenOnlyOtherGatewaysReachThePartition() {
        exchange.getReplicas(0).forEach(replica -> cutLinks(gateway, replica));
        exchange.runForMs(1_500);

        assertThat(member.getConnection().getCloseText()).contains("cannot reach partition 0");
    }

    @Test
    void shouldAskTheMemberToMoveWhenTheGatewayReachesNoNode() {
        exchange.getConfig().nodes().forEach(node -> cutLinks(gateway, node));
        exchange.runForMs(1_500);

        assertThat(member.getConnection().getCloseText()).contains("cannot reach partition");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepTheMemberWhileAPartitionIsPausedForAllGateways(boolean isOnlyGateway) {
        if (isOnlyGateway) {
            exchange.getProcess(exchange.getGateway(1)).crash();
        }
        exchange.getReplicas(1).forEach(replica -> exchange.getProcess(replica).pause());
        long cancelId = member.sendCancel(orderId, ZETA);
        exchange.runForMs(2 * LASTING_CUT_MS);

        assertOrderIsCanceledWithinMs(5);
        exchange.getReplicas(1).forEach(replica -> exchange.getProcess(replica).resume());
        assertThat(member.waitForAnswer(cancelId).reportType()).isEqualTo(ReportType.NOT_OPEN);
    }

    private void cutLinks(NodeConfig first, NodeConfig second) {
        exchange.getSimulation().getNetwork().partition(first.host(), second.host());
    }

    private void assertOrderIsCanceledWithinMs(int timeoutMs) {
        ReportDecoder answer = member.waitForAnswer(member.sendCancel(orderId, ACME), timeoutMs);
        assertThat(answer.reportType()).isEqualTo(CANCELED);
    }
}
