package com.wakefield.wex.cli.admin;

import static java.util.Comparator.comparingDouble;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.Listing;
import com.wakefield.wex.config.SymbolsFile;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change symbols.csv. */
final class SymbolCommands {
    private SymbolCommands() {}

    @Command(name = "list-symbol", description = "Lists a symbol on the partition with the least expected load.")
    static final class ListSymbol extends AdminSubcommand {
        @Parameters(index = "0", paramLabel = "SYMBOL")
        private String symbol;

        @Parameters(index = "1", paramLabel = "REFERENCE_PRICE", description = "In dollars.")
        private String priceText;

        @Option(names = "--collar", paramLabel = "PERCENT", defaultValue = "0", description = "Default: no collar.")
        private String collarText;

        @Option(names = "--weight", paramLabel = "W", description = "The expected load (default: the mean weight).")
        private @Nullable String weightText;

        @Override
        protected void runCommand(AdminClient client) {
            changeConfig(client, draft -> editListings(draft, this::addListing));
        }

        private List<Listing> addListing(ClusterConfig config) {
            double[] partitionWeights = new double[config.getPartitionCount()];
            config.listings().forEach(listing -> partitionWeights[listing.partition()] += listing.weight());
            Listing added = new Listing(
                    SymbolsFile.parseSymbol(symbol),
                    SymbolsFile.parseReferencePrice(priceText),
                    weightText == null
                            ? Arrays.stream(partitionWeights).sum()
                                    / config.listings().size()
                            : SymbolsFile.parseWeight(weightText),
                    IntStream.range(0, partitionWeights.length)
                            .boxed()
                            .min(comparingDouble(partition -> partitionWeights[partition]))
                            .orElseThrow(),
                    SymbolsFile.parseCollarPercent(collarText));
            for (Listing listing : config.listings()) {
                if (listing.symbol().equals(added.symbol())) {
                    if (listing.referencePrice() != added.referencePrice()
                            || listing.collarBasisPoints() != added.collarBasisPoints()) {
                        throw new IllegalArgumentException(
                                "symbol " + symbol + " is already listed, with another reference price or collar");
                    }
                    return config.listings();
                }
            }
            return Stream.concat(config.listings().stream(), Stream.of(added)).toList();
        }
    }

    @Command(name = "set-collar", description = "Sets how far through the last price an order may be priced.")
    static final class SetCollar extends AdminSubcommand {
        @Option(names = "--percent", required = true, paramLabel = "PERCENT", description = "0 removes the collar.")
        private String collarText;

        @ArgGroup(multiplicity = "1")
        private SymbolScope scope = new SymbolScope();

        @Override
        protected void runCommand(AdminClient client) {
            int basisPoints = SymbolsFile.parseCollarPercent(collarText);
            changeConfig(
                    client,
                    draft -> editListings(draft, config -> {
                        Predicate<Listing> selected = scope.createFilter(config);
                        return config.listings().stream()
                                .map(listing -> selected.test(listing) ? listing.withCollar(basisPoints) : listing)
                                .toList();
                    }));
        }
    }

    private static void editListings(ClusterDirectory draft, Function<ClusterConfig, List<Listing>> editor) {
        SymbolsFile.write(draft.path().resolve(SymbolsFile.NAME), editor.apply(draft.loadConfig()));
    }
}
