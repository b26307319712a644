package com.wakefield.wex.cli.maintenance;

import static java.util.Objects.requireNonNullElse;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.HostsFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.config.text.Names;
import com.wakefield.wex.launcher.LoopbackPorts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code wex admin add-node}. */
@Command(name = "add-node", description = "Adds a gateway, relay or publisher to the running cluster.")
public final class AddNodeCommand extends TopologyCommand {
    @Parameters(index = "0", paramLabel = "NODE", description = "The new node's name.")
    private String name;

    @Option(names = "--kind", required = true, paramLabel = "KIND", description = "gateway, relay or publisher.")
    private String kindName;

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "The new node's host. A cluster on a single host needs none.")
    private @Nullable String host;

    @Option(names = "--tier", paramLabel = "N", description = "A relay's tier (default: the last).")
    private @Nullable Integer tier;

    @Option(names = "--partition", paramLabel = "P", description = "A publisher's partition.")
    private int partition = NodeConfig.NO_PARTITION;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first of the node's consecutive ports (default: after the cluster's highest).")
    private @Nullable Integer basePort;

    @Override
    protected void runCommand(AdminClient client) throws InterruptedException {
        changeNodes(client, file -> addNode(client, file));
        startNodes(client, List.of(name));
        recordCommand(client);
    }

    private List<NodeConfig> addNode(AdminClient client, ClusterFile file) {
        NodeConfig added = createNode(file.nodes());
        List<NodeConfig> nodes = new ArrayList<>(file.nodes());
        for (NodeConfig node : file.nodes()) {
            if (node.name().equals(name)) {
                requireRepeatedCommand(node, added);
                if (basePort == null || node.ports().equals(added.ports())) {
                    return nodes;
                }
                if (!new NodeControl(client)
                        .findNodes(List.of(node), state -> true)
                        .isEmpty()) {
                    throw new IllegalArgumentException(
                            name + " already runs on other ports than those of --base-port " + basePort);
                }
                nodes.remove(node);
            }
        }
        if (added.host().equals(LoopbackPorts.HOST)) {
            LoopbackPorts.requireFreeRange(
                    Collections.min(added.ports().values()), added.ports().size());
        }
        nodes.add(added);
        return nodes;
    }

    private static void requireRepeatedCommand(NodeConfig existing, NodeConfig added) {
        if (existing.kind() != added.kind()
                || !existing.host().equals(added.host())
                || existing.partition() != added.partition()
                || existing.tier() != added.tier()) {
            throw new IllegalArgumentException("the cluster already has a different node named " + added.name());
        }
    }

    private NodeConfig createNode(List<NodeConfig> nodes) {
        NodeKind kind =
                EnumNames.parse(kindName, new NodeKind[] {NodeKind.GATEWAY, NodeKind.RELAY, NodeKind.PUBLISHER});
        if (kind.hasPartition() == (partition == NodeConfig.NO_PARTITION) || (tier != null && kind != NodeKind.RELAY)) {
            throw new IllegalArgumentException(
                    "a publisher requires --partition, and no other kind takes it; only a relay takes --tier");
        }
        int lastTier = nodes.stream().mapToInt(NodeConfig::tier).reduce(1, Math::max);
        return new NodeConfig(
                Names.requireValid(name),
                kind,
                chooseHost(nodes),
                NodePlanner.assignPorts(
                        name, kind, requireNonNullElse(basePort, NodePlanner.findHighestPort(nodes) + 1)),
                partition,
                kind == NodeKind.RELAY ? requireNonNullElse(tier, lastTier) : 0,
                1);
    }

    private String chooseHost(List<NodeConfig> nodes) {
        if (host != null) {
            return HostsFile.parseHost(host);
        }
        if (nodes.stream().map(NodeConfig::host).distinct().count() > 1) {
            throw new IllegalArgumentException("--host is required, because the cluster has several hosts");
        }
        return nodes.get(0).host();
    }
}
