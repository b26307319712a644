package com.wakefield.wex.server.monitor;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.ArrayList;
import java.util.List;

/**
 * A group is the nodes of one kind that replace each other: a partition's replicas or publishers, a FIX shard, a tier
 * of relays, or all gateways. The loss of a whole group is an outage.
 */
public final class NodeGroups {
    private record Group(NodeKind kind, int index) {}

    private NodeGroups() {}

    /** Returns the partition, FIX shard or tier of {@code node}, or 0 for a gateway. */
    public static int getIndex(ClusterConfig config, NodeConfig node) {
        return switch (node.kind()) {
            case REPLICA, PUBLISHER -> node.partition();
            case FIX_GATEWAY -> config.getFixShard(node);
            case RELAY -> node.tier();
            case GATEWAY -> 0;
        };
    }

    /** Returns the labels of all series of {@code node}, alternating between names and values. */
    static List<String> getLabels(ClusterConfig config, NodeConfig node) {
        List<String> labels = new ArrayList<>(List.of("node", node.name(), "kind", EnumNames.format(node.kind())));
        if (node.kind() != NodeKind.GATEWAY) {
            labels.add(node.kind() == NodeKind.RELAY ? "tier" : "partition");
            labels.add(Integer.toString(getIndex(config, node)));
        }
        return labels;
    }

    /** A dead group exports nothing, so alert rules learn from the survivors which groups should exist. */
    static void collectMetrics(ClusterConfig config, MetricSink sink) {
        config.nodes().stream()
                .collect(groupingBy(node -> new Group(node.kind(), getIndex(config, node)), counting()))
                .forEach((group, nodeCount) -> sink.addGauge(
                        "configured_nodes",
                        "The nodes that the cluster file lists for one kind and partition, FIX shard or tier.",
                        nodeCount,
                        "group_kind",
                        EnumNames.format(group.kind()),
                        "group",
                        Integer.toString(group.index())));
    }
}
