package com.wakefield.wex.cli.admin.client;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.accounts.RemovedSessionsFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.RenamedSymbolsFile;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.partition.MarketOperations.SymbolStatus;
import com.wakefield.wex.partition.ReferenceData;
import com.wakefield.wex.partition.ReferenceData.Difference;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.HaltReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * The reference data that the matchers have journaled, against which a command checks files before it publishes them.
 */
public final class MatcherStatuses {
    private static final int MAX_DESCRIBED_COUNT = 10;

    private final NodeReplies<PartitionStatus> statuses;

    /** A symbol that {@code partition} has listed today. It may have been delisted since. */
    public record JournaledSymbol(int partition, SymbolStatus status) {}

    public MatcherStatuses(NodeReplies<PartitionStatus> statuses) {
        this.statuses = statuses;
    }

    /** Asks every partition, and throws an {@link OperationException} if one does not answer. */
    public static MatcherStatuses readAll(AdminClient client) {
        MatcherStatuses matchers = readUntilTimeout(client);
        matchers.requireAllPartitions();
        return matchers;
    }

    /**
     * Asks the partitions that can have a session which the configuration lacks. After a promotion that is any of them,
     * since it can keep a session's entries and lose the change that added it.
     */
    public static MatcherStatuses readBeforeAddingSessions(AdminClient client) {
        return LostHistories.parse(client.getVersion().files())
                        .includesDay(client.getConfig().day())
                ? readAll(client)
                : readAvailable(client);
    }

    /** Asks every partition, and leaves out those that have no primary for the whole timeout. */
    public static MatcherStatuses readUntilTimeout(AdminClient client) {
        return requireSameDay(client, new Primaries(client).callPrimaries(MarketOperations.READ_STATUS, new Empty()));
    }

    /** Asks the partitions that have a primary. */
    public static MatcherStatuses readAvailable(AdminClient client) {
        return readAvailable(client, partition -> true);
    }

    public static MatcherStatuses readAvailable(AdminClient client, IntPredicate includesPartition) {
        return requireSameDay(
                client,
                new Primaries(client, includesPartition)
                        .callAvailablePrimaries(MarketOperations.READ_STATUS, new Empty()));
    }

    /** Like {@link #readAvailable(AdminClient)}, but leaves out the partitions that are on another day. */
    static MatcherStatuses readAvailableOnSameDay(AdminClient client) {
        NodeReplies<PartitionStatus> statuses =
                new Primaries(client).callAvailablePrimaries(MarketOperations.READ_STATUS, new Empty());
        statuses.replies()
                .values()
                .removeIf(status -> status.tradingDay() != client.getConfig().tradingDay());
        return new MatcherStatuses(statuses);
    }

    private static MatcherStatuses requireSameDay(AdminClient client, NodeReplies<PartitionStatus> statuses) {
        int commandDay = client.getConfig().tradingDay();
        statuses.replies().forEach((primary, status) -> status.requireDay(primary.partition(), commandDay));
        return new MatcherStatuses(statuses);
    }

    /** Returns the statuses by primary. */
    public Map<NodeConfig, PartitionStatus> getStatuses() {
        return statuses.replies();
    }

    public void requireAllPartitions() {
        Primaries.requireAll(statuses);
    }

    public boolean hasMarketStatus(MarketStatus marketStatus) {
        return statuses.replies().values().stream().anyMatch(status -> status.marketStatus() == marketStatus);
    }

    public boolean includesPartition(int partition) {
        return statuses.replies().keySet().stream().anyMatch(primary -> primary.partition() == partition);
    }

    /** Returns whether {@code partition} can list no further symbol today. */
    public boolean isFull(int partition) {
        return statuses.replies().entrySet().stream()
                .anyMatch(reply -> reply.getKey().partition() == partition
                        && reply.getValue().symbols().size() >= MarketRules.MAX_SYMBOLS_PER_PARTITION);
    }

