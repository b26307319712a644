package com.wakefield.wex.server.monitor;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.server.http.TestHttpServer;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import com.wakefield.wex.transport.node.Node;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeMonitorTest {
    private static final NodeConfig NODE =
            new NodeConfig("replica-3-0", NodeKind.REPLICA, "127.0.0.1", Map.of(), 3, 0, 1);
    private static final String LABELS = "kind=\"replica\",node=\"replica-3-0\",partition=\"3\"";
    private static final String MATCH_BUCKET = "wex_stage_latency_seconds_bucket{" + LABELS + ",stage=\"match\",le=";

    private final TestHttpServer server = new TestHttpServer();
    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final MockNode node = new MockNode();
    private final Thread loopThread = new Thread(() -> loop.runUntil(() -> this.stopped, 0));
    private volatile boolean stopped;

    @BeforeEach
    void startServer(@TempDir Path dataDirectory) throws IOException {
        ClusterConfig config =
                new ClusterConfig(20270108, ClusterSettings.DEFAULTS, List.of(NODE), List.of(), List.of(), "secret");
        new NodeMonitor(server.getServer(), server.getAccess(), loop, () -> config, NODE, dataDirectory, sink -> {})
                .startSampling(node);
        server.startListening();
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        stopped = true;
        loopThread.join();
        server.close();
        loop.close();
    }

    @Test
    void shouldExportTheNodesMetricsWithItsLabelsAndEscapedValues() throws IOException {
        loopThread.start();

        assertThat(server.fetchPage("/metrics"))
                .contains(
                        "# TYPE wex_reads_total counter\nwex_reads_total{" + LABELS + "} 2.0",
                        "wex_rate{" + LABELS + ",symbol=\"A\\\"B\"} 1.5",
                        "wex_disk_free_bytes{" + LABELS + "} ",
                        "process_cpu_seconds_total ");
    }

    @Test
    void shouldKeepHistogramsCumulativeWhileTheLatencyPageCoversOnlyNewValues() throws IOException {
        loopThread.start();

        recordMatchLatency(40);
        assertThat(server.fetchPage("/latency")).contains("\nmatch 1 40.");
        recordMatchLatency(3_000);

        assertThat(server.fetchPage("/metrics"))
                .contains(
                        MATCH_BUCKET + "\"2.5E-5\"} 0", MATCH_BUCKET + "\"5.0E-5\"} 1", MATCH_BUCKET + "\"0.005\"} 2");
        assertThat(server.fetchPage("/latency")).contains("\nmatch 1 30");
    }

    @Test
    void shouldAnswerAsUnreadyWhileTheEventLoopDoesNotRun() throws IOException {
        assertThat(server.fetchPage("/health")).startsWith("HTTP/1.1 503");
        assertThat(server.fetchPage("/metrics"))
                .contains("wex_ready{" + LABELS + "} 0.0")
                .doesNotContain("wex_reads_total");
    }

    @Test
    void shouldNotReadMetricsForAHealthCheck() throws IOException {
        long initialReadCount = node.readCount.get();
        loopThread.start();

        while (!server.fetchPage("/health").startsWith("HTTP/1.1 200")) {
            Thread.yield();
        }

        assertThat(node.readCount).hasValue(initialReadCount);
    }

    @Test
    void shouldStreamANewRoleWithTheMetrics() throws InterruptedException {
        loopThread.start();
        BlockingQueue<String> samples = server.followStream(NodeMonitor.SAMPLES_PATH);
        takeSampleWithRole(samples, "backup");

        node.role = Node.Role.PRIMARY;

        assertThat(takeSampleWithRole(samples, "primary"))
                .contains("\"name\":\"replica-3-0\"", "\"rate\":{\"A\\\"B\":1.5}");
    }

    private void recordMatchLatency(long durationUs) {
        loop.execute(() -> loop.getStageLatencies().record(Stage.MATCH, MICROSECONDS.toNanos(durationUs)));
    }

    private static String takeSampleWithRole(BlockingQueue<String> samples, String role) throws InterruptedException {
        String sample = samples.take();
        return sample.contains("\"role\":\"" + role + "\"") ? sample : takeSampleWithRole(samples, role);
    }

    private static final class MockNode implements Node {
        private final AtomicLong readCount = new AtomicLong();
        private volatile Role role = Role.BACKUP;

        @Override
        public Role getRole() {
            return role;
        }

        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public void collectMetrics(MetricSink sink) {
            sink.addCounter("reads", "Calls of this method.", readCount.incrementAndGet());
            sink.addGauge("rate", "A constant.", 1.5, "symbol", "A\"B");
        }
    }
}
