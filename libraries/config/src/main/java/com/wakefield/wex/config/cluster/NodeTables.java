package com.wakefield.wex.config.cluster;

import static java.util.stream.Collectors.joining;

import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.config.text.Names;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.transport.Endpoint;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads, validates and formats the {@code [[node]]} tables of the cluster file. */
public final class NodeTables {
    static final int MAX_PORT = 65_535;

    private NodeTables() {}

    public static List<NodeConfig> read(TomlSection root) {
        List<TomlSection> sections = root.getTables("node");
        List<NodeConfig> nodes = sections.stream().map(NodeTables::readNode).toList();
        Map<String, Integer> lineNumbers = new HashMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            NodeConfig node = nodes.get(index);
            TomlSection section = sections.get(index);
            requireUnique(section, "name", "name " + node.name(), lineNumbers);
            for (Service service : node.ports().keySet()) {
                requireUnique(section, "ports", "endpoint " + node.getEndpoint(service), lineNumbers);
            }
            requireUpstreamNodes(section, node, nodes);
            for (MoldChannelConfig channel : node.moldChannels()) {
                requireUnique(
                        section, "mold", "endpoint " + new Endpoint(node.host(), channel.requestPort()), lineNumbers);
                if (countNodes(nodes, NodeKind.PUBLISHER, channel.partition()) == 0) {
                    throw section.createError(
                            "mold", "partition " + channel.partition() + " has no publisher for MoldUDP64");
                }
            }
        }
        for (NodeKind kind : List.of(NodeKind.REPLICA, NodeKind.GATEWAY)) {
            if (nodes.stream().noneMatch(node -> node.kind() == kind)) {
                throw root.createError("node", "the cluster has no node of kind " + EnumNames.format(kind));
            }
        }
        long fixGatewayCount = countNodes(nodes, NodeKind.FIX_GATEWAY, NodeConfig.NO_PARTITION);
        if (fixGatewayCount % NodeCounts.REPLICAS_PER_PARTITION != 0) {
            throw root.createError(
                    "node",
                    "the cluster has " + fixGatewayCount + " nodes of kind fix-gateway; expected three for each shard");
        }
        return nodes;
    }

    public static String format(NodeConfig node) {
        String ports = node.ports().entrySet().stream()
                .map(entry -> EnumNames.format(entry.getKey()) + " = " + entry.getValue())
                .collect(joining(", "));
        return "[[node]]\n"
                + ("name = \"" + node.name() + "\"\n")
                + ("kind = \"" + EnumNames.format(node.kind()) + "\"\n")
                + (node.kind().hasPartition() ? "partition = " + node.partition() + "\n" : "")
                + (node.kind() == NodeKind.RELAY ? "tier = " + node.tier() + "\n" : "")
                + (node.generation() > 1 ? "generation = " + node.generation() + "\n" : "")
                + ("host = \"" + node.host() + "\"\n")
                + ("ports = { " + ports + " }\n")
                + node.moldChannels().stream()
                        .map(NodeTables::formatMoldChannel)
                        .collect(joining());
    }

    private static String formatMoldChannel(MoldChannelConfig channel) {
        return "\n[[node.mold]]\n"
                + ("partition = " + channel.partition() + "\n")
                + ("username = \"" + channel.username() + "\"\n")
                + ("request_port = " + channel.requestPort() + "\n")
                + ("destinations = " + formatStrings(channel.destinations()) + "\n")
                + ("request_hosts = " + formatStrings(channel.requestHosts()) + "\n");
    }

    private static String formatStrings(List<?> values) {
        return values.stream().map(value -> "\"" + value + "\"").collect(joining(", ", "[", "]"));
    }

    private static MoldChannelConfig readMoldChannel(TomlSection section) {
        int partition = section.getInt("partition", 0, MarketRules.MAX_PARTITION_COUNT - 1);
        String username = section.convertValue("username", () -> Names.requireValid(section.getString("username")));
        int requestPort = section.getInt("request_port", 1, MAX_PORT);
        List<String> destinations = section.getStrings("destinations");
        List<String> requestHosts = section.hasKey("request_hosts") ? section.getStrings("request_hosts") : List.of();
        section.rejectUnknownKeys();
        return section.convertValue(
                "destinations",
                () -> new MoldChannelConfig(
                        partition,
                        username,
                        requestPort,
                        destinations.stream().map(Endpoint::parse).toList(),
                        requestHosts));
    }

    private static NodeConfig readNode(TomlSection section) {
        String name = section.convertValue("name", () -> Names.requireValid(section.getString("name")));
        NodeKind kind =
                section.convertValue("kind", () -> EnumNames.parse(section.getString("kind"), NodeKind.values()));
        boolean hasGeneration = kind.isReplicated() && section.hasKey("generation");
        NodeConfig node = new NodeConfig(
                name,
                kind,
                section.convertValue("host", () -> HostsFile.parseHost(section.getString("host"))),
                readPorts(section.getTable("ports"), kind),
                kind.hasPartition()
                        ? section.getInt("partition", 0, MarketRules.MAX_PARTITION_COUNT - 1)
                        : NodeConfig.NO_PARTITION,
                kind == NodeKind.RELAY ? section.getInt("tier", 1, Integer.MAX_VALUE) : 0,
                hasGeneration ? section.getInt("generation", 1, Integer.MAX_VALUE) : 1,
                kind == NodeKind.RELAY && section.hasKey("mold")
                        ? section.getTables("mold").stream()
                                .map(NodeTables::readMoldChannel)
                                .toList()
                        : List.of());
        section.rejectUnknownKeys();
        return node;
    }

    private static Map<Service, Integer> readPorts(TomlSection section, NodeKind kind) {
        Map<Service, Integer> ports = new EnumMap<>(Service.class);
        for (Service service : kind.getServices()) {
            ports.put(service, section.getInt(EnumNames.format(service), 1, MAX_PORT));
        }
        section.rejectUnknownKeys();
        return ports;
    }

    private static void requireUnique(TomlSection section, String key, String value, Map<String, Integer> lineNumbers) {
        Integer firstLineNumber = lineNumbers.put(value, section.getLineNumber(key));
        if (firstLineNumber != null) {
            throw section.createError(key, value + " is already used on line " + firstLineNumber);
        }
    }

    private static void requireUpstreamNodes(TomlSection section, NodeConfig node, List<NodeConfig> nodes) {
        if (node.kind().hasPartition()) {
            // Checking the previous partition too rules out gaps in the numbering.
            for (int partition = Math.max(0, node.partition() - 1); partition <= node.partition(); partition++) {
                long replicaCount = countNodes(nodes, NodeKind.REPLICA, partition);
                if (replicaCount != NodeCounts.REPLICAS_PER_PARTITION) {
                    throw section.createError(
                            "partition",
                            "partition " + partition + " has " + replicaCount + " replicas; expected "
                                    + NodeCounts.REPLICAS_PER_PARTITION);
                }
            }
            boolean hasRelays = nodes.stream().anyMatch(other -> other.kind() == NodeKind.RELAY);
            if (hasRelays && countNodes(nodes, NodeKind.PUBLISHER, node.partition()) == 0) {
                throw section.createError(
                        "partition", "partition " + node.partition() + " has no publisher for the relays to follow");
            }
        }
        if (node.tier() > 1 && nodes.stream().noneMatch(other -> other.tier() == node.tier() - 1)) {
            throw section.createError(
                    "tier", "relay " + node.name() + " has no parent: tier " + (node.tier() - 1) + " has no relay");
        }
    }

    private static long countNodes(List<NodeConfig> nodes, NodeKind kind, int partition) {
        return nodes.stream()
                .filter(node -> node.kind() == kind && node.partition() == partition)
                .count();
    }
}
