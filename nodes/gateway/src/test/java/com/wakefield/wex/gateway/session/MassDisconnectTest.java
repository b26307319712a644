package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A gateway fails together with its members. */
class MassDisconnectTest {
    private static final int SESSION_COUNT = 400;
    private static final int GRACE_PERIOD_MS = 300;

    @AutoClose
    private final TestExchange exchange = new TestExchange(
            SESSION_COUNT + 1,
            TestExchange.createSettings(ClusterSettings.DEFAULTS.transitAllowanceMs()),
            GatewayNode.MAX_TOTAL_BUFFERED_BYTES);

    @Test
    void shouldStopTheOrdersOfAllSessionsWhenTheirGracePeriodEnds() {
        List<TestMember> buyers = IntStream.rangeClosed(1, SESSION_COUNT)
                .mapToObj(session ->
                        exchange.connect(exchange.createOptions(session).withCancelOnDisconnectMs(GRACE_PERIOD_MS)))
                .toList();
        exchange.runForMs(1_000);
        buyers.forEach(buyer -> buyer.enter(1, ACME, Side.BUY, 100));
        TestMember seller = exchange.logIn(SESSION_COUNT + 1, 1);
        TestMember dropCopy = exchange.logIn(exchange.assignAllSessionsToDropCopy(1), 1);
        exchange.runForMs(1_000);

        exchange.getProcess(exchange.getGateway(0)).crash();
        buyers.forEach(buyer -> buyer.getProcess().crash());
        // The start and the end of the period are each noticed within 25 ms.
        exchange.runForMs(GRACE_PERIOD_MS + 55);
        seller.enter(1, ACME, Side.SELL, 100);
        exchange.runForMs(1_000);

        assertThat(seller.getReportTypes()).containsExactly(ReportType.ACCEPTED);
        assertThat(dropCopy.getReportTypes())
                .filteredOn(type -> type == ReportType.CANCELED)
                .hasSize(SESSION_COUNT);
    }
}
