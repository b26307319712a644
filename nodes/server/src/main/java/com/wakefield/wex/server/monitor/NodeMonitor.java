package com.wakefield.wex.server.monitor;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.Release;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.server.http.HttpExchange;
import com.wakefield.wex.server.http.HttpServer;
import com.wakefield.wex.server.http.NodeAccess;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.metrics.StageLatencies;
import com.wakefield.wex.transport.node.Node;
import java.io.File;
import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The pages in which a node describes itself: its health, metrics, latencies and sample stream. */
public final class NodeMonitor {
    public static final String SAMPLES_PATH = "/samples";

    private final EventLoop loop;
    private final Supplier<ClusterConfig> configSupplier;
    private final NodeKind kind;
    private final List<String> nodeLabels;
    private final Consumer<MetricSink> eventMetrics;
    private final File dataDirectory;
    private final Map<Service, Instant> certificateExpiryTimes = new EnumMap<>(Service.class);
    private final HealthMonitor healthMonitor;
    private final MetricsReader reader;
    private final SampleStream sampleStream;

    /** Adds the routes to {@code server}. {@code eventMetrics} runs on the HTTP thread. */
    public NodeMonitor(
            HttpServer server,
            NodeAccess access,
            EventLoop loop,
            Supplier<ClusterConfig> configSupplier,
            NodeConfig nodeConfig,
            Path dataDirectory,
            Consumer<MetricSink> eventMetrics) {
        this.loop = loop;
        this.configSupplier = configSupplier;
        this.kind = nodeConfig.kind();
        this.nodeLabels = NodeGroups.getLabels(configSupplier.get(), nodeConfig);
        this.eventMetrics = eventMetrics;
        this.dataDirectory = dataDirectory.toFile();
        this.healthMonitor = new HealthMonitor(loop, nodeConfig.name(), dataDirectory);
        this.reader = new MetricsReader(loop, server.getExecutor(), this::collectProcessMetrics);
        configSupplier.get().tls().services().forEach((service, serviceTls) -> {
            if (nodeConfig.ports().containsKey(service)) {
                certificateExpiryTimes.put(service, serviceTls.readExpiryTime());
            }
        });
        StageLatencies totalLatencies = reader.createLatencyAccumulator();
        StageLatencies unreportedLatencies = reader.createLatencyAccumulator();
        server.addRoute(Health.PATH, this::sendHealth);
        server.addRoute("/metrics", exchange -> sendMetrics(exchange, totalLatencies));
        server.addRoute("/latency", exchange -> sendLatencies(exchange, unreportedLatencies));
        sampleStream = new SampleStream(server.getExecutor(), reader, healthMonitor::getHealth);
        server.addRoute(SAMPLES_PATH, access.restrictRoute(sampleStream::openStream));
    }

    /**
     * Formats each page once. Otherwise the first scrape would load classes during trading, and the Prometheus
     * library's megabyte of state would lengthen collections.
     */
    public void warmUp() {
        Metrics metrics = new Metrics();
        collectProcessMetrics(metrics);
        StageLatencies sample = new StageLatencies();
        sample.record(StageLatencies.Stage.ITERATION, 1);
        StageLatencies latencies = new StageLatencies();
        latencies.addAll(sample);
        formatMetrics(metrics, latencies);
        LatencySummary.formatTable(LatencySummary.takeSummaries(latencies));
    }

    /** Call this on the loop's thread before it runs. Until then, the node is reported as recovering. */
    public void startSampling(Node node) {
        healthMonitor.startSampling(node);
        reader.attachNode(node);
        if (kind == NodeKind.GATEWAY && node instanceof ManagedNode gateway) {
            new OutageRecorder(loop, configSupplier.get().getPartitionCount(), gateway::lacksPartition).start();
        }
    }

    /**
     * Sends consoles the counters' last values, so that their rates lack nothing. Call this on the loop's thread after
     * the loop has ended. It returns once the HTTP thread has run all earlier tasks.
     */
    public void sendFinalSample() {
        reader.readFinalMetrics(sampleStream::broadcastSample);
    }

    private void sendHealth(HttpExchange exchange) {
        Health health = healthMonitor.getHealth();
        exchange.sendJson(health.ready() ? OK : SERVICE_UNAVAILABLE, health.formatJson());
    }

    private void sendMetrics(HttpExchange exchange, StageLatencies latencies) {
        reader.readMetrics(
                metrics -> exchange.sendBody(OK, PrometheusPage.CONTENT_TYPE, formatMetrics(metrics, latencies)));
    }

    private byte[] formatMetrics(Metrics metrics, StageLatencies latencies) {
        Metrics allMetrics = metrics.copy();
        // Relays are most of a large cluster, and the loss of all other nodes is an outage by any rule.
        if (kind != NodeKind.RELAY) {
            NodeGroups.collectMetrics(configSupplier.get(), allMetrics);
        }
        return new PrometheusPage(nodeLabels).formatPage(allMetrics, latencies);
    }

    private void sendLatencies(HttpExchange exchange, StageLatencies latencies) {
        reader.readMetrics(
                metrics -> exchange.sendText(OK, LatencySummary.formatTable(LatencySummary.takeSummaries(latencies))));
    }

    private void collectProcessMetrics(MetricSink sink) {
        Health health = healthMonitor.getHealth();
        eventMetrics.accept(sink);
        sink.addGauge(
                "ready", "1 if the node is caught up and connected, and its event loop runs.", health.ready() ? 1 : 0);
        sink.addGauge("release", "1 for the release that the node runs.", 1, "version", Release.VERSION);
        sink.addGauge("role", "1 for the node's current role.", 1, "role", EnumNames.format(health.role()));
        sink.addGauge(
                "disk_free_bytes",
                "The usable space of the data directory's file system.",
                dataDirectory.getUsableSpace());
        sink.addGauge(
                "disk_size_bytes", "The size of the data directory's file system.", dataDirectory.getTotalSpace());
        certificateExpiryTimes.forEach((service, time) -> sink.addGauge(
                "certificate_expiry_timestamp_seconds",
                "When the first certificate expires in the TLS chain that the node loaded at its start.",
                time.getEpochSecond(),
                "service",
                EnumNames.format(service)));
    }
}
