package com.wakefield.wex.cli.maintenance;

import static java.util.stream.Collectors.groupingBy;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.Publication;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.launcher.DetachedNodes;
import com.wakefield.wex.server.MaintenanceOperations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Mixin;

/** A command that changes the nodes of the cluster file, and then starts the new ones if they are on this machine. */
public abstract class TopologyCommand extends AdminSubcommand {
    @Mixin
    private StartTimeoutOption startTimeout;

    final void changeNodes(AdminClient client, Function<ClusterFile, List<NodeConfig>> change) {
        Publication publication = client.publishConfig(draft -> draft.clusterFile()
                .withNodes(change.apply(draft.clusterFile()))
                .write(draft.path().resolve(ClusterFile.NAME)));
        markAsEffective();
        publication.requireComplete();
    }

    protected static List<NodeConfig> findReadyNodes(AdminClient client, List<NodeConfig> nodes) {
        return new NodeControl(client).findNodes(nodes, MaintenanceOperations.NodeState::ready);
    }

    /** Waits until {@code nodes} are ready or drained, on whichever host they run. */
    protected final void waitUntilReady(AdminClient client, List<NodeConfig> nodes) throws InterruptedException {
        new NodeControl(client)
                .waitUntil(
                        nodes,
                        (node, state) -> state.ready() || NodeControl.isDrainedCopy(state),
                        startTimeout.getTimeout(),
                        "not ready");
    }

    protected final void startNodes(AdminClient client, List<String> names) throws InterruptedException {
        ClusterDirectory directory = client.getDirectory();
        List<NodeConfig> nodes =
                names.stream().map(directory.clusterFile()::getNode).toList();
        if (nodes.stream().allMatch(NodeConfig::isOnLoopback)) {
            NodeControl control = new NodeControl(client);
            // After a recovery, a set resumes only once all three run, which may take another replacement.
            List<NodeConfig> missingPeers = new ArrayList<>(nodes.stream()
                    .filter(node -> node.kind().isReplicated())
                    .flatMap(node -> NodeGroup.findPeers(client.getConfig(), node).stream())
                    .filter(peer -> !nodes.contains(peer))
                    .toList());
            missingPeers.removeAll(control.findNodes(missingPeers, state -> true));
            control.startNodes(
                    new DetachedNodes(directory, nodes),
                    (node, state) -> control.hasStarted(node, state)
                            || !Collections.disjoint(NodeGroup.findPeers(client.getConfig(), node), missingPeers),
                    startTimeout.getTimeout());
            missingPeers.forEach(peer -> printProgress("its set resumes once " + peer.name() + " runs too"));
            printProgress("started " + NodeConfig.formatNames(nodes));
        } else {
            nodes.stream()
                    .collect(groupingBy(NodeConfig::host))
                    .forEach((host, hostNodes) -> printProgress("copy " + directory.path() + " to " + host
                            + ", and start " + NodeConfig.formatNames(hostNodes) + " there with 'wex node'"));
        }
    }
}
