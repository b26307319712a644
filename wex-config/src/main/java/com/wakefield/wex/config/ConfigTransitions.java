package com.wakefield.wex.config;

import com.wakefield.wex.protocol.Prices;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What must not change within a trading day, because journals and sessions depend on it. */
final class ConfigTransitions {
    private ConfigTransitions() {}

    /**
     * Throws an IllegalArgumentException unless a cluster that runs on {@code oldConfig} can adopt {@code newConfig}.
     */
    static void requireValid(ClusterConfig oldConfig, ClusterConfig newConfig) {
        if (!newConfig.day().equals(oldConfig.day()) && !oldConfig.day().precedes(newConfig.day())) {
            throw new IllegalArgumentException(newConfig.day() + " does not follow " + oldConfig.day());
        }
        if (newConfig.day().equals(oldConfig.day())) {
            Set<String> newFacts = listFixedFacts(newConfig);
            for (String fact : listFixedFacts(oldConfig)) {
                if (!newFacts.contains(fact)) {
                    throw new IllegalArgumentException(fact + "; that cannot change during a trading day");
                }
            }
        }
    }

    private static Set<String> listFixedFacts(ClusterConfig config) {
        Set<String> facts = new LinkedHashSet<>();
        facts.add("the partition count is " + config.getPartitionCount());
        for (int partition = 0; partition < config.getPartitionCount(); partition++) {
            facts.add("partition " + partition + " has the replicas " + listNames(config.getReplicas(partition)));
        }
        if (config.getFixShardCount() > 0) {
            facts.add("the FIX gateways are " + listNames(config.getNodes(NodeKind.FIX_GATEWAY)));
        }
        for (Listing listing : config.listings()) {
            facts.add("symbol " + listing.symbol() + " is listed on partition " + listing.partition()
                    + " with the reference price " + Prices.format(listing.referencePrice()));
        }
        for (Account account : config.accounts()) {
            facts.add("session " + account.session() + " is the " + EnumNames.format(account.protocol()) + " account "
                    + account.credentials().username() + " of " + account.member());
        }
        return facts;
    }

    private static List<String> listNames(List<NodeConfig> nodes) {
        return nodes.stream().map(NodeConfig::name).toList();
    }
}
