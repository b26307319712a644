package com.wakefield.wex.gateway.routing;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.FILLED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedLink;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica that responds but makes no progress holds back no report. */
class ReportSourceTest {
    private static final int REPORT_COUNT = 20_000;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReplayFromAnotherReplicaWhenReadsStallOrFail(boolean isFailing) {
        TestMember first = exchange.logIn(1);
        for (int orderId = 1; orderId <= REPORT_COUNT; orderId++) {
            first.getSession().cancel(orderId, ACME);
        }
        exchange.waitForAnswers(first);
        first.getProcess().crash();

        for (NodeConfig backup : exchange.getBackups(0)) {
            SimulatedDisk disk = exchange.getProcess(backup).getHost().getDisk("data");
            if (isFailing) {
                disk.setFailingReads(name -> name.startsWith("output"));
            } else {
                disk.setReadLatencyNs(SECONDS.toNanos(30));
            }
            TestMember member = exchange.logIn(1);
            exchange.runForMs(1_000);

            assertThat(member.getReports().size())
                    .as("reports with a fault on %s", backup.name())
                    .isEqualTo(REPORT_COUNT);
            member.getProcess().crash();
            disk.setFailingReads(name -> false);
            exchange.runForMs(5_000);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldLeaveALaggingBackupAlthoughNoMemberOfTheGatewaySends(int backupIndex) {
        TestMember maker = exchange.logIn(1, 0);
        TestMember taker = exchange.logIn(2, 1);
        maker.enter(1, ACME, Side.SELL, 100);
        exchange.waitForAnswers(maker);
        // The delay grows gradually, as that of a saturated link does, so the backup keeps hearing from the primary.
        SimulatedLink link =
                exchange.getLink(exchange.getPrimary(0), exchange.getBackups(0).get(backupIndex));
        for (int latencyMs = 1; latencyMs <= 2_000; latencyMs++) {
            link.setLatencyNs(MILLISECONDS.toNanos(latencyMs));
            taker.getSession().cancel(99, ACME);
            exchange.runForMs(2);
        }

        taker.enter(1, ACME, Side.BUY, 100);
        exchange.runForMs(700);

        assertThat(taker.getReportTypes()).endsWith(FILLED);
        assertThat(maker.getReportTypes()).containsExactly(ACCEPTED, FILLED);
    }
}
