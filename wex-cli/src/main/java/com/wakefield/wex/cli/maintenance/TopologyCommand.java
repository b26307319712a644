package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.cli.admin.AdminClient;
import com.wakefield.wex.cli.admin.AdminSubcommand;
import com.wakefield.wex.cli.cluster.DetachedNodes;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ClusterFile;
import com.wakefield.wex.config.NodeConfig;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Mixin;

/** A command that changes the nodes of the cluster file, and then starts the new ones if they are on this machine. */
abstract class TopologyCommand extends AdminSubcommand {
    @Mixin
    private StartTimeoutOption startTimeout;

    static void changeNodes(AdminClient client, Function<ClusterFile, List<NodeConfig>> change) {
        client.publishConfig(draft -> draft.clusterFile()
                        .withNodes(change.apply(draft.clusterFile()))
                        .write(draft.path().resolve(ClusterFile.NAME)))
                .requireComplete();
    }

    final void startNodes(AdminClient client, List<String> names) throws InterruptedException {
        ClusterDirectory directory = client.getDirectory();
        List<NodeConfig> nodes =
                names.stream().map(directory.clusterFile()::getNode).toList();
        if (nodes.stream().allMatch(NodeConfig::isOnLoopback)) {
            new DetachedNodes(directory, nodes).startNodes(startTimeout.getTimeout());
            printProgress("started " + NodeControl.formatNames(nodes));
        } else {
            printProgress("copy " + directory.path() + " to " + nodes.get(0).host() + ", and start "
                    + NodeControl.formatNames(nodes) + " there with 'wex node'");
        }
    }
}
