package com.wakefield.wex.gateway.balancing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TimedMember;
import com.wakefield.wex.gateway.TimedMember.Answer;
import com.wakefield.wex.testsupport.RecordedMetrics;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session has left its first gateway because that has stopped. */
class GatewayReturnTest {
    private static final int MAX_RETURN_DELAY_MS = 24_000;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final NodeConfig firstGateway = exchange.getGateway(0);
    private final TimedMember member = new TimedMember(exchange, 1);

    @BeforeEach
    void stopFirstGateway() {
        exchange.getProcess(firstGateway).crash();
        exchange.runForMs(2 * MAX_RETURN_DELAY_MS);
    }

    @Test
    void shouldReturnToTheRestartedGatewayWithoutARefusal() {
        exchange.start(firstGateway);

        member.sendOrdersForMs(MAX_RETURN_DELAY_MS);

        assertThat(member.takeAnswers()).allMatch(Answer::isAccepted);
        assertThat(countMembers(firstGateway)).isOne();
        assertThat(countMembers(exchange.getGateway(1))).isZero();
    }

    @Test
    void shouldNotReturnToAGatewayThatLacksAPartition() {
        exchange.cutLinks(firstGateway, exchange.getReplicas(1));
        exchange.start(firstGateway);

        for (int elapsedMs = 0; elapsedMs < 2 * MAX_RETURN_DELAY_MS; elapsedMs += 10) {
            exchange.runForMs(10);
            assertThat(member.getSession().isLoggedIn()).isTrue();
        }

        assertThat(countMembers(exchange.getGateway(1))).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 15_000})
    void shouldStopReturningToAGatewayThatKeepsStalling(int runMs) {
        exchange.start(firstGateway);
        exchange.getProcess(firstGateway)
                .startRepeatedPauses(() -> MILLISECONDS.toNanos(400), () -> MILLISECONDS.toNanos(runMs));

        int returnCount = 0;
        for (int elapsedMs = 0; elapsedMs < 6 * MAX_RETURN_DELAY_MS; elapsedMs += 20) {
            boolean hadMember = countMembers(exchange.getGateway(1)) > 0;
            member.sendOrder();
            exchange.runForMs(20);
            returnCount += hadMember && countMembers(exchange.getGateway(1)) == 0 ? 1 : 0;
        }

        assertThat(returnCount).isOne();
    }

    private int countMembers(NodeConfig gateway) {
        return RecordedMetrics.collectFrom(exchange.getNode(gateway))
                .get("member_connections")
                .intValue();
    }
}
