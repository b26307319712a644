package com.wakefield.wex.cli.admin.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.wakefield.wex.admin.NodeCheck;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Asks the running nodes whether they would survive a change of the cluster file, or a new day. */
public final class NodeChecks {
    private NodeChecks() {}

    /** Throws an IllegalArgumentException if the cluster file of {@code edited} would stop nodes or lock them out. */
    static void requireUsableEdit(AdminClient client, ConfigFiles edited) {
        ConfigFiles published = client.getVersion().files();
        if (edited.revision() < published.revision()
                || !published.listDifferences(edited).contains(ClusterFile.NAME)) {
            return;
        }
        Path path = client.getDirectory().path();
        List<NodeConfig> oldNodes = published.parseClusterFile(path).nodes();
        Map<String, NodeConfig> newNodes =
                edited.parseClusterFile(path).nodes().stream().collect(toMap(NodeConfig::name, node -> node));
        Map<NodeConfig, NodeCheck> checks = client.callNodes(
                        Stream.concat(oldNodes.stream(), newNodes.values().stream())
                                .distinct()
                                .toList(),
                        NodeCheck.QUERY,
                        edited)
                .replies();
        requireUsablePorts(checks);
        for (NodeConfig oldNode : oldNodes) {
            NodeConfig newNode = newNodes.getOrDefault(oldNode.name(), oldNode);
            NodeCheck check = checks.getOrDefault(oldNode, checks.get(newNode));
            // A replica that is down may be the only other holder of saved entries, which only replace checks.
            boolean isSafe = check == null ? !oldNode.kind().isReplicated() : check.hasSameIdentity();
            if (!NodeCheck.haveSameIdentity(oldNode, newNode) && !isSafe) {
                throw new IllegalArgumentException(
                        oldNode.name() + " does not run with the host, generation and internal ports that the edited "
                                + ClusterFile.NAME
                                + " gives it; use 'wex admin replace', or first start it on the edited file");
            }
            if (checks.containsKey(oldNode)
                    && checks.keySet().stream()
                            .noneMatch(node -> requireNonNull(checks.get(node)).hasSameIdentity()
                                    && node.kind() == oldNode.kind()
                                    && node.partition() == oldNode.partition()
                                    && node.tier() == oldNode.tier())) {
                throw new IllegalArgumentException("the edited " + ClusterFile.NAME + " removes " + oldNode.name()
                        + ", and no running node would take over; stop it first");
            }
        }
    }

    /** Throws an IllegalArgumentException unless {@code runningNodes} can begin a new day. */
    public static void requireUsableDay(AdminClient client, List<NodeConfig> runningNodes) {
        requireUsablePorts(client.callNodes(
                        runningNodes, NodeCheck.QUERY, client.getVersion().files())
                .replies());
    }

    /**
     * Throws an IllegalArgumentException if {@code newNodes} add a replica on a host on which none of {@code oldNodes}
     * runs. A new replica set elects no primary without all three, and a command starts nodes only on loopback.
     */
    public static void requireRunningHosts(
            List<NodeConfig> oldNodes, List<NodeConfig> runningNodes, List<NodeConfig> newNodes) {
        Set<String> oldNames = oldNodes.stream().map(NodeConfig::name).collect(toSet());
        Set<String> silentHosts = oldNodes.stream().map(NodeConfig::host).collect(toCollection(HashSet::new));
        runningNodes.forEach(node -> silentHosts.remove(node.host()));
        for (NodeConfig node : newNodes) {
            if (node.kind().isReplicated()
                    && !node.isOnLoopback()
                    && !oldNames.contains(node.name())
                    && silentHosts.contains(node.host())) {
                throw new IllegalArgumentException("nothing has changed, because " + node.name() + " would be added on "
                        + node.host() + ", where no node answers; start its nodes, or name other hosts with --hosts");
            }
        }
    }

    private static void requireUsablePorts(Map<NodeConfig, NodeCheck> checks) {
        checks.forEach((node, check) -> {
            if (!check.listenErrors().isEmpty()) {
                throw new IllegalArgumentException(
                        node.name() + " would exit or be unusable at its next start or trading day: "
                                + check.listenErrors().get(0));
            }
        });
    }
}
