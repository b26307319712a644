package com.wakefield.wex.cli.maintenance;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.LockFile;
import com.wakefield.wex.launcher.DetachedNodes;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import com.wakefield.wex.transport.node.Node.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wex admin restart}. */
@Command(
        name = "restart",
        description = {
            "Restarts the selected nodes, or all nodes, in turn while trading continues.",
            "Nothing is restarted if a node could not start again with its host's configuration, TLS files or archive.",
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
    protected void runCommand(AdminClient client) throws IOException, InterruptedException {
        ClusterConfig config = client.getConfig();
        NodeControl control = new NodeControl(client);
        List<NodeConfig> selected = selection.selectOrAll(client.getDirectory().clusterFile());
        DetachedNodes localNodes = new DetachedNodes(client.getDirectory(), selected);
        List<LockFile> locks = localNodes.lockNodes(startTimeout.getTimeout());
        try {
            DetachedNodes unfinished = localNodes.findUnfinishedRestarts();
            control.startNodes(unfinished, (node, state) -> !state.leaving(), startTimeout.getTimeout());
            control.requireRestartable(selected);
            for (List<NodeConfig> step : planSteps(config, control.callAll(selected, MaintenanceOperations.STATE))) {
                List<NodeConfig> remaining = new ArrayList<>(step);
                while (!remaining.isEmpty()) {
                    remaining.removeAll(restartNodes(client, control, remaining));
                }
            }
        } finally {
            localNodes.markAsRestarting(false);
            locks.forEach(LockFile::close);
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
    private static Optional<String> findObstacle(
            ClusterConfig config, Map<NodeConfig, NodeState> ownStates, Map<NodeConfig, NodeState> peerStates) {
        for (Map.Entry<NodeConfig, NodeState> own : ownStates.entrySet()) {
            List<NodeConfig> peers = NodeGroup.findPeers(config, own.getKey());
            List<NodeConfig> unreadyPeers = peers.stream()
                    .filter(peer -> !peerStates.containsKey(peer)
                            || !peerStates.get(peer).ready())
                    .toList();
            boolean areCopies = unreadyPeers.stream()
                    .map(peerStates::get)
                    .allMatch(state -> state != null && NodeControl.isDrainedCopy(state));
            boolean isLastReadyNode = own.getValue().ready() && unreadyPeers.equals(peers);
            if (own.getKey().kind().isReplicated() && (!areCopies || isLastReadyNode)) {
                return Optional.of(NodeConfig.formatNames(unreadyPeers) + ": not ready, so a restart of "
                        + own.getKey().name() + " would stop trading");
            }
        }
        return Optional.empty();
    }

    /** Returns those of {@code candidates} that have restarted. */
    private List<NodeConfig> restartNodes(AdminClient client, NodeControl control, List<NodeConfig> candidates)
            throws IOException, InterruptedException {
        Map<NodeConfig, NodeState> oldStates = control.callAll(candidates, MaintenanceOperations.STATE);
        Set<Long> oldInstanceIds =
                oldStates.values().stream().map(NodeState::instanceId).collect(toSet());
        List<NodeConfig> detachedCandidates = control.findNodes(candidates, NodeState::detached);
        DetachedNodes unsupervised = new DetachedNodes(client.getDirectory(), detachedCandidates);
        unsupervised.requireRunningHere();
        unsupervised.markAsRestarting(true);
        List<NodeConfig> nodes = control.takeOutOfService(
                candidates,
                MaintenanceOperations.RESTART,
                peerStates -> findObstacle(client.getConfig(), oldStates, peerStates));
        markAsEffective();
        printProgress("restarting " + NodeConfig.formatNames(nodes));
        DetachedNodes detachedNodes = new DetachedNodes(
                client.getDirectory(),
                nodes.stream().filter(detachedCandidates::contains).toList());
        detachedNodes.stopNodes();
        control.startNodes(detachedNodes, control::hasStarted, startTimeout.getTimeout());
        control.waitUntil(
                nodes,
                (node, state) -> !oldInstanceIds.contains(state.instanceId()) && control.hasStarted(node, state),
                startTimeout.getTimeout(),
                "not ready again; see the node's log, and check that its supervisor restarts it after exit status "
                        + MaintenanceOperations.RESTART_EXIT_STATUS);
        return nodes;
    }
}
