package com.wakefield.wex.server.monitor;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import com.wakefield.wex.config.EnumNames;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.config.TlsSettings;
import com.wakefield.wex.server.Health;
import com.wakefield.wex.server.http.HttpExchange;
import com.wakefield.wex.server.http.HttpServer;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.MetricSink;
import com.wakefield.wex.transport.Node;
import com.wakefield.wex.transport.StageLatencies;
import java.io.File;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The pages in which a node describes itself: its health, metrics, latencies and sample stream. */
public final class NodeMonitor {
    public static final String SAMPLES_PATH = "/samples";

    private final NodeConfig nodeConfig;
    private final File dataDirectory;
    private final Map<Service, Instant> certificateExpiryTimes = new EnumMap<>(Service.class);
    private final HealthMonitor healthMonitor;
    private final MetricsReader reader;

    /** Adds the routes to {@code server}. */
    public NodeMonitor(HttpServer server, EventLoop loop, NodeConfig nodeConfig, Path dataDirectory, TlsSettings tls) {
        this.nodeConfig = nodeConfig;
        this.dataDirectory = dataDirectory.toFile();
        this.healthMonitor = new HealthMonitor(loop, nodeConfig.name(), dataDirectory);
        this.reader = new MetricsReader(loop, server.getExecutor(), this::collectProcessMetrics);
        tls.services().forEach((service, serviceTls) -> {
            if (nodeConfig.ports().containsKey(service)) {
                certificateExpiryTimes.put(service, serviceTls.readExpiryTime());
            }
        });
        StageLatencies totalLatencies = reader.createLatencyAccumulator();
        StageLatencies unreportedLatencies = reader.createLatencyAccumulator();
        server.addRoute(Health.PATH, this::sendHealth);
        server.addRoute("/metrics", exchange -> sendMetrics(exchange, totalLatencies));
        server.addRoute("/latency", exchange -> sendLatencies(exchange, unreportedLatencies));
        server.addRoute(
                SAMPLES_PATH, new SampleStream(server.getExecutor(), reader, healthMonitor::getHealth)::openStream);
    }

    /**
     * Initializes the Prometheus library. Its megabyte of state would otherwise lengthen collections during trading.
     */
    public void warmUp() {
        Metrics metrics = new Metrics();
        collectProcessMetrics(metrics);
        new PrometheusPage(getNodeLabels()).formatPage(metrics, new StageLatencies());
    }

    /** Call this on the loop's thread before it runs. Until then, the node is reported as recovering. */
    public void startSampling(Node node) {
        healthMonitor.startSampling(node);
        reader.attachNode(node);
    }

    private void sendHealth(HttpExchange exchange) {
        Health health = healthMonitor.getHealth();
        exchange.sendJson(health.ready() ? OK : SERVICE_UNAVAILABLE, health.formatJson());
    }

    private void sendMetrics(HttpExchange exchange, StageLatencies latencies) {
        reader.readMetrics(metrics -> new PrometheusPage(getNodeLabels()).sendPage(exchange, metrics, latencies));
    }

    private void sendLatencies(HttpExchange exchange, StageLatencies latencies) {
        reader.readMetrics(
                metrics -> exchange.sendText(OK, LatencySummary.formatTable(LatencySummary.takeSummaries(latencies))));
    }

    private List<String> getNodeLabels() {
        List<String> labels =
                new ArrayList<>(List.of("node", nodeConfig.name(), "kind", EnumNames.format(nodeConfig.kind())));
        if (nodeConfig.partition() != NodeConfig.NO_PARTITION) {
            labels.addAll(List.of("partition", Integer.toString(nodeConfig.partition())));
        }
        return labels;
    }

    private void collectProcessMetrics(MetricSink sink) {
        Health health = healthMonitor.getHealth();
        sink.addGauge(
                "ready", "1 if the node is caught up and connected, and its event loop runs.", health.ready() ? 1 : 0);
        sink.addGauge("role", "1 for the node's current role.", 1, "role", EnumNames.format(health.role()));
        sink.addGauge(
                "disk_free_bytes",
                "The usable space of the data directory's file system.",
                dataDirectory.getUsableSpace());
        sink.addGauge(
                "disk_size_bytes", "The size of the data directory's file system.", dataDirectory.getTotalSpace());
        certificateExpiryTimes.forEach((service, time) -> sink.addGauge(
                "certificate_expiry_timestamp_seconds",
                "When the TLS certificate that the node loaded at its start expires.",
                time.getEpochSecond(),
                "service",
                EnumNames.format(service)));
    }
}
