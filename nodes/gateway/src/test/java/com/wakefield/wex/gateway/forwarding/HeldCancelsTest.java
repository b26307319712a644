package com.wakefield.wex.gateway.forwarding;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.Side;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The cancels that wait for a partition that is down delay none for a partition that is up. */
class HeldCancelsTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @Test
    void shouldCancelInAnotherPartitionBehindMoreCancelsThanTheBackpressureLimit() {
        TestMember member = exchange.logIn(1);
        member.enter(1, ZETA, Side.BUY, 100);
        exchange.waitForAnswers(member);
        exchange.pauseNodes(exchange.getBackups(0));

        for (int count = 0; count < SessionRoute.MAX_PENDING_COUNT + 20_000; count++) {
            member.getSession().cancel(2, ACME);
        }
        member.getSession().cancel(1, ZETA);
        exchange.runForMs(1_000);

        assertThat(member.getReportTypes()).containsExactly(ACCEPTED, CANCELED);
    }
}
