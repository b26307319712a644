package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import java.util.List;

/**
 * Identifies the nodes that fail over to each other: a replica set, the gateways, or one tier of a feed.
 *
 * @param index the partition or the FIX shard
 */
record NodeGroup(NodeKind kind, int index, int tier) {
    static NodeGroup of(ClusterConfig config, NodeConfig node) {
        int index = node.kind() == NodeKind.FIX_GATEWAY ? config.getFixShard(node) : node.partition();
        return new NodeGroup(node.kind(), index, node.tier());
    }

    /** Returns the other nodes in the group of {@code node}. */
    static List<NodeConfig> findPeers(ClusterConfig config, NodeConfig node) {
        return config.nodes().stream()
                .filter(other -> of(config, other).equals(of(config, node)) && !other.equals(node))
                .toList();
    }
}
