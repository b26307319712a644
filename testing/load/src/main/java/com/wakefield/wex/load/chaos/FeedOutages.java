package com.wakefield.wex.load.chaos;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tracks whether injected faults leave market data a path to its subscribers. It goes by the faults and not by the
 * nodes' health, so that a feed that fails without a cause is not excused. Thread-safe.
 */
final class FeedOutages {
    /** The publishers of each partition, and the relays of each tier. */
    private final Collection<List<NodeConfig>> groups;

    private final Collection<List<NodeConfig>> replicaSets;
    private final Set<NodeConfig> stoppedNodes = new HashSet<>();
    private final Set<NodeConfig> unreachableNodes = new HashSet<>();

    FeedOutages(List<NodeConfig> nodes) {
        groups = nodes.stream()
                .filter(node -> node.kind() == NodeKind.PUBLISHER || node.kind() == NodeKind.RELAY)
                .collect(Collectors.groupingBy(node -> List.of(node.kind(), node.partition(), node.tier())))
                .values();
        replicaSets = nodes.stream()
                .filter(node -> node.kind() == NodeKind.REPLICA)
                .collect(Collectors.groupingBy(NodeConfig::partition))
                .values();
    }

    /** The nodes count as unavailable until {@link #onReady}. */
    synchronized void onStopped(List<NodeConfig> nodes) {
        stoppedNodes.addAll(nodes);
    }

    synchronized void onReady(List<NodeConfig> nodes) {
        nodes.forEach(stoppedNodes::remove);
    }

    /** The nodes are paused or cut off, until {@link #onReachable}. */
    synchronized void onUnreachable(List<NodeConfig> nodes) {
        unreachableNodes.addAll(nodes);
    }

    synchronized void onReachable(List<NodeConfig> nodes) {
        nodes.forEach(unreachableNodes::remove);
    }

    /** Returns whether all publishers of a partition, or all relays of a tier, are unavailable. */
    synchronized boolean hasOutage() {
        return groups.stream().anyMatch(group -> group.stream().allMatch(this::isUnavailable));
    }

    /** Returns whether two replicas of a partition are unavailable, so that its last entries cannot be saved. */
    synchronized boolean hasPartitionOutage() {
        return replicaSets.stream()
                .anyMatch(replicas ->
                        replicas.stream().filter(this::isUnavailable).count() > 1);
    }

    private boolean isUnavailable(NodeConfig node) {
        return stoppedNodes.contains(node) || unreachableNodes.contains(node);
    }
}
