package com.wakefield.wex.cli.cluster;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.jr.ob.JSON;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.launcher.DirectoryOption;
import com.wakefield.wex.launcher.NodeStatus;
import com.wakefield.wex.launcher.StatusReader;
import com.wakefield.wex.transport.node.Node;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code wex cluster status}. */
@Command(name = "status", description = "Shows each node's role, process and endpoints.")
final class StatusCommand implements Callable<Integer> {
    private static final Set<Service> INTERNAL_SERVICES = Set.of(Service.REPLICATION, Service.LINK);

    @Spec
    private CommandSpec spec;

    @Mixin
    private DirectoryOption directoryOption;

    @Option(names = "--json", description = "Prints JSON instead of a table.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.openDirectory();
        List<NodeStatus> statuses = StatusReader.readStatuses(directory, directory.getNodes());
        PrintWriter output = spec.commandLine().getOut();
        if (json) {
            List<Map<String, Object>> nodes =
                    statuses.stream().map(StatusCommand::getFields).toList();
            output.println(JSON.std.with(JSON.Feature.PRETTY_PRINT_OUTPUT).asString(Map.of("nodes", nodes)));
        } else {
            createTable(statuses).print(output);
        }
        statuses.forEach(status -> status.error().ifPresent(spec.commandLine().getErr()::println));
        return 0;
    }

    private static Map<String, Object> getFields(NodeStatus status) {
        NodeConfig node = status.node();
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", node.name());
        fields.put("kind", EnumNames.format(node.kind()));
        if (node.kind().hasPartition()) {
            fields.put("partition", node.partition());
        }
        if (status.hasShardRole()) {
            fields.put("role", EnumNames.format(Node.Role.UP));
            fields.put("shard_role", status.formatRole());
        } else {
            fields.put("role", status.formatRole());
        }
        fields.put("ready", status.ready());
        status.pid().ifPresent(pid -> fields.put("pid", pid));
        if (!status.release().isEmpty()) {
            fields.put("release", status.release());
        }
        fields.put("data_dir", status.dataDirectory());
        fields.put("endpoints", getPublicEndpoints(node));
        return fields;
    }

    private static TextTable createTable(List<NodeStatus> statuses) {
        TextTable table = new TextTable("NAME", "ROLE", "READY", "PID", "RELEASE", "ENDPOINTS");
        for (NodeStatus status : statuses) {
            table.addRow(
                    status.node().name(),
                    (status.hasShardRole() ? "shard-" : "") + status.formatRole(),
                    status.ready() ? "yes" : "no",
                    status.pid().isPresent() ? status.pid().getAsLong() : "",
                    status.release(),
                    getPublicEndpoints(status.node()).entrySet().stream()
                            .map(Object::toString)
                            .collect(joining(" ")));
        }
        return table;
    }

    private static Map<String, String> getPublicEndpoints(NodeConfig node) {
        Map<String, String> endpoints = new LinkedHashMap<>();
        for (Service service : node.ports().keySet()) {
            if (!INTERNAL_SERVICES.contains(service)) {
                endpoints.put(
                        EnumNames.format(service), node.getEndpoint(service).toString());
            }
        }
        return endpoints;
    }
}
