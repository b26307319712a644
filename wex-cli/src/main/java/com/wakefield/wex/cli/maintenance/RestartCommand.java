package com.wakefield.wex.cli.maintenance;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.cli.admin.AdminClient;
import com.wakefield.wex.cli.admin.AdminSubcommand;
import com.wakefield.wex.cli.cluster.DetachedNodes;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import com.wakefield.wex.transport.Node.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wex admin restart}. */
@Command(
        name = "restart",
        description = {
            "Restarts the selected nodes, or all nodes, in turn while trading continues.",
            "Each node drains and exits with status 75. Its supervisor starts it again; this command does if 'wex"
                    + " cluster start' started it. The command stops at the first node that does not become ready."
        })
public final class RestartCommand extends AdminSubcommand {
    @Mixin
    private NodeSelection selection;

    @Mixin
    private StartTimeoutOption startTimeout;

    @Option(
            names = "--parallel",
            description = "Restarts one node of every replica set, relay tier and other redundant group at a time.")
    private boolean parallel;

    @Override
    protected void runCommand(AdminClient client) throws InterruptedException {
        ClusterConfig config = client.getConfig();
        NodeControl control = new NodeControl(client);
        List<NodeConfig> selected = selection.selectOrAll(client.getDirectory().clusterFile());
        for (List<NodeConfig> step : planSteps(config, control.callAll(selected, MaintenanceOperations.STATE))) {
            waitForReplicaSets(config, control, step, client.getTimeout());
            printProgress("restarting " + NodeConfig.formatNames(step));
            restartNodes(client, control, step);
        }
        printProgress("restarted " + selected.size() + " nodes");
        recordCommand(client);
    }

    /** Drained nodes go first, which restores redundancy. A primary goes last, so that its set hands over only once. */
    private List<List<NodeConfig>> planSteps(ClusterConfig config, Map<NodeConfig, NodeState> states) {
        List<NodeConfig> ordered = states.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(
                        comparing(NodeState::ready).thenComparing(state -> state.role() == Role.PRIMARY)))
                .map(Map.Entry::getKey)
                .toList();
        List<List<NodeConfig>> steps = new ArrayList<>();
        Map<NodeGroup, Integer> plannedCounts = new HashMap<>();
        for (NodeConfig node : ordered) {
            int stepIndex =
                    parallel ? plannedCounts.merge(NodeGroup.of(config, node), 1, Integer::sum) - 1 : steps.size();
            if (stepIndex == steps.size()) {
                steps.add(new ArrayList<>());
            }
            steps.get(stepIndex).add(node);
        }
        return steps;
    }

    /**
     * A replica set trades only while two of its three nodes are recovered. A drained one votes and counts as a copy,
     * but cannot take over as the primary.
     */
    private static void waitForReplicaSets(
            ClusterConfig config, NodeControl control, List<NodeConfig> nodes, Duration timeout)
            throws InterruptedException {
        for (NodeConfig node : nodes) {
            if (node.kind().isReplicated()) {
                List<NodeConfig> peers = NodeGroup.findPeers(config, node);
                String failure = "not ready, so a restart of " + node.name() + " would stop trading";
                control.waitUntil(
                        peers,
                        state -> state.ready() || (state.drainRequested() && state.role() != Role.RECOVERING),
                        timeout,
                        failure);
                if (control.findNodes(peers, NodeState::ready).isEmpty()
                        && !control.findNodes(List.of(node), NodeState::ready).isEmpty()) {
                    throw new IllegalStateException(NodeConfig.formatNames(peers) + ": " + failure);
                }
            }
        }
    }

    private void restartNodes(AdminClient client, NodeControl control, List<NodeConfig> nodes)
            throws InterruptedException {
        Set<Long> oldInstanceIds = control.callAll(nodes, MaintenanceOperations.STATE).values().stream()
                .map(NodeState::instanceId)
                .collect(toSet());
        DetachedNodes detachedNodes =
                new DetachedNodes(client.getDirectory(), control.findNodes(nodes, NodeState::detached));
        detachedNodes.requireRunningHere();
        // A node may exit before its reply has left, so only the new instance shows that the request has arrived.
        client.callNodes(nodes, MaintenanceOperations.RESTART, new Empty());
        detachedNodes.stopNodes();
        detachedNodes.startNodes(startTimeout.getTimeout());
        control.waitUntil(
                nodes,
                state -> state.ready() && !oldInstanceIds.contains(state.instanceId()),
                startTimeout.getTimeout(),
                "not ready again; see the node's log, and check that its supervisor restarts it after exit status "
                        + MaintenanceOperations.RESTART_EXIT_STATUS);
    }
}
