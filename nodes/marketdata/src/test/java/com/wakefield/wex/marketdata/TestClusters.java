package com.wakefield.wex.marketdata;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.transport.Credentials;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Configurations of one partition with two publishers and ten symbols. */
public final class TestClusters {
    static final String SECRET = "cluster-secret";
    public static final Credentials FEED_CREDENTIALS = new Credentials("feed-1", "feed-password");
    public static final Credentials ITCH_CREDENTIALS = new Credentials("itch-1", "Password");
    public static final List<Listing> LISTINGS = Listings.assignPartitions(Listings.generate(10), 1);
    public static final List<Long> SYMBOLS =
            LISTINGS.stream().map(listing -> Symbols.encode(listing.symbol())).toList();
    static final Listing SECOND_PARTITION_LISTING = new Listing("OTHER", 100_000, 1, 1);
    public static final long ACME = Symbols.encode("ACME");
    static final int CHECKPOINT_INTERVAL_BYTES = 50_000;

    private TestClusters() {}

    public static ClusterConfig removeAccounts(ClusterConfig cluster) {
        return new ClusterConfig(
                cluster.tradingDay(), cluster.settings(), cluster.nodes(), LISTINGS, List.of(), SECRET);
    }

    /** Returns a cluster in which each node has a host of its own name. */
    public static ClusterConfig createCluster(List<Integer> relaysPerTier) {
        return createCluster(relaysPerTier, 1);
    }

    /** With a {@code partitionCount} of 2, the second partition has {@link #SECOND_PARTITION_LISTING}. */
    static ClusterConfig createCluster(List<Integer> relaysPerTier, int partitionCount) {
        List<Listing> listings = Stream.concat(LISTINGS.stream(), Stream.of(SECOND_PARTITION_LISTING))
                .filter(listing -> listing.partition() < partitionCount)
                .toList();
        return createCluster(relaysPerTier, partitionCount, listings);
    }

    public static ClusterConfig createCluster(List<Integer> relaysPerTier, int partitionCount, List<Listing> listings) {
        List<NodeConfig> nodes = new ArrayList<>();
        for (NodeConfig node :
                NodePlanner.planNodes(new NodeCounts(partitionCount, 1, 2, relaysPerTier), List.of("host"), 1_000)) {
            nodes.add(new NodeConfig(
                    node.name(), node.kind(), node.name(), node.ports(), node.partition(), node.tier(), 1));
        }
        List<Account> accounts = List.of(
                new Account(2, "member-1", AccessProtocol.FEED, FEED_CREDENTIALS),
                new Account(3, "member-1", AccessProtocol.ITCH, ITCH_CREDENTIALS),
                new Account(4, "member-2", AccessProtocol.ITCH, new Credentials("itch-2", "Password")));
        ClusterSettings settings = SettingsTable.replaceValue(
                ClusterSettings.DEFAULTS, "snapshot_interval_bytes", Integer.toString(CHECKPOINT_INTERVAL_BYTES));
        settings = SettingsTable.replaceValue(settings, "reserved_orders", "0");
        return new ClusterConfig(MockPartition.TRADING_DAY, settings, nodes, listings, accounts, SECRET);
    }
}
