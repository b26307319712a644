package com.wakefield.wex.gateway.reports;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.Side;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A drop copy replays more reports than its gateway may hold. */
class LargeDropCopyTest {
    private static final int MAX_BUFFERED_BYTES = 32 << 20;

    @AutoClose
    private TestExchange exchange;

    @Test
    void shouldReplayManySessions() {
        int sessionCount = 700;
        int orderCount = 260;
        List<TestMember> traders = logInTraders(sessionCount);
        for (int orderId = 1; orderId <= orderCount; orderId++) {
            for (TestMember trader : traders) {
                trader.enter(orderId, ACME, Side.BUY, 1);
            }
            exchange.runForMs(2);
        }
        traders.forEach(trader -> trader.getProcess().crash());
        exchange.runForMs(100);

        assertReplayInOrder(sessionCount * orderCount);
    }

    @Test
    void shouldReplayManyReportsOfOneTimestamp() {
        int orderCount = 150_000;
        List<TestMember> traders = logInTraders(3);
        for (int orderId = 1; orderId <= orderCount; orderId++) {
            traders.get(orderId / 100 % 2).enter(orderId, ACME, Side.BUY, 1);
            exchange.runForMs(orderId % 500 == 0 ? 2 : 0);
        }
        traders.forEach(exchange::waitForAnswers);
        traders.get(2).enter(1, ACME, Side.SELL, orderCount);
        exchange.runForMs(2_000);

        assertReplayInOrder(3 * orderCount + 1);
    }

    private List<TestMember> logInTraders(int sessionCount) {
        ClusterSettings settings = TestExchange.createSettings(ClusterSettings.DEFAULTS.transitAllowanceMs());
        exchange = new TestExchange(
                sessionCount, SettingsTable.replaceValue(settings, "max_sweep_orders", "200000"), MAX_BUFFERED_BYTES);
        return IntStream.rangeClosed(1, sessionCount)
                .mapToObj(session -> exchange.logIn(session, 1))
                .toList();
    }

    private void assertReplayInOrder(int reportCount) {
        TestMember dropCopy = exchange.logIn(exchange.assignAllSessionsToDropCopy(0), 0);
        exchange.runForMs(5_000);

        assertThat(dropCopy.getDisconnectCount()).isZero();
        assertThat(dropCopy.getReports().size()).isEqualTo(reportCount);
        assertThat(dropCopy.getReports().stream()
                        .mapToLong(TestMember.Received::symbolSequence)
                        .toArray())
                .isSorted();
    }
}