    /** Returns whether a journal has the end of the day, so that only the next day can adopt the files. */
    public boolean hasDayEnded() {
        return statuses.replies().values().stream().anyMatch(PartitionStatus::ended);
    }

    /** Returns whether all partitions have answered, and one can never adopt {@code config}. */
    boolean contradictConfig(ClusterConfig config) {
        return statuses.failures().isEmpty()
                && joinDescriptions(
                                config,
                                (difference, status) -> !difference.isApplicable(MarketStatus.CLOSED),
                                Difference::description)
                        .isPresent();
    }

    /** Returns a symbol whose book is in another partition than its listing in {@code config}. */
    Optional<String> findMovedSymbol(ClusterConfig config) {
        Map<String, Integer> partitionsBySymbol =
                config.listings().stream().collect(toMap(Listing::symbol, Listing::partition));
        return statuses.replies().entrySet().stream()
                .flatMap(reply -> reply.getValue().symbols().stream()
                        .map(status -> Symbols.decode(status.symbol()))
                        .filter(symbol -> partitionsBySymbol.getOrDefault(
                                        symbol, reply.getKey().partition())
                                != reply.getKey().partition()))
                .findFirst();
    }

    /**
     * Returns the halts that unfinished renames pass to new symbols of the partitions that have answered. It resumes a
     * new symbol that its partition would halt only because the old symbol's book is in another.
     */
    List<MarketCommand> listInheritedHalts(ClusterConfig config) {
        Map<String, HaltReason> halts =
                ReferenceData.findFirstHalts(config, statuses.replies().values());
        List<MarketCommand> commands = new ArrayList<>();
        statuses.replies().forEach((primary, status) -> {
            Map<String, HaltReason> localHalts = ReferenceData.findFirstHalts(config, List.of(status));
            for (Listing listing : config.listings()) {
                HaltReason reason = halts.get(listing.symbol());
                if (listing.partition() == primary.partition()
                        && (reason != null || localHalts.containsKey(listing.symbol()))) {
                    commands.add(
                            reason != null
                                    ? MarketCommand.forHalt(listing.symbol(), reason)
                                    : MarketCommand.forResumption(listing.symbol(), 0));
                }
            }
        });
        return commands;
    }

    /**
     * Returns whether the partitions that have answered can keep {@code oldConfig}, but not adopt {@code newConfig}.
     */
    boolean refuseChange(ClusterConfig oldConfig, ClusterConfig newConfig) {
        boolean removesAccountWhileOpen = !newConfig.removedSessions().equals(oldConfig.removedSessions())
                && statuses.replies().values().stream()
                        .anyMatch(status -> status.marketStatus() != MarketStatus.CLOSED);
        return describeRefusals(oldConfig).isEmpty()
                && (removesAccountWhileOpen || describeRefusals(newConfig).isPresent());
    }

    public Optional<JournaledSymbol> findSymbol(String symbol) {
        long encodedSymbol = Symbols.encode(symbol);
        return statuses.replies().entrySet().stream()
                .flatMap(reply -> reply.getValue().symbols().stream()
                        .filter(status -> status.symbol() == encodedSymbol)
                        .map(status -> new JournaledSymbol(reply.getKey().partition(), status)))
                .findFirst();
    }

    /** Describes how {@code config} differs from the matchers, if it does. */
    public Optional<String> describeDifferences(ClusterConfig config) {
        return joinDescriptions(config, (difference, status) -> true, Difference::description);
    }

    public void requireNoDifferences(ClusterConfig config, String outcome) {
        requireNone(outcome, describeDifferences(config));
    }

    /** Like {@link #requireNoDifferences}, but accepts those that nothing except the next day can end. */
    public void requireNoResolvableDifferences(ClusterConfig config) {
        if (!hasDayEnded() && findMovedSymbol(config).isEmpty()) {
            requireNone(
                    "nothing has changed",
                    joinDescriptions(
                            config,
                            (difference, status) -> difference.isApplicable(MarketStatus.CLOSED),
                            Difference::description));
        }
    }

