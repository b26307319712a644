package com.wakefield.wex.load.feed;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.marketdata.FeedTopology;
import com.wakefield.wex.transport.Endpoint;
import java.util.List;

/** Where subscribers connect: to {@code cluster}, or else to the relays among {@code otherSiteNodes}. */
public record FeedSites(ClusterConfig cluster, List<NodeConfig> otherSiteNodes) {
    List<Endpoint> listRelays(int subscriberIndex) {
        return new FeedTopology(cluster).getEdgeRelays(subscriberIndex, otherSiteNodes);
    }
}
