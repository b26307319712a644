package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.cli.admin.AdminClient;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.HostsFile;
import com.wakefield.wex.config.NodeConfig;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wex admin replace}. */
@Command(
        name = "replace",
        description = {
            "Moves the selected nodes, which must be down, to a new machine. Running nodes learn its address at once.",
            "A replica gets the next generation, which locks out the old machine, and copies its data from its peers."
        })
public final class ReplaceCommand extends TopologyCommand {
    @Mixin
    private NodeSelection selection;

    @Option(
            names = "--new-host",
            required = true,
            paramLabel = "HOST",
            description = "The new machine's address, which may be that of the old one.")
    private String newHost;

    @Override
    protected void runCommand(AdminClient client) throws InterruptedException {
        List<NodeConfig> selected = selection.selectNodes(client.getDirectory().clusterFile());
        List<NodeConfig> running = new NodeControl(client).findNodes(selected, state -> true);
        if (!running.isEmpty()) {
            throw new IllegalStateException(
                    "stop " + NodeConfig.formatNames(running) + " first: only a node that is down can be replaced");
        }
        selected.stream()
                .filter(node -> node.kind().isReplicated())
                .forEach(node -> requireIndependentPeers(client.getConfig(), node, selected));
        changeNodes(
                client,
                file -> file.nodes().stream()
                        .map(node -> selected.contains(node) ? createReplacement(node) : node)
                        .toList());
        startNodes(client, selected.stream().map(NodeConfig::name).toList());
        recordCommand(client);
    }

    private void requireIndependentPeers(ClusterConfig config, NodeConfig node, List<NodeConfig> selected) {
        for (NodeConfig peer : NodeGroup.findPeers(config, node)) {
            if (selected.contains(peer)) {
                throw new IllegalArgumentException("cannot replace both " + node.name() + " and " + peer.name()
                        + ": a saved entry may be in only those two journals");
            }
            if (peer.host().equalsIgnoreCase(newHost) && !peer.isOnLoopback()) {
                throw new IllegalArgumentException(
                        "--new-host " + newHost + " already runs " + peer.name() + ", a peer of " + node.name());
            }
        }
    }

    private NodeConfig createReplacement(NodeConfig node) {
        return new NodeConfig(
                node.name(),
                node.kind(),
                HostsFile.parseHost(newHost),
                node.ports(),
                node.partition(),
                node.tier(),
                node.kind().isReplicated() ? node.generation() + 1 : node.generation());
    }
}
