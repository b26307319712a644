package com.wakefield.wex.gateway.reports;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.Side;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A drop copy's replay of many sessions costs about as much as one of a single session. */
class MergedReplayTest {
    private static final int SESSION_COUNT = 40;
    private static final int ORDER_COUNT = 1_500;

    @AutoClose
    private final TestExchange exchange = new TestExchange(
            SESSION_COUNT,
            SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0"),
            GatewayNode.MAX_TOTAL_BUFFERED_BYTES);

    @Test
    void shouldRequestNoMoreReportsThanTheMergeCanHold() {
        List<TestMember> traders = IntStream.rangeClosed(1, SESSION_COUNT)
                .mapToObj(session -> exchange.logIn(session, 1))
                .toList();
        for (int orderId = 1; orderId <= ORDER_COUNT; orderId++) {
            for (TestMember trader : traders) {
                trader.enter(orderId, ACME, Side.BUY, 1);
            }
            if (orderId % 3 == 0) {
                exchange.waitUntil(() -> traders.get(0).getSession().getUnansweredCount() == 0);
            }
        }
        traders.forEach(exchange::waitForAnswers);

        TestMember dropCopy = exchange.logIn(exchange.assignAllSessionsToDropCopy(0), 0);
        // A replica replays 512 reports per millisecond.
        exchange.runForMs(250);

        assertThat(dropCopy.getReports().size()).isEqualTo(SESSION_COUNT * ORDER_COUNT);
    }
}
