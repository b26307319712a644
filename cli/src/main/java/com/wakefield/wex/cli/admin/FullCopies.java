package com.wakefield.wex.cli.admin;

import com.wakefield.wex.cli.admin.BacklogPoller.Delivery;
import com.wakefield.wex.cli.admin.BacklogPoller.State;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import com.wakefield.wex.transport.node.Node.Role;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Judges a replica set's copies of the ending day. What a replica has yet to fetch, it lacks for good on the next. */
final class FullCopies {
    private static final int REQUIRED_COUNT = 2;

    private FullCopies() {}

    /** The next day waits for a running replica only while it would be the second full copy. */
    static Delivery describeSet(String setName, List<NodeConfig> nodes, Map<NodeConfig, NodeState> states) {
        Map<NodeConfig, NodeState> running = new LinkedHashMap<>(states);
        running.keySet().retainAll(nodes);
        List<NodeConfig> unreadyNodes = running.entrySet().stream()
                .filter(node -> !node.getValue().ready() && !node.getValue().drainRequested())
                .map(Map.Entry::getKey)
                .toList();
        boolean hasPrimary = running.values().stream().anyMatch(node -> node.role() == Role.PRIMARY);
        State state = State.COMPLETE;
        if (hasPrimary && !unreadyNodes.isEmpty()) {
            state = running.size() - unreadyNodes.size() < REQUIRED_COUNT ? State.LAGGING : State.ABSENT;
        }
        return new Delivery(
                "the replicas of " + setName,
                state,
                "no full copy of the day at " + NodeConfig.formatNames(unreadyNodes));
    }
}
