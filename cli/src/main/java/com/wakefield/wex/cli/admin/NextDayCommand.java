package com.wakefield.wex.cli.admin;

import static java.util.Objects.requireNonNullElse;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.MatcherStatuses;
import com.wakefield.wex.cli.admin.client.NodeChecks;
import com.wakefield.wex.cli.admin.client.Primaries;
import com.wakefield.wex.cli.admin.client.Publication;
import com.wakefield.wex.cli.admin.export.TradeExport;
import com.wakefield.wex.cli.admin.options.TradingDayConverter;
import com.wakefield.wex.cli.maintenance.TopologyCommand;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.HostsFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.market.EndedDaysFile;
import com.wakefield.wex.config.market.EndedDaysFile.EndedDay;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.market.LostHistory;
import com.wakefield.wex.config.market.RenamedSymbolsFile;
import com.wakefield.wex.config.market.StartOfDayFile;
import com.wakefield.wex.config.market.SymbolsFile;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.protocol.control.ReservedCommandIds;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code wex admin next-day}. */
@Command(
        name = "next-day",
        sortOptions = false,
        description = {
            "After the close, starts a new day: empty journals, fresh IDs, and symbols rebalanced from the measured load.",
            "The market stays closed until 'wex admin open'. D/days/DAY keeps the previous day.",
            "If the current day has had no orders, DAY may be earlier, which corrects a wrong date."
        })
final class NextDayCommand extends TopologyCommand {
    private static final String UNDELIVERED_FILE_NAME = "undelivered.txt";

    @Parameters(paramLabel = "DAY", converter = TradingDayConverter.class, description = "YYYY-MM-DD or YYYYMMDD.")
    private int tradingDay;

