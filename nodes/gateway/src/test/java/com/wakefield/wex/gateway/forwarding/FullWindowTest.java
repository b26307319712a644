package com.wakefield.wex.gateway.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FullWindowTest {
    @AutoClose
    private final TestExchange exchange =
            new TestExchange(4, TestExchange.createSettings(3_000), GatewayNode.MAX_TOTAL_BUFFERED_BYTES);

    @Test
    void shouldAnswerMoreCancelsThanALinkCanBufferAfterALongSilenceAndAFailover() {
        List<TestMember> members = IntStream.rangeClosed(1, 4)
                .mapToObj(session -> exchange.logIn(session, 0))
                .toList();
        NodeConfig primary = exchange.getPrimary(0);
        // After a recent pause, a full socket does not shrink the window.
        for (int pauseMs : new int[] {0, 10}) {
            exchange.pauseNodes(exchange.getReplicas(0));
            members.get(0).getSession().cancel(1, TestExchange.ACME);
            exchange.runForMs(pauseMs);
            exchange.resumePartition(0);
            exchange.runForMs(10);
        }
        exchange.pauseNodes(exchange.getReplicas(0));

        for (int round = 0; round < 240; round++) {
            for (TestMember member : members) {
                member.getProcess().execute(() -> {
                    for (int count = 0; count < 1_000; count++) {
                        member.getSession().cancel(1, TestExchange.ACME);
                    }
                });
            }
            exchange.runForMs(5);
        }
        exchange.getProcess(primary).crash();
        exchange.resumePartition(0);

        assertThat(exchange.getSimulation()
                        .tryRunUntil(
                                () -> members.stream()
                                        .allMatch(member -> member.getSession().getUnansweredCount() == 0),
                                Duration.ofSeconds(10)))
                .isTrue();
    }
}
