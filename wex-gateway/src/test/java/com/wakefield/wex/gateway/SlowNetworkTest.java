package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterSettings;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.SettingsTable;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.SimulatedLink;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SlowNetworkTest {
    private TestExchange exchange = new TestExchange();

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldNeitherRefuseOrdersNorElectBecauseOfDistance() {
        setLatencyMs(10);
        TestMember member = exchange.logIn(1);

        enterOrders(member, 20_000);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).hasSize(20_000).containsOnly(ReportType.ACCEPTED);
        assertThat(exchange.getPrimary(0)).isEqualTo(exchange.getReplicas(0).get(0));
    }

    @Test
    void shouldRefuseOrdersWhileAcknowledgementsRunFarAheadOfReports() {
        exchange.close();
        exchange = new TestExchange(
                2,
                SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reply_policy", "both-backups"),
                GatewayNode.MAX_TOTAL_BUFFERED_BYTES);
        TestMember member = exchange.logIn(1);
        for (NodeConfig backup : exchange.getReplicas(0).subList(1, 3)) {
            getLink(backup, exchange.getGateway(0)).setBlocked(true);
        }

        enterOrders(member, 40_000);
        exchange.getSimulation().getNetwork().heal();
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes())
                .hasSize(40_000)
                .filteredOn(ReportType.ACCEPTED::equals)
                .hasSizeBetween(32_768, 33_500);
    }

    private void enterOrders(TestMember member, int orderCount) {
        for (int orderId = 1; orderId <= orderCount; orderId++) {
            member.enter(orderId, ACME, Side.BUY, 1);
            if (orderId % 50 == 0) {
                exchange.runForMs(1);
            }
        }
    }

    private SimulatedLink getLink(NodeConfig source, NodeConfig target) {
        return exchange.getSimulation().getNetwork().getLink(source.host(), target.host());
    }

    private void setLatencyMs(int latencyMs) {
        List<NodeConfig> nodes = exchange.getConfig().nodes();
        for (NodeConfig source : nodes) {
            nodes.forEach(target -> getLink(source, target).setLatencyNs(latencyMs * 1_000_000L));
        }
        exchange.runForMs(1_500);
    }
}
