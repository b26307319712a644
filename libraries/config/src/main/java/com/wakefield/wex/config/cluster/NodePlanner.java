package com.wakefield.wex.config.cluster;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.protocol.MarketRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Gives each node of a new cluster a name, a host and ports. */
public final class NodePlanner {
    private final List<NodeConfig> nodes = new ArrayList<>();
    private final List<Host> hosts;
    private Set<String> preferredHostNames;
    private int nextPort;
    private int firstNewPartition;

    private record Host(String name, List<NodeConfig> nodes) {
        /** Counts the nodes of the same partition, shard or tier as the new node {@code nodeName}, or the gateways. */
        long countPeers(String nodeName) {
            String groupPrefix = nodeName.substring(0, nodeName.lastIndexOf('-') + 1);
            return nodes.stream()
                    .filter(node -> node.name().startsWith(groupPrefix))
                    .count();
        }
    }

    private NodePlanner(List<String> hosts, int basePort) {
        this.preferredHostNames = Set.copyOf(hosts);
        this.hosts =
                hosts.stream().map(name -> new Host(name, new ArrayList<>())).toList();
        this.nextPort = basePort;
    }

    /**
     * Spreads nodes over {@code hosts}, with consecutive ports from {@code basePort}. Given three hosts, no two
     * replicas of a partition share one. Given more hosts than replicas and gateways, each of those has its own, unless
     * another node would otherwise share a host with its standby. The relays of the last tier are the next to get their
     * own, and the other nodes share the rest.
     *
     * <p>The first hosts get the initial primaries and the gateways: unlike a slow backup, a slow one of these delays
     * orders.
     */
    public static List<NodeConfig> planNodes(NodeCounts counts, List<String> hosts, int basePort) {
        NodePlanner planner = new NodePlanner(hosts, basePort);
        planner.addPartitionNodes(NodeKind.REPLICA, counts.partitions(), 0, 1);
        for (int index = 0; index < counts.gateways(); index++) {
            planner.addNode("gateway-" + index, NodeKind.GATEWAY, NodeConfig.NO_PARTITION, 0);
        }
        planner.addPartitionNodes(NodeKind.REPLICA, counts.partitions(), 1, NodeCounts.REPLICAS_PER_PARTITION);
        for (int index = 0; index < counts.spareGateways(); index++) {
            planner.addNode(NodeConfig.SPARE_GATEWAY_PREFIX + index, NodeKind.GATEWAY, NodeConfig.NO_PARTITION, 0);
        }
        planner.preferUnusedHosts(1);
        int tierCount = counts.relaysPerTier().size();
        for (int tier = tierCount; tier >= 1; tier--) {
            for (int index = 0; index < counts.relaysPerTier().get(tier - 1); index++) {
                planner.addNode("relay-" + tier + "-" + index, NodeKind.RELAY, NodeConfig.NO_PARTITION, tier);
            }
            if (tier == tierCount) {
                planner.preferUnusedHosts(Math.max(NodeCounts.REPLICAS_PER_PARTITION, counts.partitions()));
            }
        }
        planner.addPartitionNodes(NodeKind.PUBLISHER, counts.partitions(), 0, counts.publishersPerPartition());
        planner.addFixShards(0, counts.fixShards());
        return planner.sortNodes();
    }

    /**
     * Returns {@code nodes} without the partitions from {@code partitionCount} up, or with more partitions on the least
     * used of {@code hosts}. Likewise for FIX shards. The other nodes keep their addresses, and the MoldUDP64 channels
     * of the remaining partitions.
     */
    public static List<NodeConfig> resizeCluster(
            List<NodeConfig> nodes, int partitionCount, int fixShardCount, List<String> hosts, int basePort) {
        NodeCounts.requireRange("partitions", partitionCount, 1, MarketRules.MAX_PARTITION_COUNT);
        NodeCounts.requireRange("FIX shards", fixShardCount, 0, NodeCounts.MAX_COUNT);
        NodeCounts counts = NodeCounts.of(nodes);
        NodePlanner planner = new NodePlanner(hosts, basePort);
        nodes.stream()
                .filter(node -> node.partition() < partitionCount)
                .map(node -> node.withMoldChannels(node.moldChannels().stream()
                        .filter(channel -> channel.partition() < partitionCount)
                        .toList()))
                .forEach(planner.nodes::add);
        nodes.stream()
                .filter(node -> node.kind() == NodeKind.FIX_GATEWAY)
                .skip((long) fixShardCount * NodeCounts.REPLICAS_PER_PARTITION)
                .forEach(planner.nodes::remove);
        for (Host host : planner.hosts) {
            planner.nodes.stream().filter(node -> node.host().equals(host.name)).forEach(host.nodes::add);
        }
        planner.firstNewPartition = counts.partitions();
        planner.addPartitionNodes(NodeKind.REPLICA, partitionCount, 0, NodeCounts.REPLICAS_PER_PARTITION);
        planner.addPartitionNodes(NodeKind.PUBLISHER, partitionCount, 0, counts.publishersPerPartition());
        planner.addFixShards(counts.fixShards(), fixShardCount);
        return planner.sortNodes();
    }

