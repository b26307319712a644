package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.transport.node.Node.Role;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code wex admin handover}. */
@Command(name = "handover", description = "Makes each primary among the selected nodes hand over to a backup.")
public final class HandoverCommand extends AdminSubcommand {
    @Mixin
    private NodeSelection selection;

    @Override
    protected void runCommand(AdminClient client) throws InterruptedException {
        ClusterConfig config = client.getConfig();
        NodeControl control = new NodeControl(client);
        List<NodeConfig> selected = selection.selectNodes(client.getDirectory().clusterFile());
        List<NodeConfig> primaries = control.findNodes(selected, state -> state.role() == Role.PRIMARY);
        if (primaries.isEmpty()) {
            // A node that does not answer may be a primary.
            control.callAll(selected, MaintenanceOperations.STATE);
            printProgress("no selected node is a primary");
        }
        for (NodeConfig primary : primaries) {
            List<NodeConfig> backups = NodeGroup.findPeers(config, primary);
            if (control.findNodes(backups, MaintenanceOperations.NodeState::ready)
                    .isEmpty()) {
                throw new IllegalStateException(primary.name() + " cannot hand over: neither of its backups is ready");
            }
            control.callAll(List.of(primary), MaintenanceOperations.HANDOVER);
            markAsEffective();
            control.waitUntil(
                    List.of(primary),
                    (node, state) -> state.role() != Role.PRIMARY,
                    client.getTimeout(),
                    "still the primary, because no backup has caught up");
            printProgress(primary.name() + " has handed over");
        }
        recordCommand(client);
    }
}
