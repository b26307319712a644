package com.wakefield.wex.cli.site;

import static java.util.Comparator.comparing;

import com.wakefield.wex.config.cluster.MoldChannelConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import java.util.List;
import java.util.Optional;

/** Carries the relays' MoldUDP64 channels over to a site that is planned from node counts, which have none. */
public final class MoldChannels {
    private MoldChannels() {}

    /** Returns {@code newNodes}, which have the counts of {@code oldNodes}, with their channels. */
    static List<NodeConfig> copyChannels(List<NodeConfig> oldNodes, List<NodeConfig> newNodes) {
        List<NodeConfig> oldRelays = listRelays(oldNodes);
        List<NodeConfig> newRelays = listRelays(newNodes);
        return newNodes.stream()
                .map(node -> newRelays.contains(node)
                        ? node.withMoldChannels(
                                oldRelays.get(newRelays.indexOf(node)).moldChannels())
                        : node)
                .toList();
    }

    /** Returns a warning if only {@code oldNodes} send some partition. */
    public static Optional<String> describeMissingChannels(List<NodeConfig> oldNodes, List<NodeConfig> newNodes) {
        List<Integer> newPartitions = listPartitions(newNodes);
        return Optional.of(listPartitions(oldNodes).stream()
                        .filter(partition -> !newPartitions.contains(partition))
                        .toList())
                .filter(partitions -> !partitions.isEmpty())
                .map(partitions -> "warning: unlike the old site, this one has no MoldUDP64 channel for partitions "
                        + partitions + "; see docs/market-data.md to add [[node.mold]] tables");
    }

    private static List<NodeConfig> listRelays(List<NodeConfig> nodes) {
        return nodes.stream()
                .filter(node -> node.kind() == NodeKind.RELAY)
                .sorted(comparing(NodeConfig::tier))
                .toList();
    }

    private static List<Integer> listPartitions(List<NodeConfig> nodes) {
        return nodes.stream()
                .flatMap(node -> node.moldChannels().stream())
                .map(MoldChannelConfig::partition)
                .distinct()
                .toList();
    }
}
