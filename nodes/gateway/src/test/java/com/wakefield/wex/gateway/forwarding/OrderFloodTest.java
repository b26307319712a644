package com.wakefield.wex.gateway.forwarding;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.replication.segment.LogSizes;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OrderFloodTest {
    /** As in production, the cache holds a gateway's whole window, so that matching does not wait for paced reads. */
    @AutoClose
    private final TestExchange exchange = new TestExchange(
            2, TestExchange.createSettings(2), GatewayNode.MAX_TOTAL_BUFFERED_BYTES, new LogSizes(256 * 1024, 4 << 20));

    private final TestMember member = exchange.logIn(1);
    private final TestMember otherMember = exchange.logIn(2);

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
}
