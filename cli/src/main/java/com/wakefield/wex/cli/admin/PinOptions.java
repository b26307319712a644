package com.wakefield.wex.cli.admin;

import com.wakefield.wex.cli.admin.options.SymbolScope;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.market.Listing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options of {@code wex admin next-day} that exempt symbols from the rebalancing. */
final class PinOptions {
    @Option(
            names = "--pin",
            paramLabel = "SYMBOL=PARTITION",
            description = "Moves a symbol there, and keeps it there on later days. May be repeated.")
    private Map<String, Integer> partitionsBySymbol = new LinkedHashMap<>();

    @Option(names = "--unpin", paramLabel = "SYMBOL", description = "Ends that. May be repeated.")
    private List<String> unpinnedSymbols = new ArrayList<>();

    /** Returns the listings with these options applied, or throws an IllegalArgumentException. */
    List<Listing> applyPins(ClusterConfig config, int partitionCount) {
        partitionsBySymbol.keySet().forEach(symbol -> SymbolScope.findListing(config, symbol));
        for (String symbol : unpinnedSymbols) {
            if (partitionsBySymbol.containsKey(
                    SymbolScope.findListing(config, symbol).symbol())) {
                throw new IllegalArgumentException("symbol " + symbol + " has both --pin and --unpin");
            }
        }
        List<Listing> listings = config.listings().stream().map(this::applyPin).toList();
        for (Listing listing : listings) {
            if (listing.pinned() && (listing.partition() < 0 || listing.partition() >= partitionCount)) {
                throw new IllegalArgumentException("symbol " + listing.symbol() + " is pinned to partition "
                        + listing.partition() + ", but the new day has partitions 0 to " + (partitionCount - 1)
                        + "; use --pin or --unpin");
            }
        }
        return listings;
    }

    private Listing applyPin(Listing listing) {
        Integer partition = partitionsBySymbol.get(listing.symbol());
        if (partition != null) {
            return listing.withPartition(partition).withPinned(true);
        }
        return unpinnedSymbols.contains(listing.symbol()) ? listing.withPinned(false) : listing;
    }
}
