package com.wakefield.wex.server.monitor;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.server.http.HttpExchange;
import com.wakefield.wex.server.http.Json;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;

/** All nodes' HTTP endpoints, in the format of Prometheus' HTTP service discovery. */
public final class TargetsPage {
    public static final String PATH = "/targets";

    private TargetsPage() {}

    public static void sendPage(HttpExchange exchange, List<NodeConfig> nodes) {
        exchange.sendJson(
                HttpResponseStatus.OK,
                Json.formatValue(nodes.stream().map(TargetsPage::describeTarget).toList()));
    }

    private static Map<String, Object> describeTarget(NodeConfig node) {
        return Map.of(
                "targets",
                List.of(node.getEndpoint(Service.HTTP).toString()),
                "labels",
                Map.of("instance", node.name()));
    }
}
