package com.wakefield.wex.marketdata;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.transport.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Derives the relay tree from the cluster file. Each child has all nodes of the tier above as its parents, in an order
 * that spreads children evenly over their first choices, and a failed parent's children over the survivors.
 */
public final class FeedTopology {
    /** Relays of one publisher share its work of reading and encoding books, so they are assigned in groups. */
    private static final int RELAYS_PER_PUBLISHER = 4;

    private final ClusterConfig cluster;

    public FeedTopology(ClusterConfig cluster) {
        this.cluster = cluster;
    }

    /** Returns whom {@code publisher} follows. The publishers of a partition prefer different replicas. */
    FollowerOptions createFollowerOptions(NodeConfig publisher) {
        return new FollowerOptions(
                publisher.name(),
                cluster.tradingDay(),
                cluster.getReplicas(publisher.partition()),
                Service.LINK,
                cluster.getNodeCredentials(publisher),
                getPublishers(publisher.partition()).indexOf(publisher),
                false);
    }

    /**
     * Returns the feed endpoints of the last tier, in the order of preference of subscriber {@code subscriberIndex}.
     *
     * @throws IllegalArgumentException if the cluster has no relay
     */
    public List<Endpoint> getEdgeRelays(int subscriberIndex) {
        int lastTier = cluster.getNodes(NodeKind.RELAY).stream()
                .mapToInt(NodeConfig::tier)
                .max()
                .orElseThrow(() -> new IllegalArgumentException("the cluster has no relay to subscribe to"));
        return orderByPreference(getRelays(lastTier), subscriberIndex);
    }

    /** Like {@link #getEdgeRelays(int)}, followed by the edge relays among {@code otherSiteNodes}. */
    public List<Endpoint> getEdgeRelays(int subscriberIndex, List<NodeConfig> otherSiteNodes) {
        List<Endpoint> relays = new ArrayList<>(getEdgeRelays(subscriberIndex));
        if (otherSiteNodes.stream().anyMatch(node -> node.kind() == NodeKind.RELAY)) {
            relays.addAll(
                    new FeedTopology(ClusterConfig.describeTopology(otherSiteNodes)).getEdgeRelays(subscriberIndex));
        }
        return relays;
    }

    /**
     * Returns the parents of each upstream link of {@code relay}, in order of preference. Tier 1 has a link per
     * partition.
     */
    List<List<Endpoint>> getParentGroups(NodeConfig relay) {
        if (relay.tier() > 1) {
            return List.of(orderParents(relay, getRelays(relay.tier() - 1)));
        }
        return IntStream.range(0, cluster.getPartitionCount())
                .mapToObj(partition -> orderParents(relay, getPublishers(partition)))
                .toList();
    }

    /** Returns the feed endpoints of the other nodes that serve the same books as {@code node}. */
    public List<Endpoint> getSiblings(NodeConfig node) {
        List<NodeConfig> tier =
                node.kind() == NodeKind.RELAY ? getRelays(node.tier()) : getPublishers(node.partition());
        return orderByPreference(tier, tier.indexOf(node)).stream()
                .filter(endpoint -> !endpoint.equals(node.getEndpoint(Service.FEED)))
                .toList();
    }

    /** Returns the names of the relays in the tier below {@code relay}. */
    Set<String> getChildNames(NodeConfig relay) {
        return getRelays(relay.tier() + 1).stream().map(NodeConfig::name).collect(Collectors.toSet());
    }

    private List<Endpoint> orderParents(NodeConfig relay, List<NodeConfig> parents) {
        if (parents.isEmpty()) {
            throw new IllegalArgumentException(
                    "relay " + relay.name() + " in tier " + relay.tier() + " lacks a parent for some partition");
        }
        int relayIndex = getRelays(relay.tier()).indexOf(relay);
        return orderByPreference(parents, relay.tier() == 1 ? relayIndex / RELAYS_PER_PUBLISHER : relayIndex);
    }

    List<NodeConfig> getPublishers(int partition) {
        return cluster.getNodes(NodeKind.PUBLISHER).stream()
                .filter(node -> node.partition() == partition)
                .toList();
    }

    private List<NodeConfig> getRelays(int tier) {
        return cluster.getNodes(NodeKind.RELAY).stream()
                .filter(node -> node.tier() == tier)
                .toList();
    }

    private static List<Endpoint> orderByPreference(List<NodeConfig> parents, int childIndex) {
        List<NodeConfig> ordered = new ArrayList<>(parents);
        Collections.rotate(ordered, -childIndex);
        Collections.rotate(ordered.subList(1, ordered.size()), -childIndex / ordered.size());
        return ordered.stream().map(node -> node.getEndpoint(Service.FEED)).toList();
    }
}
