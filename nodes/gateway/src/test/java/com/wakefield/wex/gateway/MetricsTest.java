package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MetricsTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @Test
    void shouldCountSavedInputsAndBusyRepliesByPartition() {
        TestMember member = exchange.logIn(1);
        member.enter(1, ACME, Side.BUY, 100);
        exchange.runForMs(100);
        exchange.getReplicas(0).forEach(replica -> exchange.getProcess(replica).crash());
        exchange.runForMs(100);

        member.enter(2, ACME, Side.BUY, 100);
        exchange.waitForAnswers(member);

        assertThat(collectMetrics(exchange.getGateway(0)))
                .containsEntry("member_connections", 1.0)
                .containsEntry("requests", 2.0)
                .containsEntry("answers partition 0", 2.0)
                .containsEntry("inputs partition 0", 2.0)
                .containsEntry("inputs partition 1", 1.0)
                .containsEntry("busy_replies partition 0", 1.0)
                .containsEntry("refused_orders cause stall", 1.0)
                .containsEntry("refused_orders cause window", 0.0)
                .containsEntry("busy_replies partition 1", 0.0);
    }

    @Test
    void shouldReportAPausedBackupAsLaggingAndNotAsACopy() {
        NodeConfig primary = exchange.getPrimary(0);
        int backupIndex = (exchange.getReplicas(0).indexOf(primary) + 1) % 3;
        String lagSeries = "backup_lag_bytes backup " + backupIndex;
        exchange.runForMs(100);
        assertThat(collectMetrics(primary)).containsEntry("journal_copies", 3.0).containsEntry(lagSeries, 0.0);

        exchange.getProcess(exchange.getReplicas(0).get(backupIndex)).pause();
        exchange.logIn(1);
        exchange.runForMs(200);

        assertThat(collectMetrics(primary)).containsEntry("journal_copies", 2.0);
        assertThat(collectMetrics(primary).get(lagSeries)).isPositive();

        exchange.runForMs(30_000);
        assertThat(collectMetrics(primary).get(lagSeries))
                .as("after the connection's timeout")
                .isPositive();
    }

    @Test
    void shouldTimeEveryRequestThatWaitsOutAStall() {
        TestMember member = exchange.logIn(1);
        List<SimulatedProcess> backups = exchange.getReplicas(0).stream()
                .filter(replica -> !replica.equals(exchange.getPrimary(0)))
                .map(exchange::getProcess)
                .toList();

        backups.forEach(SimulatedProcess::pause);
        for (int orderId = 1; orderId <= 60; orderId++) {
            member.getSession().cancel(orderId, ACME);
            exchange.runForMs(1);
        }
        backups.forEach(SimulatedProcess::resume);
        exchange.waitForAnswers(member);

        Histogram latencies = getOrderLatencies();
        assertThat(latencies.getTotalCount()).isEqualTo(60);
        assertThat(NANOSECONDS.toMillis(latencies.getValueAtPercentile(50))).isBetween(28L, 36L);
        assertThat(NANOSECONDS.toMillis(latencies.getMaxValue())).isBetween(58L, 66L);
    }

    @Test
    void shouldWeightTheRequestsThatItTimesUnderLoad() {
        TestMember member = exchange.logIn(1);
        for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs++) {
            if (elapsedMs == 800) {
                exchange.pauseNodes(exchange.getBackups(0));
            } else if (elapsedMs == 820) {
                exchange.resumePartition(0);
            }
            for (int count = 0; count < 20; count++) {
                member.getSession().cancel(1, ACME);
            }
            exchange.runForMs(1);
        }
        exchange.waitForAnswers(member);

        // The slowest 1% of all requests are those of the first half of the pause.
        assertThat(getOrderLatencies().getTotalCount()).isBetween(19_800L, 20_200L);
        assertThat(NANOSECONDS.toMillis(getOrderLatencies().getValueAtPercentile(99)))
                .isBetween(9L, 13L);
    }

    @Test
    void shouldIncludeTheTimeThatRequestsWaitInTheSocketOfAPausedGateway() {
        TestMember member = exchange.logIn(1);
        SimulatedProcess gateway = exchange.getProcess(exchange.getGateway(0));

        gateway.pause();
        for (int orderId = 1; orderId <= 40; orderId++) {
            member.getSession().cancel(orderId, ACME);
            exchange.runForMs(1);
        }
        gateway.resume();
        exchange.waitForAnswers(member);

        assertThat(NANOSECONDS.toMillis(getOrderLatencies().getValueAtPercentile(50)))
                .isBetween(17L, 25L);
        assertThat(NANOSECONDS.toMillis(getOrderLatencies().getMaxValue())).isBetween(37L, 45L);
    }

    @Test
    void shouldCountNeitherFillsNorReplaysNorDropCopiesAsAnswers() {
        exchange.logIn(TestExchange.DROP_COPY_SESSION);
        TestMember member = exchange.logIn(1);
        member.enter(1, ACME, Side.BUY, 100);
        member.enter(2, ACME, Side.SELL, 100);
        exchange.waitForAnswers(member);
        member.getProcess().crash();

        TestMember restarted = exchange.logIn(1);
        exchange.waitUntil(() -> restarted.getReports().size() == 4);

        assertThat(collectMetrics(exchange.getGateway(0)))
                .containsEntry("requests", 2.0)
                .containsEntry("answers partition 0", 2.0);
        assertThat(getOrderLatencies().getTotalCount()).isEqualTo(2);
    }

    @Test
    void shouldRecordAHandoverAndAFailoverAsDifferentEvents() {
        List<Kind> kinds = new ArrayList<>();
        exchange.getReplicas(0)
                .forEach(replica ->
                        exchange.getProcess(replica).getLoop().setEventRecorder((kind, text) -> kinds.add(kind)));
        exchange.runForMs(1_000);

        exchange.getNode(exchange.getPrimary(0)).startHandover();
        exchange.runForMs(1_000);
        exchange.getProcess(exchange.getPrimary(0)).crash();
        exchange.runForMs(1_000);

        assertThat(kinds).containsExactly(Kind.HANDOVER, Kind.FAILOVER);
    }

    private Histogram getOrderLatencies() {
        return exchange.getProcess(exchange.getGateway(0))
                .getLoop()
                .getStageLatencies()
                .getHistograms()
                .get(Stage.ORDER);
    }

    private Map<String, Double> collectMetrics(NodeConfig node) {
        return RecordedMetrics.collectFrom(exchange.getNode(node));
    }
}