    public static int findLowestPort(List<NodeConfig> nodes) {
        return nodes.stream().flatMap(node -> node.ports().values().stream()).reduce(Integer.MAX_VALUE, Math::min);
    }

    public static int findHighestPort(List<NodeConfig> nodes) {
        return nodes.stream().flatMap(node -> node.ports().values().stream()).reduce(0, Math::max);
    }

    /** Returns consecutive ports from {@code firstPort} for the services of the node {@code name}. */
    public static Map<Service, Integer> assignPorts(String name, NodeKind kind, int firstPort) {
        Map<Service, Integer> ports = new EnumMap<>(Service.class);
        for (Service service : kind.getServices()) {
            int port = firstPort + ports.size();
            if (port < 1 || port > NodeTables.MAX_PORT) {
                throw new IllegalArgumentException("node " + name + " would get port " + port + ", outside 1 to "
                        + NodeTables.MAX_PORT + "; choose another base port");
            }
            ports.put(service, port);
        }
        return ports;
    }

    private void addFixShards(int firstShard, int shardCount) {
        for (int shard = firstShard; shard < shardCount; shard++) {
            for (int index = 0; index < NodeCounts.REPLICAS_PER_PARTITION; index++) {
                addNode("fix-gateway-" + shard + "-" + index, NodeKind.FIX_GATEWAY, NodeConfig.NO_PARTITION, 0);
            }
        }
    }

    private List<NodeConfig> sortNodes() {
        nodes.sort(comparing(NodeConfig::kind)
                .thenComparingInt(NodeConfig::partition)
                .thenComparingInt(NodeConfig::tier));
        return nodes;
    }

    /** Adds every partition's first node before any second one, which spreads the initial primaries over the hosts. */
    private void addPartitionNodes(NodeKind kind, int partitionCount, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            for (int partition = firstNewPartition; partition < partitionCount; partition++) {
                addNode(EnumNames.format(kind) + "-" + partition + "-" + index, kind, partition, 0);
            }
        }
    }

    /** Keeps later nodes off the hosts that are in use, if at least {@code minHostCount} others remain. */
    private void preferUnusedHosts(int minHostCount) {
        Set<String> unusedNames = hosts.stream()
                .filter(host -> host.nodes.isEmpty())
                .map(Host::name)
                .collect(toSet());
        if (unusedNames.size() >= minHostCount) {
            preferredHostNames = unusedNames;
        }
    }

    private void addNode(String name, NodeKind kind, int partition, int tier) {
        Map<Service, Integer> ports = assignPorts(name, kind, nextPort);
        nextPort += ports.size();
        // A tier's first two relays provide its redundancy. Further ones must stay off the order path's hosts.
        boolean needsOtherHost = kind != NodeKind.RELAY || name.endsWith("-1");
        Host host = Collections.min(
                hosts,
                comparingLong((Host candidate) -> needsOtherHost ? candidate.countPeers(name) : 0)
                        .thenComparing(candidate -> !preferredHostNames.contains(candidate.name))
                        .thenComparingInt(candidate -> candidate.nodes.size())
                        .thenComparingLong(candidate -> candidate.countPeers(name)));
        NodeConfig node = new NodeConfig(name, kind, host.name, ports, partition, tier, 1);
        host.nodes.add(node);
        nodes.add(node);
    }
}
