package com.wakefield.wex.gateway.reports;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.gateway.TimedMember;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.replication.segment.LogSizes;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A surge in which the replicas' syncs become slow, so that they keep their output logs in memory. */
class DeferredOutputTest {
    private static final LogSizes SIZES = new LogSizes(32 << 20, 1 << 20, 1 << 20, 64 << 20);
    private static final int ORDERS_PER_MS = 1_000;

    @AutoClose
    private final TestExchange exchange = new TestExchange(
            2,
            TestExchange.createSettings(ClusterSettings.DEFAULTS.transitAllowanceMs()),
            GatewayNode.MAX_TOTAL_BUFFERED_BYTES,
            SIZES);

    private final TimedMember surgingMember = new TimedMember(exchange, 1);

    @Test
    void shouldReplayUnwrittenReportsAndWriteThemAfterTheSurge() {
        // Zeroing the first journal segments uses all bulk I/O bandwidth.
        exchange.runForMs(1_000);
        surgeUntilBacklogExceeds(SIZES.cacheLength());
        TimedMember member = new TimedMember(exchange, 2);
        for (int index = 0; index < 1_000; index++) {
            member.sendOrder();
        }
        surgeUntilBacklogExceeds(3 * SIZES.cacheLength());
        member.getSession().close();

        TestMember successor = exchange.connect(exchange.createOptions(2, ReplayStart.START_OF_DAY, List.of()));
        exchange.runForMs(200);

        assertThat(successor.getReports()).hasSameSizeAs(member.takeAnswers()).hasSize(1_000);
        assertThat(getMinBacklog()).isGreaterThan(3 * SIZES.cacheLength());
        exchange.waitUntil(() -> getMinBacklog() == 0);
    }

    private void surgeUntilBacklogExceeds(int backlogLength) {
        exchange.getReplicas(0)
                .forEach(node ->
                        exchange.getProcess(node).getHost().getDisk("data").setSyncLatencyNs(MILLISECONDS.toNanos(4)));
        for (int elapsedMs = 0; getMinBacklog() <= backlogLength; elapsedMs++) {
            assertThat(elapsedMs).as("the time until the output is deferred").isLessThan(500);
            for (int index = 0; index < ORDERS_PER_MS; index++) {
                surgingMember.sendOrder();
            }
            exchange.runForMs(1);
        }
    }

    private long getMinBacklog() {
        return exchange.getReplicas(0).stream()
                .map(node -> ((ReplicaNode) exchange.getNode(node)).getReplica().getOutputLog())
                .mapToLong(log -> log.getEndPosition() - log.getWrittenPosition())
                .min()
                .orElseThrow();
    }
}
