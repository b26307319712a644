package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.cli.admin.AdminClient;
import com.wakefield.wex.cli.admin.NodeReplies;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
        NodeReplies<NodeState> result = client.callNodes(nodes, operation, new Empty());
        if (!result.failures().isEmpty()) {
            throw new OperationException(result.describeFailures());
        }
        return result.replies();
    }

    /** Returns those of {@code nodes} that answer and meet {@code condition}. */
    List<NodeConfig> findNodes(List<NodeConfig> nodes, Predicate<NodeState> condition) {
        return client.callNodes(nodes, MaintenanceOperations.STATE, new Empty()).replies().entrySet().stream()
                .filter(reply -> condition.test(reply.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Waits until each of {@code nodes} has met {@code condition}. {@code failure} describes one that has not. */
    void waitUntil(List<NodeConfig> nodes, Predicate<NodeState> condition, Duration timeout, String failure)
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
}
