package com.wakefield.wex.cli.admin;

import static java.util.Comparator.comparing;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.MatcherStatuses;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.cli.admin.options.SymbolScope;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.MarketCommand.Action;
import com.wakefield.wex.config.market.RenamedSymbolsFile;
import com.wakefield.wex.config.market.RenamedSymbolsFile.Rename;
import com.wakefield.wex.config.market.SymbolsFile;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Prices;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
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

        @Option(
                names = "--luld-tier",
                paramLabel = "TIER",
                defaultValue = "0",
                description = "1 or 2, for limit up-limit down. Default: no price bands.")
        private String tierText;

        @Option(names = "--weight", paramLabel = "W", description = "The expected load (default: the mean weight).")
        private @Nullable String weightText;

        @Option(
                names = "--halted",
                description = "Lists a new issue, which is halted until 'resume SYMBOL --auction-in SECONDS'.")
        private boolean halted;

        @Override
        protected void runCommand(AdminClient client) {
            MatcherStatuses matchers = MatcherStatuses.readAll(client);
            List<MarketCommand> commands =
                    createInheritance(client.getConfig(), matchers).listListingCommands(symbol, halted);
            changeConfig(
                    client,
                    matchers.addChecks(draft -> {
                        ClusterConfig config = draft.loadConfig();
                        editListings(draft, unused -> addListing(config, matchers));
                        if (halted) {
                            addNewIssue(draft, config);
                        }
                    }),
                    commands.toArray(MarketCommand[]::new));
        }

        /** The halt is published with the listing, so that no order can come between them. */
        private void addNewIssue(ClusterDirectory draft, ClusterConfig config) {
            Rename newIssue = Rename.forNewIssue(SymbolsFile.parseSymbol(symbol));
            if (findListing(config, newIssue.newSymbol()).isEmpty()) {
                RenamedSymbolsFile.write(
                        draft.path(),
                        Stream.concat(config.renamedSymbols().stream(), Stream.of(newIssue))
                                .toList());
            } else if (!config.renamedSymbols().contains(newIssue)) {
                throw new IllegalArgumentException("symbol " + symbol + " is already listed; use halt");
            }
        }

        private List<Listing> addListing(ClusterConfig config, MatcherStatuses matchers) {
            double[] partitionWeights = new double[config.getPartitionCount()];
            config.listings().forEach(listing -> partitionWeights[listing.partition()] += listing.weight());
            Listing added = new Listing(
                    SymbolsFile.parseSymbol(symbol),
                    SymbolsFile.parseReferencePrice(priceText),
                    weightText == null
                            ? Arrays.stream(partitionWeights).sum()
                                    / config.listings().size()
                            : SymbolsFile.parseWeight(weightText),
                    findTodaysPartition(matchers, symbol)
                            .or(() -> IntStream.range(0, partitionWeights.length)
                                    .boxed()
                                    .min(comparing(matchers::isFull)
                                            .thenComparingDouble(partition -> partitionWeights[partition])))
                            .orElseThrow(),
                    SymbolsFile.parseCollarPercent(collarText),
                    SymbolsFile.parseLuldTier(tierText));
            for (Listing listing : config.listings()) {
                if (listing.symbol().equals(added.symbol())) {
                    if (listing.referencePrice() != added.referencePrice()
                            || listing.collarBasisPoints() != added.collarBasisPoints()
                            || listing.luldTier() != added.luldTier()) {
                        throw new IllegalArgumentException(
                                "symbol " + symbol + " is already listed, with another reference price, collar or tier;"
                                        + " use set-reference-price, set-collar or set-luld-tier");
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
                    client, draft -> editSelectedListings(draft, scope, listing -> listing.withCollar(basisPoints)));
        }
    }

    @Command(
            name = "set-luld-tier",
            description = "Sets the limit up-limit down tier, which gives a symbol price bands.")
    static final class SetLuldTier extends AdminSubcommand {
        @Option(names = "--tier", required = true, paramLabel = "TIER", description = "1 or 2; 0 removes the bands.")
        private String tierText;

        @ArgGroup(multiplicity = "1")
        private SymbolScope scope = new SymbolScope();

        @Override
        protected void runCommand(AdminClient client) {
            int tier = SymbolsFile.parseLuldTier(tierText);
            changeConfig(client, draft -> editSelectedListings(draft, scope, listing -> listing.withLuldTier(tier)));
        }
    }

    @Command(
            name = "set-reference-price",
            description = "While the market is closed or the symbol is halted, sets the price that collars start from.")
    static final class SetReferencePrice extends AdminSubcommand {
        @Parameters(index = "0", paramLabel = "SYMBOL")
        private String symbol;

        @Parameters(
                index = "1",
                paramLabel = "REFERENCE_PRICE",
                description = "In dollars. It replaces the last trade's price.")
        private String priceText;

        @Override
        protected void runCommand(AdminClient client) {
            int price = SymbolsFile.parseReferencePrice(priceText);
            MatcherStatuses matchers = MatcherStatuses.readAll(client);
            if (matchers.findSymbol(symbol)
                    .filter(found -> found.status().status() == MarketStatus.HALTED)
                    .isEmpty()) {
                matchers.requireClosedMarket("unless the symbol is halted, setting a reference price");
            }
            // The file may have this price already, from before the day's trades.
            changeConfig(
                    client,
                    matchers.addChecks(draft -> editListings(
                            draft,
                            config -> replaceListing(config, symbol, listing -> listing.withReferencePrice(price)))),
                    new MarketCommand(Action.SET_REFERENCE_PRICE, symbol, price));
        }
    }

    @Command(
            name = "rename-symbol",
            description =
                    "While the market is closed, delists a symbol and lists a new one with its price, collar and halt.")
    static final class RenameSymbol extends AdminSubcommand {
        @Parameters(index = "0", paramLabel = "SYMBOL")
        private String symbol;

        @Parameters(index = "1", paramLabel = "NEW_SYMBOL")
        private String newSymbol;

        @Override
        protected void runCommand(AdminClient client) {
            SymbolsFile.parseSymbol(newSymbol);
            MatcherStatuses matchers = MatcherStatuses.readAll(client);
            matchers.requireClosedMarket("renaming a symbol");
            SymbolStatus status = requireJournaled(matchers, symbol);
            List<MarketCommand> commands =
                    createInheritance(client.getConfig(), matchers).listRenameCommands(symbol, newSymbol);
            changeConfig(
                    client,
                    matchers.addChecks(draft -> renameSymbol(draft, matchers, status)),
                    commands.toArray(MarketCommand[]::new));
        }

        private void renameSymbol(ClusterDirectory draft, MatcherStatuses matchers, SymbolStatus status) {
            ClusterConfig config = draft.loadConfig();
            List<Rename> renames = new ArrayList<>(config.renamedSymbols());
            if (findListing(config, newSymbol).isEmpty()) {
                editListings(draft, unused -> renameListing(config, matchers, status));
                String triggeredSymbol = createInheritance(config, matchers).findTriggeredSymbol(symbol, newSymbol);
                renames.removeIf(rename -> List.of(symbol, newSymbol).contains(rename.newSymbol()));
                renames.add(new Rename(symbol, newSymbol, status.halted(), triggeredSymbol));
                RenamedSymbolsFile.write(draft.path(), renames);
            } else if (findListing(config, symbol).isPresent()
                    || renames.stream()
                            .noneMatch(rename -> rename.oldSymbol().equals(symbol)
                                    && rename.newSymbol().equals(newSymbol))) {
                throw new IllegalArgumentException("symbol " + newSymbol + " is already listed");
            }
        }

        private List<Listing> renameListing(ClusterConfig config, MatcherStatuses matchers, SymbolStatus status) {
            return replaceListing(
                    config,
                    symbol,
                    listing -> listing.withSymbol(newSymbol)
                            .withReferencePrice(NextDayPlan.getClosingPrice(listing, status))
                            .withPartition(
                                    findTodaysPartition(matchers, newSymbol).orElse(listing.partition())));
        }
    }

    @Command(
            name = "delist-symbol",
            description = "While the market is closed, removes a symbol. list-symbol undoes that.")
    static final class DelistSymbol extends AdminSubcommand {
        @Parameters(paramLabel = "SYMBOL")
        private String symbol;

        @Override
        protected void runCommand(AdminClient client) {
            MatcherStatuses matchers = MatcherStatuses.readAll(client);
            matchers.requireClosedMarket("delisting a symbol");
            SymbolStatus status = requireJournaled(matchers, symbol);
            String pinAdvice = findListing(client.getConfig(), symbol)
                    .filter(Listing::pinned)
                    .map(listing ->
                            ", and give the next wex admin next-day --pin " + symbol + "=" + listing.partition())
                    .orElse("");
            changeConfig(
                    client,
                    matchers.addChecks(draft -> editListings(
                            draft,
                            config -> config.listings().stream()
                                    .filter(listing -> !listing.symbol().equals(symbol))
                                    .toList())));
            printProgress(
                    "to undo it: wex admin list-symbol " + symbol + " " + Prices.format(status.lastOrReferencePrice())
                            + " --collar " + BigDecimal.valueOf(status.collarBasisPoints(), 2)
                            + (status.luldTier() == 0 ? "" : " --luld-tier " + status.luldTier())
                            + (status.halted() ? ", and wex admin halt " + symbol : "") + pinAdvice);
        }
    }

    private static ShortSaleInheritance createInheritance(ClusterConfig config, MatcherStatuses matchers) {
        return new ShortSaleInheritance(
                config.renamedSymbols(), matchers.getStatuses().values());
    }

    /** A symbol that was delisted today passes, so that a command can be repeated. */
    private static SymbolStatus requireJournaled(MatcherStatuses matchers, String symbol) {
        return matchers.findSymbol(symbol)
                .orElseThrow(() -> SymbolScope.createUnknownSymbolError(symbol))
                .status();
    }

    /** A symbol that is listed again on the day of its delisting returns to the same partition. */
    private static Optional<Integer> findTodaysPartition(MatcherStatuses matchers, String symbol) {
        return matchers.findSymbol(symbol).map(MatcherStatuses.JournaledSymbol::partition);
    }

    private static Optional<Listing> findListing(ClusterConfig config, String symbol) {
        return config.listings().stream()
                .filter(listing -> listing.symbol().equals(symbol))
                .findFirst();
    }

    private static List<Listing> replaceListing(ClusterConfig config, String symbol, UnaryOperator<Listing> editor) {
        Listing oldListing =
                findListing(config, symbol).orElseThrow(() -> SymbolScope.createUnknownSymbolError(symbol));
        return config.listings().stream()
                .map(listing -> listing.equals(oldListing) ? editor.apply(listing) : listing)
                .toList();
    }

    private static void editSelectedListings(ClusterDirectory draft, SymbolScope scope, UnaryOperator<Listing> editor) {
        editListings(draft, config -> {
            Predicate<Listing> selected = scope.createFilter(config);
            return config.listings().stream()
                    .map(listing -> selected.test(listing) ? editor.apply(listing) : listing)
                    .toList();
        });
    }

    private static void editListings(ClusterDirectory draft, Function<ClusterConfig, List<Listing>> editor) {
        SymbolsFile.write(draft.path().resolve(SymbolsFile.NAME), editor.apply(draft.loadConfig()));
    }
}
