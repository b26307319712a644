package com.wakefield.wex.gateway.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TimedMember;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class GatewayDrainTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    /** The next login, at the other gateway, takes less time than the orders on the slower link. */
    @Test
    void shouldRefuseNoOrderThatIsStillOnItsWayToThePartition() {
        exchange.getLink(exchange.getGateway(0), exchange.getPrimary(0)).setLatencyNs(MILLISECONDS.toNanos(3));
        TimedMember member = new TimedMember(exchange, 1);
        exchange.runForMs(2_000);
        member.sendOrdersForMs(50);

        exchange.getProcess(exchange.getGateway(0)).execute(exchange.getNode(exchange.getGateway(0))::startDrain);
        member.sendOrdersForMs(1_000);

        assertThat(exchange.getNode(exchange.getGateway(0)).isDrained()).isTrue();
        assertThat(member.takeAnswers().stream().filter(answer -> !answer.isAccepted()))
                .isEmpty();
    }
}
