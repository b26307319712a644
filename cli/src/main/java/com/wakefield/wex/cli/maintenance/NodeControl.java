package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.launcher.DetachedNodes;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.MaintenanceOperations.Announcement;
import com.wakefield.wex.server.MaintenanceOperations.Decision;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import com.wakefield.wex.server.StartCheck;
import com.wakefield.wex.transport.node.Node.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;

/** Sends {@link MaintenanceOperations} to nodes on any host, and waits for their effect. */
final class NodeControl {
    private static final long POLL_INTERVAL_MS = 100;

    private final AdminClient client;

    NodeControl(AdminClient client) {
        this.client = client;
    }

    /** Returns the reply of each of {@code nodes}, or throws an {@link OperationException} if one has none. */
    Map<NodeConfig, NodeState> callAll(List<NodeConfig> nodes, Operation<Empty, NodeState> operation) {
        return requireAll(client.callNodes(nodes, operation, new Empty()));
    }

    /** Throws an {@link IllegalStateException} unless each of {@code nodes} confirms that it could start again. */
    void requireRestartable(List<NodeConfig> nodes) {
        requireAll(client.callNodes(nodes, StartCheck.QUERY, new Empty())).forEach((node, check) -> {
            if (!check.errors().isEmpty()) {
                throw new IllegalStateException(node.name() + " keeps running, because it could not start again: "
                        + check.errors().get(0));
            }
        });
    }

    private static <R> Map<NodeConfig, R> requireAll(NodeReplies<R> result) {
        if (!result.failures().isEmpty()) {
            throw new OperationException(result.describeFailures());
        }
        return result.replies();
    }

    /** Returns those of {@code nodes} that answer and meet {@code condition}. */
    List<NodeConfig> findNodes(List<NodeConfig> nodes, Predicate<NodeState> condition) {
        return findNodes(nodes, (node, state) -> condition.test(state));
    }

    List<NodeConfig> findNodes(List<NodeConfig> nodes, BiPredicate<NodeConfig, NodeState> condition) {
        return client.callNodes(nodes, MaintenanceOperations.STATE, new Empty()).replies().entrySet().stream()
                .filter(reply -> condition.test(reply.getKey(), reply.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether a node is ready, or lacks only partitions that no node of its kind can serve. */
    boolean isServing(NodeConfig node, NodeState state) {
        return !state.drainRequested()
                && (state.ready()
                        || (!state.missingPartitions().isEmpty()
                                && !hasSource(node.kind(), state.missingPartitions())));
    }

    /** Returns whether a node is drained but has recovered, so that as a replica it votes and counts as a copy. */
    static boolean isDrainedCopy(NodeState state) {
        return state.drainRequested() && state.role() != Role.RECOVERING;
    }

    /** Returns whether a node is serving, or another command has drained it since its start. */
    boolean hasStarted(NodeConfig node, NodeState state) {
        return isDrainedCopy(state) || isServing(node, state);
    }

    /**
     * Sends a drain or restart to {@code nodes} once no other command is taking one of their peers out of service, and
     * {@code findObstacle} has no objection to the states of the peers that answer. Returns the nodes that have not
     * declined it.
     */
    List<NodeConfig> takeOutOfService(
            List<NodeConfig> nodes,
            Operation<Announcement, Decision> operation,
            Function<Map<NodeConfig, NodeState>, Optional<String>> findObstacle)
            throws InterruptedException {
        List<NodeConfig> peers = nodes.stream()
                .flatMap(node -> NodeGroup.findPeers(client.getConfig(), node).stream())
                .toList();
        Set<NodeConfig> leavingPeers = new LinkedHashSet<>();
        long deadlineNs = System.nanoTime() + client.getTimeout().toNanos();
        while (true) {
            Announcement announcement =
                    new Announcement(ThreadLocalRandom.current().nextLong());
            requireAll(client.callNodes(nodes, MaintenanceOperations.ANNOUNCE, announcement));
            Map<NodeConfig, NodeState> states = client.callNodes(peers, MaintenanceOperations.STATE, new Empty())
                    .replies();
            states.forEach((peer, state) -> {
                if (state.leaving()) {
                    leavingPeers.add(peer);
                } else if (state.ready() || state.drainRequested()) {
                    leavingPeers.remove(peer);
                }
            });
            Optional<String> obstacle = leavingPeers.isEmpty()
                    ? findObstacle.apply(states)
                    : Optional.of("another command is restarting or draining " + NodeConfig.formatNames(leavingPeers));
            if (obstacle.isEmpty()) {
                // A node may exit before its reply has left.
                Map<NodeConfig, Decision> decisions =
                        client.callNodes(nodes, operation, announcement).replies();
                List<NodeConfig> acceptingNodes = nodes.stream()
                        .filter(node ->
                                decisions.getOrDefault(node, new Decision(true)).accepted())
                        .toList();
                if (!acceptingNodes.isEmpty()) {
                    return acceptingNodes;
                }
            }
            client.callNodes(nodes, MaintenanceOperations.WITHDRAW, announcement);
            if (System.nanoTime() > deadlineNs) {
                throw new IllegalStateException("after " + client.getTimeout().toSeconds() + " s, "
                        + obstacle.orElse("a peer of " + NodeConfig.formatNames(nodes) + " answers too slowly"));
            }
            Thread.sleep(ThreadLocalRandom.current().nextLong(POLL_INTERVAL_MS, 10 * POLL_INTERVAL_MS));
        }
    }

    /** Waits until each of {@code nodes} has met {@code condition}. {@code failure} describes one that has not. */
    void waitUntil(
            List<NodeConfig> nodes, BiPredicate<NodeConfig, NodeState> condition, Duration timeout, String failure)
            throws InterruptedException {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        List<NodeConfig> remaining = new ArrayList<>(nodes);
        while (!remaining.isEmpty()) {
            if (System.nanoTime() > deadlineNs) {
                throw new IllegalStateException(
                        NodeConfig.formatNames(remaining) + ": after " + timeout.toSeconds() + " s, " + failure);
            }
            Thread.sleep(POLL_INTERVAL_MS);
            remaining.removeAll(findNodes(remaining, condition));
        }
    }

    /** Starts those of {@code nodes} that are not running, and waits until each is ready or meets {@code condition}. */
    void startNodes(DetachedNodes nodes, BiPredicate<NodeConfig, NodeState> condition, Duration timeout)
            throws InterruptedException {
        nodes.startNodes(timeout, node -> !findNodes(List.of(node), condition).isEmpty());
    }

    /** Returns whether any of {@code partitions} has a ready node from which a node of {@code kind} gets it. */
    private boolean hasSource(NodeKind kind, List<Integer> partitions) {
        NodeKind sourceKind = kind == NodeKind.RELAY ? NodeKind.PUBLISHER : NodeKind.REPLICA;
        List<NodeConfig> sources = client.getConfig().getNodes(sourceKind).stream()
                .filter(source -> partitions.contains(source.partition()))
                .toList();
        Predicate<Map<NodeConfig, NodeState>> includesSource = states -> states.values().stream()
                .anyMatch(state -> state.role() == Role.PRIMARY || (state.ready() && state.role() != Role.BACKUP));
        return includesSource.test(
                client.callNodesUntil(sources, MaintenanceOperations.STATE, new Empty(), includesSource)
                        .replies());
    }
}
