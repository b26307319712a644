package com.wakefield.wex.config;

import static java.util.stream.Collectors.toMap;

import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.StartOfDayFile;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.config.text.Names;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The changes of configuration that no running cluster can adopt, because journals and sessions depend on the old
 * values.
 */
final class ConfigTransitions {
    private ConfigTransitions() {}

    /**
     * Throws an IllegalArgumentException unless a cluster that runs on {@code oldConfig} can adopt {@code newConfig}.
     * Some of the remaining changes need a closed market, which only the matchers can confirm.
     */
    static void requireValid(ClusterConfig oldConfig, ClusterConfig newConfig) {
        if (newConfig.day().equals(oldConfig.day())) {
            validateReplicaSets(oldConfig, newConfig);
            validateListings(oldConfig, newConfig);
            requireUnchanged(
                    "renumber row of " + StartOfDayFile.NAME,
                    oldConfig.getFirstRecoveryNumber(),
                    newConfig.getFirstRecoveryNumber());
            validateAccounts(oldConfig, newConfig);
        } else if (!oldConfig.day().precedes(newConfig.day())) {
            throw new IllegalArgumentException(newConfig.day() + " does not follow " + oldConfig.day());
        }
        newConfig.getMemberRules().keySet().stream()
                .filter(Predicate.not(oldConfig.getMemberRules()::containsKey))
                .forEach(member -> Names.requireVisible("member", member));
        Names.findSymbolConflict(oldConfig.listSymbols(), newConfig.listSymbols())
                .or(() -> Names.findCaseConflict(
                        "member",
                        oldConfig.getMemberRules().keySet(),
                        newConfig.getMemberRules().keySet()))
                .ifPresent(conflict -> {
                    throw new IllegalArgumentException(conflict);
                });
    }

    /**
     * Returns whether each replica set of {@code oldNodes} has the same members in {@code newNodes}, and no partition
     * is added.
     */
    static boolean keepsReplicaSets(List<NodeConfig> oldNodes, List<NodeConfig> newNodes) {
        try {
            validateReplicaSets(ClusterConfig.describeTopology(oldNodes), ClusterConfig.describeTopology(newNodes));
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    private static void validateReplicaSets(ClusterConfig oldConfig, ClusterConfig newConfig) {
        requireUnchanged("partition count", oldConfig.getPartitionCount(), newConfig.getPartitionCount());
        for (int partition = 0; partition < oldConfig.getPartitionCount(); partition++) {
            requireUnchanged(
                    "replicas of partition " + partition,
                    listNames(oldConfig.getReplicas(partition)),
                    listNames(newConfig.getReplicas(partition)));
        }
        if (oldConfig.getFixShardCount() > 0) {
            requireUnchanged(
                    "FIX gateways",
                    listNames(oldConfig.getNodes(NodeKind.FIX_GATEWAY)),
                    listNames(newConfig.getNodes(NodeKind.FIX_GATEWAY)));
        }
    }

    private static void validateListings(ClusterConfig oldConfig, ClusterConfig newConfig) {
        Map<String, Integer> oldPartitions =
                oldConfig.listings().stream().collect(toMap(Listing::symbol, Listing::partition));
        for (Listing listing : newConfig.listings()) {
            requireUnchanged(
                    "partition of " + listing.symbol(),
                    oldPartitions.getOrDefault(listing.symbol(), listing.partition()),
                    listing.partition());
        }
    }

    private static void validateAccounts(ClusterConfig oldConfig, ClusterConfig newConfig) {
        Map<Integer, Account> newAccounts =
                newConfig.accounts().stream().collect(toMap(Account::session, account -> account));
        for (Account oldAccount : oldConfig.accounts()) {
            Account newAccount = newAccounts.get(oldAccount.session());
            if (newAccount != null) {
                String session = " of session " + oldAccount.session();
                requireUnchanged(
                        "protocol" + session,
                        EnumNames.format(oldAccount.protocol()),
                        EnumNames.format(newAccount.protocol()));
                requireUnchanged(
                        "username" + session,
                        oldAccount.credentials().username(),
                        newAccount.credentials().username());
            }
        }
        Map<Integer, String> newMembers = getMembersBySession(newConfig);
        getMembersBySession(oldConfig)
                .forEach((session, member) -> requireUnchanged(
                        "member of session " + session, member, newMembers.getOrDefault(session, "none")));
    }

    private static Map<Integer, String> getMembersBySession(ClusterConfig config) {
        Map<Integer, String> membersBySession = new TreeMap<>(config.removedSessions());
        config.accounts().forEach(account -> membersBySession.put(account.session(), account.member()));
        return membersBySession;
    }

    private static void requireUnchanged(String name, Object oldValue, Object newValue) {
        if (!oldValue.equals(newValue)) {
            throw new IllegalArgumentException(
                    "the " + name + " cannot change during a trading day, from " + oldValue + " to " + newValue);
        }
    }

    private static List<String> listNames(List<NodeConfig> nodes) {
        return nodes.stream().map(NodeConfig::name).toList();
    }
}
