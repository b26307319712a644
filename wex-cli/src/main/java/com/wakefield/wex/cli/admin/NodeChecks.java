package com.wakefield.wex.cli.admin;

import static java.util.stream.Collectors.toMap;

import com.wakefield.wex.admin.NodeCheck;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterFile;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.EndedDaysFile.EndedDay;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.server.ReportedDay;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Asks the running nodes whether they would survive a change of the cluster file, or a new day. */
final class NodeChecks {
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
        requireUsableTls(checks);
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
        }
    }

    /** Throws an IllegalArgumentException unless the running nodes can begin {@code tradingDay}. */
    static void requireUsableDay(AdminClient client, int tradingDay) {
        ClusterConfig config = client.getConfig();
        if (!config.tls().services().isEmpty()) {
            requireUsableTls(client.callNodes(
                            config.nodes(), NodeCheck.QUERY, client.getVersion().files())
                    .replies());
        }
        List<EndedDay> earlierStarts = client.getVersion().endedDays().stream()
                .filter(day -> day.tradingDay() == tradingDay)
                .toList();
        if (earlierStarts.stream().anyMatch(EndedDay::hadReports)
                || (!earlierStarts.isEmpty() && hadLateReports(client, tradingDay))) {
            throw new IllegalArgumentException(
                    "DAY " + tradingDay + " cannot begin again, because members got reports on it,"
                            + " and would resume from their positions in those; choose another date");
        }
    }

    private static boolean hadLateReports(AdminClient client, int tradingDay) {
        return client
                .callNodes(
                        client.getConfig().getNodes(NodeKind.REPLICA),
                        ReportedDay.QUERY,
                        new ReportedDay.Query(tradingDay))
                .replies()
                .values()
                .stream()
                .anyMatch(ReportedDay::hadReports);
    }

    private static void requireUsableTls(Map<NodeConfig, NodeCheck> checks) {
        checks.forEach((node, check) -> {
            if (!check.tlsErrors().isEmpty()) {
                throw new IllegalArgumentException(node.name() + " would exit at its next start or trading day: "
                        + check.tlsErrors().get(0));
            }
        });
    }
}