    private static void requireNone(String outcome, Optional<String> description) {
        description.ifPresent(differences -> {
            throw new IllegalStateException(outcome + ", because the matchers differ from the files:" + differences
                    + "\nRun 'wex admin publish-config', or undo the edits");
        });
    }

    /** Throws an IllegalStateException that names {@code change} unless every partition is closed. */
    public void requireClosedMarket(String change) {
        Primaries.requireAll(statuses).forEach((primary, status) -> {
            if (status.marketStatus() != MarketStatus.CLOSED) {
                throw new IllegalStateException(change + " needs a closed market, but partition " + primary.partition()
                        + " is " + EnumNames.format(status.marketStatus()));
            }
        });
    }

    /** Returns an editor that runs {@code editor}, records the sessions that it removes, and checks the result. */
    public Consumer<ClusterDirectory> addChecks(Consumer<ClusterDirectory> editor) {
        return draft -> {
            ClusterConfig oldConfig = draft.loadConfig();
            editor.accept(draft);
            ClusterDirectory edited = ClusterDirectory.open(draft.path());
            ClusterConfig newConfig = edited.loadConfig();
            Map<Integer, String> removedSessions = new TreeMap<>();
            oldConfig.accounts().forEach(account -> removedSessions.put(account.session(), account.member()));
            newConfig.accounts().forEach(account -> removedSessions.remove(account.session()));
            if (!removedSessions.isEmpty()) {
                requireClosedMarket("removing an account");
                removedSessions.putAll(oldConfig.removedSessions());
                RemovedSessionsFile.write(draft.path(), removedSessions);
                newConfig = edited.loadConfig();
            }
            if (!oldConfig.listings().equals(newConfig.listings())) {
                Primaries.requireAll(statuses);
                List<RenamedSymbolsFile.Rename> renames = new ArrayList<>(newConfig.renamedSymbols());
                List<String> symbols = newConfig.listSymbols();
                if (renames.removeIf(rename -> !symbols.contains(rename.newSymbol()) && !rename.isTriggered())) {
                    RenamedSymbolsFile.write(draft.path(), renames);
                }
            }
            requireApplicable(newConfig);
        };
    }

    private Optional<String> describeRefusals(ClusterConfig config) {
        return joinDescriptions(
                config,
                (difference, status) -> !difference.isApplicable(status.marketStatus()),
                Difference::describeRefusal);
    }

    private void requireApplicable(ClusterConfig config) {
        describeRefusals(config).ifPresent(refusals -> {
            throw new IllegalArgumentException("the matchers cannot adopt these files:" + refusals);
        });
    }

    private Optional<String> joinDescriptions(
            ClusterConfig config,
            BiPredicate<Difference, PartitionStatus> filter,
            Function<Difference, String> formatter) {
        List<String> descriptions = statuses.replies().entrySet().stream()
                .flatMap(reply ->
                        ReferenceData.extract(config, reply.getKey().partition())
                                .listDifferences(reply.getValue())
                                .stream()
                                .filter(difference -> filter.test(difference, reply.getValue())))
                .map(formatter)
                .toList();
        return descriptions.isEmpty() ? Optional.empty() : Optional.of(formatLines(descriptions));
    }

    /** Puts each distinct one of {@code descriptions} on a new line, and counts those that do not fit on a screen. */
    public static String formatLines(List<String> descriptions) {
        List<String> lines = descriptions.stream().distinct().toList();
        int omittedCount = lines.size() - MAX_DESCRIBED_COUNT;
        return lines.stream()
                        .limit(MAX_DESCRIBED_COUNT)
                        .map(line -> "\n  " + line)
                        .collect(joining())
                + (omittedCount > 0 ? "\n  and " + omittedCount + " more" : "");
    }
}
