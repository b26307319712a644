package com.wakefield.wex.gateway.routing;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TEN_DOLLARS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SymbolRoutingTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @Test
    void shouldRouteByTheJournalWhenAnEditedFileHasMovedASymbol() {
        long orderId = new PlainMember(exchange, 1).enterOrder(ACME);
        NodeConfig gateway = exchange.getGateway(0);
        exchange.getProcess(gateway).crash();
        List<Listing> swappedListings =
                List.of(new Listing("ACME", TEN_DOLLARS, 1, 1), new Listing("ZETA", TEN_DOLLARS, 1, 0));
        ClusterConfig config = exchange.getConfig();
        GatewayNode restarted = new GatewayNode(
                exchange.getSimulation().startProcess(gateway.host()).getLoop(),
                new ClusterConfig(
                        config.tradingDay(),
                        config.settings(),
                        config.nodes(),
                        swappedListings,
                        config.accounts(),
                        "secret"),
                gateway);
        exchange.waitUntil(restarted::isReady);

        PlainMember member = new PlainMember(exchange, 1, 2, CancelOnDisconnect.OFF);
        member.sendCancel(orderId, ACME);
        exchange.runForMs(10);

        assertThat(member.getReports())
                .extracting(ReportDecoder::reportType)
                .containsExactly(ReportType.ACCEPTED, ReportType.CANCELED);
    }
}
