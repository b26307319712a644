package com.wakefield.wex.gateway.reports;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member that replays its day, on the same gateway as another. */
class ReplayTest {
    private static final int BATCH_ORDER_COUNT = 100;
    private static final int LONG_REPORT_COUNT = 60_000;
    private static final int SHORT_REPORT_COUNT = 1_000;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @BeforeEach
    void createHistory() {
        enterOrdersAndLeave(1, LONG_REPORT_COUNT);
        enterOrdersAndLeave(2, SHORT_REPORT_COUNT);
    }

    @Test
    void shouldSpreadALongReplayOverTimeAndDeliverEveryReportOnce() {
        TestMember member = exchange.logIn(1, 0);

        exchange.runForMs(50);
        assertThat(member.getReports().size()).isLessThan(LONG_REPORT_COUNT / 2);

        exchange.waitUntil(() -> member.getReports().size() == LONG_REPORT_COUNT);
        assertThat(member.getReports().stream()
                        .map(TestMember.Received::reportSequence)
                        .toList())
                .isEqualTo(LongStream.rangeClosed(1, LONG_REPORT_COUNT).boxed().toList());
    }

    @Test
    void shouldServeAShortReplayAndLiveOrdersWhileALongReplayWaitsForSlowDisks() {
        exchange.getReplicas(0)
                .forEach(replica -> exchange.getSimulation()
                        .getHost(replica.host())
                        .getDisk("data")
                        .setReadLatencyNs(Duration.ofMillis(10).toNanos()));
        TestMember replayingMember = exchange.logIn(1, 0);
        TestMember member = exchange.logIn(2, 0);

        exchange.getSimulation()
                .runUntil(() -> member.getReports().size() == SHORT_REPORT_COUNT, Duration.ofMillis(10));
        member.enter(SHORT_REPORT_COUNT + 1, ACME, Side.BUY, 1);
        exchange.runForMs(4);

        assertThat(member.getReportTypes()).hasSize(SHORT_REPORT_COUNT + 1).endsWith(ReportType.ACCEPTED);
        assertThat(replayingMember.getReports().size()).isLessThan(LONG_REPORT_COUNT);
    }

    private void enterOrdersAndLeave(int session, int orderCount) {
        TestMember member = exchange.logIn(session, 0);
        for (int orderId = 1; orderId <= orderCount; orderId++) {
            member.enter(orderId, ACME, Side.BUY, 1);
            if (orderId % BATCH_ORDER_COUNT == 0) {
                exchange.waitForAnswers(member);
            }
        }
        assertThat(member.getReportTypes()).containsOnly(ReportType.ACCEPTED);
        member.getProcess().crash();
    }
}
