package com.wakefield.wex.server.console;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.EnumNames;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.server.http.EventStream;
import com.wakefield.wex.server.http.EventStreamClient;
import com.wakefield.wex.server.http.EventStreams;
import com.wakefield.wex.server.http.Json;
import com.wakefield.wex.server.monitor.NodeMonitor;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Follows every node's sample stream and copies the events to all pages, unparsed: the browser does the arithmetic. */
final class NodeWatcher implements AutoCloseable {
    private static final int VERSION = 1;

    private final EventLoop httpExecutor;
    private final Optional<SSLContext> sslContext;
    private final EventStreams pages;
    private final Map<NodeConfig, NodeLink> linksByNode = new HashMap<>();
    private String topologyEvent = "";

    NodeWatcher(EventLoop httpExecutor, Optional<SSLContext> sslContext, EventStreams pages) {
        this.httpExecutor = httpExecutor;
        this.sslContext = sslContext;
        this.pages = pages;
    }

    /** Connects to the nodes that {@code config} adds or moves, and disconnects from those that it lacks. */
    void applyConfig(ClusterConfig config) {
        Set<NodeConfig> nodes = Set.copyOf(config.nodes());
        if (nodes.equals(linksByNode.keySet())) {
            return;
        }
        for (NodeConfig node : List.copyOf(linksByNode.keySet())) {
            if (!nodes.contains(node)) {
                requireNonNull(linksByNode.remove(node)).client.close();
            }
        }
        config.nodes().forEach(node -> linksByNode.computeIfAbsent(node, NodeLink::new));
        topologyEvent = formatTopology(config);
        pages.broadcastEvent(topologyEvent);
    }

    /** Sends the topology and each node's last event. */
    void sendState(EventStream page) {
        page.sendEvent(topologyEvent);
        for (NodeLink link : linksByNode.values()) {
            if (link.lastEvent != null) {
                page.sendEvent(link.lastEvent);
            }
        }
    }

    @Override
    public void close() {
        linksByNode.values().forEach(link -> link.client.close());
    }

    private static String formatTopology(ClusterConfig config) {
        List<String> consoleUrls = Console.selectServers(config.nodes()).stream()
                .map(node -> config.tls().getHttpUri(node, "/").toString())
                .toList();
        return Json.formatValue(Map.of(
                "type",
                "topology",
                "version",
                VERSION,
                "trading_day",
                config.tradingDay(),
                "console_urls",
                consoleUrls,
                "nodes",
                config.nodes().stream().map(NodeWatcher::describeNode).toList()));
    }

    private static Map<String, Object> describeNode(NodeConfig node) {
        boolean hasFeed = node.ports().containsKey(Service.FEED);
        return Map.of(
                "name", node.name(),
                "kind", EnumNames.format(node.kind()),
                "host", node.host(),
                "partition", node.partition(),
                "tier", node.tier(),
                "feed_endpoint", hasFeed ? node.getEndpoint(Service.FEED).toString() : "");
    }

    private final class NodeLink implements EventStreamClient.Listener {
        private final String nodeName;
        private final EventStreamClient client;
        private @Nullable String lastEvent;

        NodeLink(NodeConfig node) {
            nodeName = node.name();
            client = new EventStreamClient(
                    httpExecutor, node.getEndpoint(Service.HTTP), NodeMonitor.SAMPLES_PATH, sslContext, this);
        }

        @Override
        public void onEvent(String json) {
            if (!json.equals(lastEvent)) {
                lastEvent = json;
                pages.broadcastEvent(json);
            }
        }

        @Override
        public void onFailure(String cause) {
            onEvent(Json.formatValue(Map.of("type", "down", "name", nodeName, "cause", cause)));
        }
    }
}
