package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import com.wakefield.wex.transport.node.Node.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code wex admin drain}. */
@Command(
        name = "drain",
        description = {
            "Moves the clients of the selected nodes, and any role as primary, to other nodes.",
            "A drained node keeps running and refuses new clients. 'wex admin restart' returns it to service."
        })
public final class DrainCommand extends AdminSubcommand {
    @Mixin
    private NodeSelection selection;

    @Override
    protected void runCommand(AdminClient client) throws InterruptedException {
        ClusterConfig config = client.getConfig();
        NodeControl control = new NodeControl(client);
        List<NodeConfig> selected = selection.selectNodes(client.getDirectory().clusterFile());
        for (NodeConfig node : selected) {
            List<NodeConfig> remainingPeers = new ArrayList<>(NodeGroup.findPeers(config, node));
            remainingPeers.removeAll(selected);
            if (control.findNodes(remainingPeers, control::isServing).isEmpty()) {
                throw new IllegalStateException(describeRefusal(node));
            }
        }
        for (NodeConfig node : selected) {
            Function<Map<NodeConfig, NodeState>, Optional<String>> findObstacle = peerStates ->
                    peerStates.entrySet().stream().anyMatch(peer -> control.isServing(peer.getKey(), peer.getValue()))
                            ? Optional.empty()
                            : Optional.of(describeRefusal(node));
            control.takeOutOfService(List.of(node), MaintenanceOperations.DRAIN, findObstacle);
            markAsEffective();
            control.waitUntil(
                    List.of(node),
                    (unused, state) -> state.drained() && state.role() != Role.PRIMARY,
                    client.getTimeout(),
                    "still draining");
            printProgress(node.name() + " is drained");
        }
        recordCommand(client);
    }

    private static String describeRefusal(NodeConfig node) {
        return "cannot drain " + node.name() + ": no other node is ready to take over";
    }
}
