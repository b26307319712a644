package com.wakefield.wex.gateway.reports;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.DROP_COPY_SESSION;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static com.wakefield.wex.protocol.codec.ReportType.MASS_CANCELED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The time that a listener takes is not silence, of either the gateway or the member. */
class SlowListenerTest {
    private static final int REPORT_COUNT = 4_000;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TestMember member = exchange.logIn(1);

    @BeforeEach
    void fillTheSocketWithReports() {
        for (int orderId = 1; orderId <= REPORT_COUNT; orderId++) {
            member.getSession().cancel(orderId, ACME);
        }
        exchange.waitUntil(() -> !member.getReports().isEmpty());
        member.getProcess().pause();
        exchange.runForMs(100);
        member.getProcess().resume();
    }

    @Test
    void shouldStayConnectedWhileOneReadTakesLongerThanTheTimeout() {
        member.setReportListener(() -> member.getProcess().chargeCpuTime(MILLISECONDS.toNanos(2)));

        exchange.waitForAnswers(member);
        exchange.runForMs(10_000);

        assertThat(member.getDisconnectCount()).isZero();
    }

    @Test
    void shouldWriteToTheGatewayDuringALongRead() {
        int firstCount = member.getReports().size() + 1;
        member.setReportListener(() -> {
            member.getProcess().chargeCpuTime(MILLISECONDS.toNanos(10));
            if (member.getReports().size() == firstCount) {
                member.getSession().massCancel(ZETA);
            } else if (member.getReports().size() == firstCount + 200) {
                member.getProcess().crash();
            }
        });
        exchange.runForMs(1_000);

        TestMember dropCopy = exchange.logIn(DROP_COPY_SESSION);
        exchange.waitUntil(dropCopy.getSession()::isCaughtUp);
        assertThat(dropCopy.getReportTypes().contains(MASS_CANCELED)).isTrue();
    }
}