    @Option(
            names = "--confirm",
            description = "Accepts a jump of more than " + NextDateRules.MAX_UNCONFIRMED_JUMP_DAYS + " days.")
    private boolean confirmed;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "The new number of partitions (default: unchanged).")
    private @Nullable Integer partitionCount;

    @Option(
            names = "--fix-shards",
            paramLabel = "N",
            description = "The new number of FIX shards (default: unchanged).")
    private @Nullable Integer fixShardCount;

    @Option(
            names = "--hosts",
            paramLabel = "FILE",
            description = "The hosts for added nodes, one a line (default: the hosts that have replicas).")
    private @Nullable Path hostsFile;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first port for added nodes (default: the one after the cluster's highest).")
    private @Nullable Integer basePort;

    @Option(
            names = "--delivery-timeout",
            paramLabel = "SECONDS",
            defaultValue = "300",
            description =
                    "How long to wait for readers that lack output of the ending day (default: ${DEFAULT-VALUE}).")
    private int deliveryTimeoutSeconds;

    @Option(
            names = "--discard-itch-sessions",
            description =
                    "Removes partitions whose publishers are all down. Their ITCH sessions get no End of Session.")
    private boolean discardsItchSessions;

    @Mixin
    private PinOptions pins = new PinOptions();

    @Override
    protected boolean acceptsLaterDay() {
        return true;
    }

    @Override
    protected void runCommand(AdminClient client) throws IOException, InterruptedException {

        ClusterConfig config = client.getConfig();
        Map<NodeConfig, NodeState> states = client.callNodes(config.nodes(), MaintenanceOperations.STATE, new Empty())
                .replies();
        List<NodeConfig> readyNodes = states.entrySet().stream()
                .filter(state -> state.getValue().ready())
                .map(Map.Entry::getKey)
                .toList();
        if (tradingDay != config.tradingDay()) {
            publishDay(client, List.copyOf(states.keySet()));
        } else {
            client.finishInterruptedChange();
        }
        config = client.getConfig();
        if (!Set.copyOf(planNodes(config)).equals(Set.copyOf(config.nodes()))) {
            throw new IllegalArgumentException(
                    "trading day " + config.tradingDay() + " has already started, with " + config.getPartitionCount()
                            + " partitions and " + config.getFixShardCount() + " FIX shards; DAY must be later");
        }
        if (!pins.applyPins(config, config.getPartitionCount()).equals(config.listings())) {
            throw new IllegalArgumentException(
                    "trading day " + config.tradingDay() + " has already started, with other pins; DAY must be later");
        }
        waitForNodes(client, readyNodes, findAddedNodes(client));
        journalCommands(client, List.of());
    }

    /** Returns the latest day that had orders. */
    private int requireValidDate(AdminClient client, Map<NodeConfig, PartitionStatus> statuses) {
        int lastTradedDay = TradedDays.findLastTradedDay(client, statuses);
        new NextDateRules(client.getConfig().tradingDay(), lastTradedDay).requireValid(tradingDay, confirmed);

        return lastTradedDay;
    }

    private void publishDay(AdminClient client, List<NodeConfig> runningNodes) throws IOException {
        // Fails on bad options without waiting for a primary.
        NodeChecks.requireRunningHosts(client.getConfig().nodes(), runningNodes, planNodes(client.getConfig()));
        pins.applyPins(client.getConfig(), getPartitionCount(client.getConfig()));
        if (deliveryTimeoutSeconds < 0) {
            throw new IllegalArgumentException("--delivery-timeout " + deliveryTimeoutSeconds + " is negative");
        }
        client.requireNoLocalEdits();
        NodeChecks.requireUsableDay(client, runningNodes);
        MatcherStatuses.readAll(client).requireNoResolvableDifferences(client.getConfig());
        Primaries primaries = new Primaries(client);
        Map<NodeConfig, PartitionStatus> initialStatuses = primaries.waitForClosedStatuses();
        requireValidPlan(client, initialStatuses);
        TradeExport.exportTrades(client, this::printProgress);
        Primaries.requireAll(primaries.callPrimaries(
                MarketOperations.EXECUTE,
                new MarketOperations.Command(
                        ReservedCommandIds.END_OF_DAY, client.getConfig().tradingDay(), "end of day", 0, List.of())));
        // Until now, another operator could have opened the market again.
        TradeExport.exportTrades(client, this::printProgress);
        List<String> undelivered =
                waitForReaders(client, initialStatuses.values().stream().allMatch(PartitionStatus::ended));
        Path dayDirectory =
                client.getDirectory().getPastDayDirectory(client.getConfig().tradingDay());
        int lastTradedDay = requireValidDate(client, primaries.waitForClosedStatuses());
        keepEarlierAuditTrail(dayDirectory, client.getConfig().getFirstRecoveryNumber());
        recordUndelivered(dayDirectory.resolve(UNDELIVERED_FILE_NAME), undelivered);

        Publication publication = client.publishNextDay(tradingDay, draft -> {
            // The ended journals still record changes. One that follows these reads makes this editor run again.
            StringWriter auditTrail = new StringWriter();
            AuditCommand.printAuditTrail(client, new PrintWriter(auditTrail));
            // This also confirms that the audit trail is not that of a day which another command has begun meanwhile.
            Map<NodeConfig, PartitionStatus> statuses = primaries.waitForClosedStatuses();
            TextFiles.write(dayDirectory.resolve(AuditCommand.FILE_NAME), auditTrail.toString());

            writeNextDayFiles(client, draft, statuses, lastTradedDay);
        });
        warnOfMissedNodes(publication);
        publication.requireComplete();
    }

    /** Builds and validates the new day's files while the current day can still be opened again. */
    private void requireValidPlan(AdminClient client, Map<NodeConfig, PartitionStatus> statuses) {
        int lastTradedDay = requireValidDate(client, statuses);
        ConfigFiles files = client.getVersion().files();
        try {
            client.getStore()
                    .editFiles(
                            files,
                            files.revision(),
                            draft -> writeNextDayFiles(client, draft, statuses, lastTradedDay));
        } catch (InputException e) {
            throw new IllegalArgumentException(
                    "nothing has changed, because the next day's files would be invalid: " + e.getMessage(), e);
        }
    }

    private void writeNextDayFiles(
            AdminClient client, ClusterDirectory draft, Map<NodeConfig, PartitionStatus> statuses, int lastTradedDay) {
        ClusterConfig config = draft.loadConfig();
        NextDayPlan plan = new NextDayPlan(config, statuses.values());
        SymbolsFile.write(
                draft.path().resolve(SymbolsFile.NAME), plan.rebalanceListings(getPartitionCount(config), pins));
        StartOfDayFile.write(
                draft.path().resolve(StartOfDayFile.NAME),
                plan.listStartOfDayCommands(
                        findFirstRecoveryNumber(client, draft.path()), lastTradedDay == config.tradingDay()));
        if (!config.renamedSymbols().isEmpty()) {
            RenamedSymbolsFile.write(draft.path(), List.of());
        }
        List<EndedDay> endedDays = new ArrayList<>(client.getVersion().endedDays());
        endedDays.removeIf(day -> day.tradingDay() <= lastTradedDay);
        endedDays.add(new EndedDay(
                config.tradingDay(),
                plan.findHighestRecoveryNumber(),
                config.getPartitionCount(),
                config.getFixShardCount()));
        EndedDaysFile.write(draft.path(), endedDays);
        draft.clusterFile()
                .withDay(config.day().createNextDay(tradingDay))
                .withLastTradedDay(lastTradedDay)
                .withNodes(planNodes(config))
                .write(draft.path().resolve(ClusterFile.NAME));
    }

    /** Returns a line for each reader that may lack output. A lagging one fails the command unless {@code isRepeat}. */
    private List<String> waitForReaders(AdminClient client, boolean isRepeat) {
        BacklogPoller poller = new BacklogPoller(client, getPartitionCount(client.getConfig()));
        DeliveryWait.Result result = new DeliveryWait(Duration.ofSeconds(deliveryTimeoutSeconds), client.getTimeout())
                .waitForReaders(poller::pollDeliveries, this::printProgress);
        if (result.timedOut() && !isRepeat) {
            throw new IllegalStateException(
                    "the next day has not begun, because readers lack output after --delivery-timeout "
                            + deliveryTimeoutSeconds
                            + "; repeat the command, which waits again and then discards that output:"
                            + MatcherStatuses.formatLines(result.problems()));
        }
        if (!poller.listUnservedPartitions().isEmpty() && !discardsItchSessions) {
            throw new IllegalStateException("the next day has not begun, because it removes partitions "
                    + poller.listUnservedPartitions()
                    + ", and none of their publishers answers. Start one and let its ITCH readers finish, omit"
                    + " --partitions, or give up the rest of those sessions with --discard-itch-sessions");
        }
        List<String> unconfirmedReaders = poller.listUnconfirmedReaders();
        if (!unconfirmedReaders.isEmpty()) {
            printProgress("these readers are not connected, and no node knows whether they have all reports: "
                    + String.join(", ", unconfirmedReaders));
        }
        return result.problems();
    }

    /**
     * A date that has begun again, with {@code firstRecoveryNumber} above 0, shares its directory with an earlier day.
     */
    private static void keepEarlierAuditTrail(Path dayDirectory, int firstRecoveryNumber) {
        Path file = dayDirectory.resolve(AuditCommand.FILE_NAME);
        Path keptFile = dayDirectory.resolve(AuditCommand.FILE_NAME + "." + firstRecoveryNumber);
        if (firstRecoveryNumber > 0 && Files.exists(file) && Files.notExists(keptFile)) {
            TextFiles.write(keptFile, TextFiles.read(file));
        }
    }

    private void recordUndelivered(Path file, List<String> undelivered) throws IOException {
        if (undelivered.isEmpty()) {
            Files.deleteIfExists(file);
        } else {
            TextFiles.write(file, String.join("\n", undelivered) + "\n");
            printProgress("warning: the next day discards output that these readers may lack; see " + file + ":"
                    + MatcherStatuses.formatLines(undelivered));
        }
    }

    /**
     * A member's stream position names only the date. So a date that may have begun before uses new numbers, as after a
     * recovery, and a member that resumes from an old position skips nothing.
     */
    private int findFirstRecoveryNumber(AdminClient client, Path draftPath) {
        // The first two releases recorded an ended day only as its directory.
        boolean isKept = ClusterDirectory.exists(client.getDirectory().getPastDayDirectory(tradingDay));
        LocalDate today = LocalDate.now(client.getConfig().settings().timeZone());
        return Stream.concat(
                        client.getVersion().endedDays().stream()
                                .filter(day -> day.tradingDay() == tradingDay)
                                .map(EndedDay::recoveryNumber),
                        LostHistories.read(draftPath.resolve(LostHistories.FILE_NAME)).rows().stream()
                                .filter(lost -> lost.mayInclude(tradingDay, today))
                                .map(LostHistory::recoveryNumber))
                .mapToInt(usedNumber -> usedNumber + 1)
                .reduce(isKept ? 1 : 0, Math::max);
    }

    /** Running nodes move to the new day by themselves. A node that is down joins whenever it is started. */
    private void waitForNodes(AdminClient client, List<NodeConfig> readyNodes, List<NodeConfig> addedNodes)
            throws InterruptedException {
        if (!addedNodes.isEmpty()) {
            startNodes(client, addedNodes.stream().map(NodeConfig::name).toList());
        }
        waitUntilReady(
                client,
                client.getConfig().nodes().stream()
                        .filter(node -> readyNodes.contains(node) || addedNodes.contains(node))
                        .toList());
    }

    /** Returns the nodes of the partitions and shards that the current day has added, unless they are ready. */
    private static List<NodeConfig> findAddedNodes(AdminClient client) {
        ClusterConfig config = client.getConfig();
        List<EndedDay> endedDays = client.getVersion().endedDays();
        if (endedDays.isEmpty()) {
            return List.of();
        }
        EndedDay previousDay = endedDays.get(endedDays.size() - 1);
        List<NodeConfig> nodes = new ArrayList<>(config.nodes());
        nodes.removeIf(node -> node.kind() == NodeKind.FIX_GATEWAY
                ? config.getFixShard(node) < previousDay.fixShardCount()
                : node.partition() < previousDay.partitionCount());
        nodes.removeAll(findReadyNodes(client, nodes));
        return nodes;
    }

    private List<NodeConfig> planNodes(ClusterConfig config) {
        List<String> hosts = hostsFile == null
                ? config.getNodes(NodeKind.REPLICA).stream()
                        .map(NodeConfig::host)
                        .distinct()
                        .toList()
                : HostsFile.read(hostsFile);
        int firstPort = requireNonNullElse(basePort, NodePlanner.findHighestPort(config.nodes()) + 1);
        return NodePlanner.resizeCluster(
                config.nodes(),
                getPartitionCount(config),
                requireNonNullElse(fixShardCount, config.getFixShardCount()),
                hosts,
                firstPort);
    }

    private int getPartitionCount(ClusterConfig config) {
        return requireNonNullElse(partitionCount, config.getPartitionCount());
    }
}
