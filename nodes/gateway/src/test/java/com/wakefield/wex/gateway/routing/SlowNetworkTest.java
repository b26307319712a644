package com.wakefield.wex.gateway.routing;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.SimulatedLink;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SlowNetworkTest {
    private TestExchange exchange = new TestExchange();
    private long lastOrderId;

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
    void shouldNotRefuseOrdersOnAPathThatWasFastForEarlierOnes() {
        TestMember member = exchange.logIn(1);
        enterOrders(member, 5_000);
        setLatencyMs(10);
        exchange.waitForAnswers(member);
        member.getReports().clear();

        enterOrders(member, 20_000);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).hasSize(20_000).containsOnly(ReportType.ACCEPTED);
    }

    @Test
    void shouldRefuseOrdersWhileNoReportsArrive() {
        exchange.close();
        exchange = TestExchange.createWithAllowanceMs(0);
        TestMember member = exchange.logIn(1);
        exchange.getReplicas(0)
                .forEach(replica -> getLink(replica, exchange.getGateway(0)).setBlocked(true));

        enterOrders(member, 1_000);
        getLink(exchange.getPrimary(0), exchange.getGateway(0)).setBlocked(false);
        enterOrders(member, 39_000);
        exchange.waitForAnswers(member);

        // Orders are refused from when the first answer is overdue until the primary becomes the source of reports.
        assertThat(member.getReportTypes()).hasSize(40_000).endsWith(ReportType.ACCEPTED);
        assertThat(member.getReports())
                .filteredOn(report -> report.orderId() > 400 && report.orderId() <= 700)
                .allMatch(report -> report.type() == ReportType.BUSY);
    }

    private void enterOrders(TestMember member, int orderCount) {
        for (int count = 1; count <= orderCount; count++) {
            member.enter(++lastOrderId, ACME, Side.BUY, 1);
            if (count % 50 == 0) {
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
