package com.wakefield.wex.config.cluster;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;

import com.wakefield.wex.protocol.MarketRules;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The size of a cluster.
 *
 * @param relaysPerTier starting with the tier that follows the publishers
 * @param fixShards each has three FIX gateways
 * @param spareGateways in addition to {@code gateways}; see {@link NodeConfig#isSpareGateway}
 */
public record NodeCounts(
        int partitions,
        int gateways,
        int publishersPerPartition,
        List<Integer> relaysPerTier,
        int fixShards,
        int spareGateways) {
    public static final int REPLICAS_PER_PARTITION = 3;

    static final int MAX_COUNT = 10_000;

    private static final int GATEWAYS_PER_SPARE = 4;

    /** Twice as many idle sessions take half a core. */
    private static final int SESSIONS_PER_GATEWAY = 2_500;

    /**
     * A 16 GB host's default {@code fix_state_bytes}, at 100 bytes for a request with a random 32-character ClOrdID.
     */
    private static final long DAILY_REQUESTS_PER_FIX_SHARD = 35_000_000;

    public NodeCounts {
        relaysPerTier = List.copyOf(relaysPerTier);
        requireRange("partitions", partitions, 1, MarketRules.MAX_PARTITION_COUNT);
        requireRange("gateways", gateways, 1, MAX_COUNT);
        requireRange("publishers per partition", publishersPerPartition, relaysPerTier.isEmpty() ? 0 : 1, MAX_COUNT);
        relaysPerTier.forEach(count -> requireRange("relays in a tier", count, 1, MAX_COUNT));
        requireRange("FIX shards", fixShards, 0, MAX_COUNT);
        requireRange("spare gateways", spareGateways, 0, MAX_COUNT);
    }

    /** Describes a cluster without spare gateways. */
    public NodeCounts(
            int partitions, int gateways, int publishersPerPartition, List<Integer> relaysPerTier, int fixShards) {
        this(partitions, gateways, publishersPerPartition, relaysPerTier, fixShards, 0);
    }

    /** Describes a cluster without FIX gateways. */
    public NodeCounts(int partitions, int gateways, int publishersPerPartition, List<Integer> relaysPerTier) {
        this(partitions, gateways, publishersPerPartition, relaysPerTier, 0);
    }

    /** Returns the counts for a cluster that shares one machine with its clients. */
    public static NodeCounts forCores(int coreCount) {
        int copyCount = coreCount < 8 ? 1 : 2;
        // Replicas take 6 cores, and market data and disk threads 10. Gateways and their clients split the rest.
        // See journal/disk-throttling.md for fewer gateways.
        int gatewayCount = (coreCount - 16) / 2;
        return new NodeCounts(2, Math.max(2, Math.min(16, gatewayCount)), copyCount, List.of(copyCount), 1);
    }

    /** Returns the counts for small machines, of which a partition with its share of the other nodes takes eight. */
    public static NodeCounts forHosts(int hostCount) {
        int partitions = Math.max(1, Math.min(16, hostCount / 8));
        return new NodeCounts(partitions, 2 * partitions, 2, List.of(Math.max(2, partitions)), 1);
    }

    /**
     * Returns these counts with enough gateways for all sessions while one is down, and enough FIX shards to hold a day
     * of {@code dailyFixRequestCount} requests per FIX session.
     */
    public NodeCounts expandForSessions(int nativeSessionCount, int fixSessionCount, int dailyFixRequestCount) {
        requireRange("daily requests per FIX session", dailyFixRequestCount, 1, (int) DAILY_REQUESTS_PER_FIX_SHARD);
        // A FIX session has a native login too.
        long sessionCount = (long) nativeSessionCount + fixSessionCount;
        long sessionsPerShard = Math.min(SESSIONS_PER_GATEWAY, DAILY_REQUESTS_PER_FIX_SHARD / dailyFixRequestCount);
        return new NodeCounts(
                partitions,
                Math.max(gateways, (int) ((sessionCount - 1) / SESSIONS_PER_GATEWAY) + 2),
                publishersPerPartition,
                relaysPerTier,
                Math.max(fixShards, (int) ((fixSessionCount - 1) / sessionsPerShard) + 1));
    }

    /** Returns a spare for every four gateways, as far as {@code hostCount} hosts leave each a host of its own. */
    public int computeSpareGateways(int hostCount) {
        int edgeRelayCount = relaysPerTier.isEmpty() ? 0 : relaysPerTier.get(relaysPerTier.size() - 1);
        int sharedHostCount = Math.max(REPLICAS_PER_PARTITION, partitions);
        int unusedHostCount =
                hostCount - partitions * REPLICAS_PER_PARTITION - gateways - edgeRelayCount - sharedHostCount;
        return Math.max(0, Math.min(unusedHostCount, (gateways - 1) / GATEWAYS_PER_SPARE + 1));
    }

    public NodeCounts withSpareGateways(int count) {
        return new NodeCounts(partitions, gateways, publishersPerPartition, relaysPerTier, fixShards, count);
    }

    /** If all gateways are spares, one of them counts as an ordinary one. */
    public static int countSpareGateways(List<NodeConfig> nodes) {
        long gatewayCount =
                nodes.stream().filter(node -> node.kind() == NodeKind.GATEWAY).count();
        return (int) Math.min(
                Math.max(0, gatewayCount - 1),
                nodes.stream().filter(NodeConfig::isSpareGateway).count());
    }

    /** Counts the nodes of a valid cluster file. */
    public static NodeCounts of(List<NodeConfig> nodes) {
        Map<NodeKind, Integer> kindCounts = nodes.stream().collect(groupingBy(NodeConfig::kind, summingInt(node -> 1)));
        Map<Integer, Integer> tierCounts = nodes.stream()
                .filter(node -> node.kind() == NodeKind.RELAY)
                .collect(groupingBy(NodeConfig::tier, TreeMap::new, summingInt(node -> 1)));
        int partitions = kindCounts.getOrDefault(NodeKind.REPLICA, 0) / REPLICAS_PER_PARTITION;
        int spareCount = countSpareGateways(nodes);
        return new NodeCounts(
                partitions,
                kindCounts.getOrDefault(NodeKind.GATEWAY, 0) - spareCount,
                kindCounts.getOrDefault(NodeKind.PUBLISHER, 0) / partitions,
                List.copyOf(tierCounts.values()),
                kindCounts.getOrDefault(NodeKind.FIX_GATEWAY, 0) / REPLICAS_PER_PARTITION,
                spareCount);
    }

    public boolean hasSameReplicaSets(NodeCounts other) {
        return partitions == other.partitions && fixShards == other.fixShards;
    }

    static void requireRange(String name, int count, int min, int max) {
        if (count < min || count > max) {
            throw new IllegalArgumentException(
                    "the number of " + name + " is " + count + "; it must be from " + min + " to " + max);
        }
    }
}
