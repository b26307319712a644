package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.text.EnumNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that select nodes. A node must match all that are given. */
final class NodeSelection {
    @Parameters(paramLabel = "NODE", description = "Selects these nodes.")
    private List<String> names = new ArrayList<>();

    @Option(names = "--host", paramLabel = "HOST", description = "Selects the nodes of this host.")
    private @Nullable String host;

    @Option(names = "--kind", paramLabel = "KIND", description = "Selects the nodes of this kind, such as gateway.")
    private @Nullable String kind;

    @Option(names = "--partition", paramLabel = "P", description = "Selects this partition's replicas and publishers.")
    private @Nullable Integer partition;

    /** Returns at least one node; all of them if no argument is given. */
    List<NodeConfig> selectOrAll(ClusterFile file) {
        List<NodeConfig> named = names.isEmpty()
                ? file.nodes()
                : names.stream().distinct().map(file::getNode).toList();
        List<NodeConfig> nodes = named.stream().filter(this::matchesOptions).toList();
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("no node of " + ClusterFile.NAME + " matches the selection");
        }
        return nodes;
    }

    /** Returns at least one node, and requires an argument. */
    List<NodeConfig> selectNodes(ClusterFile file) {
        if (names.isEmpty() && host == null && kind == null && partition == null) {
            throw new IllegalArgumentException("expected NODE, --host, --kind or --partition");
        }
        return selectOrAll(file);
    }

    private boolean matchesOptions(NodeConfig node) {
        return (host == null || node.host().equalsIgnoreCase(host))
                && (kind == null || node.kind() == EnumNames.parse(kind, NodeKind.values()))
                && (partition == null || (node.kind().hasPartition() && node.partition() == partition));
    }
}
