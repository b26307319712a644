package com.wakefield.wex.cli.admin.options;

import static java.util.stream.Collectors.toSet;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.MatcherStatuses;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.protocol.MarketStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Some symbols, or the market. The market needs its own option, so that an empty shell variable cannot halt it. */
public final class SymbolScope {
    @Parameters(paramLabel = "SYMBOL", arity = "1..*")
    private List<String> symbols = new ArrayList<>();

    @Option(names = "--market", description = "The whole market.")
    private boolean market;

    public List<MarketCommand> createCommands(Function<String, MarketCommand> factory, AdminClient client) {
        for (String symbol : listUnknownSymbols(client.getConfig())) {
            // A symbol that a change has removed from the files trades until that change is journaled.
            if (MatcherStatuses.readAvailable(client)
                    .findSymbol(symbol)
                    .filter(found -> !found.status().delisted())
                    .isEmpty()) {
                throw createUnknownSymbolError(symbol);
            }
        }
        return (market ? List.of("") : symbols).stream().map(factory).toList();
    }

    /** Returns the symbols, or the market, that have no halt of their own in {@code statuses}. */
    public List<String> listUnhalted(Collection<PartitionStatus> statuses) {
        if (market) {
            boolean isHalted = statuses.stream().anyMatch(status -> status.marketStatus() == MarketStatus.HALTED);
            return isHalted ? List.of() : List.of("the market");
        }
        Set<String> unhaltedSymbols = new LinkedHashSet<>(symbols);
        statuses.forEach(status -> status.listHaltedSymbols().forEach(unhaltedSymbols::remove));
        return List.copyOf(unhaltedSymbols);
    }

    /** A matcher ignores the halt of a symbol whose listing is published but not in its journal. */
    public void requireHalted(AdminClient client) {
        if (market) {
            return;
        }
        List<String> missedSymbols =
                listUnhalted(MatcherStatuses.readAll(client).getStatuses().values());
        if (!missedSymbols.isEmpty()) {
            throw new IllegalStateException(missedSymbols
                    + " are not halted, because the journal lacked their listing or they were resumed meanwhile;"
                    + " run 'wex admin publish-config', and repeat the command");
        }
    }

    public Predicate<Listing> createFilter(ClusterConfig config) {
        listUnknownSymbols(config).stream().findFirst().ifPresent(symbol -> {
            throw createUnknownSymbolError(symbol);
        });
        return listing -> market || symbols.contains(listing.symbol());
    }

    /** Throws an IllegalArgumentException if {@code symbol} is not listed. */
    public static Listing findListing(ClusterConfig config, String symbol) {
        return config.listings().stream()
                .filter(listing -> listing.symbol().equals(symbol))
                .findAny()
                .orElseThrow(() -> createUnknownSymbolError(symbol));
    }

    public static IllegalArgumentException createUnknownSymbolError(String symbol) {
        return new IllegalArgumentException("symbol '" + symbol + "' is not listed");
    }

    private List<String> listUnknownSymbols(ClusterConfig config) {
        Set<String> listedSymbols =
                config.listings().stream().map(Listing::symbol).collect(toSet());
        return symbols.stream()
                .filter(symbol -> !listedSymbols.contains(symbol))
                .toList();
    }
}
