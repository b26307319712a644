package com.wakefield.wex.gateway.reports;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TRADING_DAY;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.Side;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sessions 1 and 2 each have one block that is only on the disks, whose reads are stalled. */
class StalledReplayTest {
    private static final int REPORTS_PER_BLOCK = 128;
    private static final int RECENT_SESSION = 3;

    /** Evicts the other blocks from the cache, and leaves 32 reports in the open block. */
    private static final int RECENT_REPORT_COUNT = 20_000;

    private static final int MISSED_REPORT_COUNT = 5;

    @AutoClose
    private final TestExchange exchange = new TestExchange(
            RECENT_SESSION,
            SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0"),
            GatewayNode.MAX_TOTAL_BUFFERED_BYTES);

    @BeforeEach
    void createHistoryAndStallReads() {
        enterOrdersAndExit(1, REPORTS_PER_BLOCK);
        enterOrdersAndExit(2, REPORTS_PER_BLOCK);
        enterOrdersAndExit(RECENT_SESSION, RECENT_REPORT_COUNT);
        exchange.runForMs(1_000);
        exchange.getReplicas(0)
                .forEach(replica -> exchange.getSimulation()
                        .getHost(replica.host())
                        .getDisk("data")
                        .setReadLatencyNs(SECONDS.toNanos(60)));
    }

    @Test
    void shouldReplayFromMemoryBehindOneStalledReplay() {
        assertReplayFromMemory(1);
    }

    @Test
    void shouldReplayFromMemoryBehindTwoStalledReplays() {
        assertReplayFromMemory(2);
    }

    private void assertReplayFromMemory(int stalledReplayCount) {
        for (int session = 1; session <= stalledReplayCount; session++) {
            assertThat(resumeSession(session, REPORTS_PER_BLOCK - 2).getReports())
                    .isEmpty();
        }

        TestMember member = resumeSession(RECENT_SESSION, RECENT_REPORT_COUNT - MISSED_REPORT_COUNT);

        assertThat(member.getReports()).as("the reports from the open block").hasSize(MISSED_REPORT_COUNT);
    }

    private TestMember resumeSession(int session, long lastReportSequence) {
        TestMember member = exchange.connect(exchange.createOptions(
                session,
                ReplayStart.START_OF_DAY,
                List.of(new StreamPosition(session, 0, lastReportSequence, TRADING_DAY))));
        exchange.runForMs(3_000);
        return member;
    }

    private void enterOrdersAndExit(int session, int orderCount) {
        TestMember member = exchange.logIn(session);
        for (int orderId = 1; orderId <= orderCount; orderId++) {
            member.enter(orderId, ACME, Side.BUY, 1);
            if (orderId % 100 == 0 || orderId == orderCount) {
                exchange.waitForAnswers(member);
            }
        }
        member.getProcess().crash();
    }
}
