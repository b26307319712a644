package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.RecordedMetrics;
import java.util.Map;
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
                .containsEntry("inputs partition 0", 2.0)
                .containsEntry("inputs partition 1", 1.0)
                .containsEntry("busy_replies partition 0", 1.0)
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
    }

    private Map<String, Double> collectMetrics(NodeConfig node) {
        return RecordedMetrics.collectFrom(exchange.getNode(node));
    }
}
