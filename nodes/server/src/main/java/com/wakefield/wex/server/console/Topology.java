package com.wakefield.wex.server.console;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.server.http.Json;
import com.wakefield.wex.server.monitor.NodeGroups;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Describes the cluster's configuration to a page. */
final class Topology {
    /** The version of all of a page's events. A page that was loaded from another version reloads itself. */
    static final int VERSION = 3;

    private Topology() {}

    static String formatEvent(ClusterConfig config) {
        Set<NodeConfig> servers = Set.copyOf(Console.selectServers(config.nodes()));
        List<Map<String, Object>> nodes = config.nodes().stream()
                .map(node -> describeNode(config, node, servers.contains(node)))
                .toList();
        return Json.formatValue(Map.ofEntries(
                Map.entry("type", "topology"),
                Map.entry("version", VERSION),
                Map.entry("trading_day", config.tradingDay()),
                Map.entry("time_zone", config.settings().timeZone().getId()),
                Map.entry("nodes", nodes),
                Map.entry("symbols", listSymbolsByPartition(config))));
    }

    private static Map<String, Object> describeNode(ClusterConfig config, NodeConfig node, boolean servesConsole) {
        boolean hasFeed = node.ports().containsKey(Service.FEED);
        return Map.of(
                "name", node.name(),
                "kind", EnumNames.format(node.kind()),
                "host", node.host(),
                "group", NodeGroups.getIndex(config, node),
                "console_url",
                        servesConsole ? config.tls().getHttpUri(node, "/").toString() : "",
                "feed_endpoint", hasFeed ? node.getEndpoint(Service.FEED).toString() : "");
    }

    /** Each partition's heaviest symbol comes first. */
    private static List<List<String>> listSymbolsByPartition(ClusterConfig config) {
        Map<Integer, List<String>> symbols = config.listings().stream()
                .sorted(Comparator.comparingDouble(Listing::weight).reversed())
                .collect(groupingBy(Listing::partition, mapping(Listing::symbol, toList())));
        return IntStream.range(0, config.getPartitionCount())
                .mapToObj(partition -> symbols.getOrDefault(partition, List.of()))
                .toList();
    }
}
