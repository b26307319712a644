package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SlowNetworkTest {
    private final TestExchange exchange = new TestExchange();

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldNeitherRefuseOrdersNorElectBecauseOfDistance() {
        setLatencyMs(10);
        TestMember member = exchange.logIn(1);

        for (int orderId = 1; orderId <= 20_000; orderId++) {
            member.enter(orderId, ACME, Side.BUY, 1);
            if (orderId % 50 == 0) {
                exchange.runForMs(1);
            }
        }
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).hasSize(20_000).containsOnly(ReportType.ACCEPTED);
        assertThat(exchange.getPrimary(0)).isEqualTo(exchange.getReplicas(0).get(0));
    }

    @Test
    void shouldReplaceTheFrozenReportSourcesOfTwoPartitionsAtOnce() {
        setLatencyMs(1);
        TestMember member = exchange.logIn(1);

        exchange.getProcess(exchange.getReplicas(0).get(1)).pause();
        exchange.getProcess(exchange.getReplicas(1).get(1)).pause();
        member.enter(1, ACME, Side.BUY, 1);
        member.enter(2, ZETA, Side.BUY, 1);
        exchange.runForMs(15);
        assertThat(member.getReportTypes()).containsExactly(ReportType.ACCEPTED);
        exchange.runForMs(35);

        assertThat(member.getReportTypes()).containsExactly(ReportType.ACCEPTED, ReportType.ACCEPTED);
    }

    private void setLatencyMs(int latencyMs) {
        List<NodeConfig> nodes = exchange.getConfig().nodes();
        for (NodeConfig source : nodes) {
            nodes.forEach(target -> exchange.getSimulation()
                    .getNetwork()
                    .getLink(source.host(), target.host())
                    .setLatencyNs(latencyMs * 1_000_000L));
        }
        exchange.runForMs(1_500);
    }
}
