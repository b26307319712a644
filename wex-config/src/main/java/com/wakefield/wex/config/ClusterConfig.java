package com.wakefield.wex.config;

import com.wakefield.wex.transport.Credentials;
import java.util.List;

/**
 * Everything that a node reads from the cluster directory.
 *
 * @param tradingDay YYYYMMDD
 * @param clusterSecret the password of links between nodes
 */
public record ClusterConfig(
        int tradingDay,
        ClusterSettings settings,
        List<NodeConfig> nodes,
        List<Listing> listings,
        List<Account> accounts,
        String clusterSecret,
        TlsSettings tls) {
    public ClusterConfig {
        nodes = List.copyOf(nodes);
        listings = List.copyOf(listings);
        accounts = List.copyOf(accounts);
    }

    /** Describes a cluster without TLS. */
    public ClusterConfig(
            int tradingDay,
            ClusterSettings settings,
            List<NodeConfig> nodes,
            List<Listing> listings,
            List<Account> accounts,
            String clusterSecret) {
        this(tradingDay, settings, nodes, listings, accounts, clusterSecret, TlsSettings.NONE);
    }

    public int getPartitionCount() {
        return getNodes(NodeKind.REPLICA).stream()
                        .mapToInt(NodeConfig::partition)
                        .max()
                        .orElse(-1)
                + 1;
    }

    /** Returns the nodes of {@code kind}, in the order of the cluster file. */
    public List<NodeConfig> getNodes(NodeKind kind) {
        return nodes.stream().filter(node -> node.kind() == kind).toList();
    }

    /** Returns the three replicas of {@code partition}. A replica's index in this list identifies it to its peers. */
    public List<NodeConfig> getReplicas(int partition) {
        return nodes.stream()
                .filter(node -> node.kind() == NodeKind.REPLICA && node.partition() == partition)
                .toList();
    }

    public List<Account> getAccounts(AccessProtocol protocol) {
        return accounts.stream()
                .filter(account -> account.protocol() == protocol)
                .toList();
    }

    /** Returns what {@code node} authenticates with when it connects to another node. */
    public Credentials getNodeCredentials(NodeConfig node) {
        return new Credentials(node.name(), clusterSecret);
    }

    @Override
    public String toString() {
        return "cluster of " + nodes.size() + " nodes on trading day " + tradingDay;
    }
}
