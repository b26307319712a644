package com.wakefield.wex.gateway.routing;

import static java.util.stream.Collectors.toCollection;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.transport.timing.OrderLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** The reference data that a gateway looks up: accounts, limits, and the partition of each symbol. */
public final class Directory {
    public static final int UNKNOWN_SYMBOL = -1;

    private final int tradingDay;
    private final OrderLimits orderLimits;
    private final Long2LongHashMap partitionsBySymbol = new Long2LongHashMap(UNKNOWN_SYMBOL);
    private final LongHashSet reroutedSymbols = new LongHashSet();
    private final Map<String, Account> accountsByUsername = new HashMap<>();
    private final Map<String, MemberPolicy> policiesByMember = new HashMap<>();
    private final Map<String, List<Account>> tradingAccountsByMember = new HashMap<>();

    private List<Listing> listings = List.of();
    private Map<Integer, String> removedSessions = Map.of();

    public Directory(ClusterConfig config, OrderLimits orderLimits) {
        this.orderLimits = orderLimits;
        tradingDay = config.tradingDay();
        applyConfig(config);
    }

    public void applyConfig(ClusterConfig config) {
        // A delisted symbol keeps its route, so that its partition answers retries. Skipping the rows that have not
        // changed saves milliseconds on the event loop.
        for (int index = 0; index < config.listings().size(); index++) {
            Listing listing = config.listings().get(index);
            if (index >= listings.size()
                    || !listings.get(index).symbol().equals(listing.symbol())
                    || listings.get(index).partition() != listing.partition()) {
                long symbol = Symbols.encode(listing.symbol());
                // A listing that was withdrawn before it was journaled can return in another partition.
                if (!reroutedSymbols.contains(symbol)) {
                    partitionsBySymbol.put(symbol, listing.partition());
                }
            }
        }
        listings = config.listings();
        removedSessions = config.removedSessions();
        accountsByUsername.clear();
        tradingAccountsByMember.clear();
        config.getMemberRules().forEach((member, rules) -> getPolicy(member).setRules(rules));
        for (Account account : config.accounts()) {
            if (account.protocol() != AccessProtocol.ITCH && account.protocol() != AccessProtocol.FEED) {
                accountsByUsername.put(
                        account.credentials().username(), account.toNativeAccount(config.clusterSecret()));
            }
            if (account.protocol() == AccessProtocol.NATIVE || account.protocol() == AccessProtocol.FIX) {
                tradingAccountsByMember
                        .computeIfAbsent(account.member(), member -> new ArrayList<>())
                        .add(account);
            }
        }
    }

    /**
     * The journal of {@code partition} lists {@code symbol}. If the files were edited to name another partition, the
     * journal wins, because that is where the symbol's orders are.
     */
    public void onListedSymbol(long symbol, int partition) {
        int configuredPartition = findPartition(symbol);
        if (configuredPartition != UNKNOWN_SYMBOL && configuredPartition != partition && reroutedSymbols.add(symbol)) {
            partitionsBySymbol.put(symbol, partition);
        }
    }

    public OrderLimits getOrderLimits() {
        return orderLimits;
    }

    public int getTradingDay() {
        return tradingDay;
    }

    /** Returns the partition of {@code symbol}, or {@link #UNKNOWN_SYMBOL}. */
    public int findPartition(long symbol) {
        return (int) partitionsBySymbol.get(symbol);
    }

    public @Nullable Account findAccount(String username) {
        return accountsByUsername.get(username);
    }

    public @Nullable String findPassword(String username) {
        Account account = findAccount(username);
        return account == null ? null : account.credentials().password();
    }

    public MemberPolicy getPolicy(String member) {
        return policiesByMember.computeIfAbsent(member, unused -> new MemberPolicy());
    }

    public int countTradingSessions(String member) {
        return tradingAccountsByMember.getOrDefault(member, List.of()).size();
    }

    /** Returns the sessions whose reports {@code account} receives. Those of a removed account remain its member's. */
    public Set<Integer> getReadableSessions(Account account) {
        if (account.protocol().isTrading()) {
            return Set.of(account.session());
        }
        Stream<Integer> currentSessions = tradingAccountsByMember.getOrDefault(account.member(), List.of()).stream()
                .map(Account::session);
        Stream<Integer> formerSessions = removedSessions.keySet().stream()
                .filter(session -> account.member().equals(removedSessions.get(session)));
        return Stream.concat(currentSessions, formerSessions).collect(toCollection(TreeSet::new));
    }
}
