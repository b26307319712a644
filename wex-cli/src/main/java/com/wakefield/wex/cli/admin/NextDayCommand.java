package com.wakefield.wex.cli.admin;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.cli.maintenance.TopologyCommand;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterFile;
import com.wakefield.wex.config.HostsFile;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.NodePlanner;
import com.wakefield.wex.config.StartOfDayFile;
import com.wakefield.wex.config.SymbolsFile;
import com.wakefield.wex.config.TextFiles;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.protocol.ReservedCommandIds;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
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

    @Override
    protected boolean acceptsLaterDay() {
        return true;
    }

    @Override
    protected void runCommand(AdminClient client) throws IOException, InterruptedException {

        ClusterConfig config = client.getConfig();
        List<NodeConfig> readyNodes = findReadyNodes(client, config.nodes());
        if (tradingDay != config.tradingDay()) {
            publishDay(client);
        } else if (!Set.copyOf(planNodes(config)).equals(Set.copyOf(config.nodes()))) {
            throw new IllegalArgumentException(
                    "trading day " + config.tradingDay() + " has already started, with " + config.getPartitionCount()
                            + " partitions and " + config.getFixShardCount() + " FIX shards; DAY must be later");
        }
        List<NodeConfig> addedNodes = tradingDay == config.tradingDay()
                ? findNodesOfStoppedSets(client)
                : client.getConfig().nodes().stream()
                        .filter(node -> !config.nodes().contains(node))
                        .toList();
        waitForNodes(client, readyNodes, addedNodes);
        journalCommands(client, List.of());
    }

    /** Checks the date and exports the trades. Returns the latest day that had orders. */
    private int exportDay(AdminClient client, Map<NodeConfig, PartitionStatus> statuses) throws IOException {
        TradeExport export = new TradeExport(client, statuses);
        int lastTradedDay = TradedDays.findLastTradedDay(client, statuses);
        new NextDateRules(client.getConfig().tradingDay(), lastTradedDay).requireValid(tradingDay, confirmed);
        export.writeFile(this::printProgress);
        return lastTradedDay;
    }

    private void publishDay(AdminClient client) throws IOException {
        // Fails on bad options before the export, which can take minutes.
        planNodes(client.getConfig());
        client.requireNoLocalEdits();
        MatcherStatuses.readAll(client).requireNoDifferences(client.getConfig());
        Primaries primaries = new Primaries(client);
        exportDay(client, primaries.waitForSettledStatuses());
        Primaries.requireAll(primaries.callPrimaries(
                MarketOperations.EXECUTE,
                new MarketOperations.Command(
                        ReservedCommandIds.END_OF_DAY, client.getConfig().tradingDay(), "end of day", 0, List.of())));
        // Until now, another operator could have opened the market again.
        Map<NodeConfig, PartitionStatus> statuses = primaries.waitForSettledStatuses();
        int lastTradedDay = exportDay(client, statuses);
        Path dayDirectory =
                client.getDirectory().getPastDayDirectory(client.getConfig().tradingDay());
        StringWriter auditTrail = new StringWriter();
        AuditCommand.printAuditTrail(client, new PrintWriter(auditTrail));
        TextFiles.write(dayDirectory.resolve(AuditCommand.FILE_NAME), auditTrail.toString());

        Publication publication = client.publishConfig(draft -> {
            ClusterConfig config = draft.loadConfig();
            NextDayPlan plan = new NextDayPlan(config, statuses.values());
            SymbolsFile.write(
                    draft.path().resolve(SymbolsFile.NAME), plan.rebalanceListings(getPartitionCount(config)));
            StartOfDayFile.write(draft.path().resolve(StartOfDayFile.NAME), plan.listStartOfDayCommands());
            draft.clusterFile()
                    .withDay(config.day().createNextDay(tradingDay))
                    .withLastTradedDay(lastTradedDay)
                    .withNodes(planNodes(config))
                    .write(draft.path().resolve(ClusterFile.NAME));
        });
        warnOfMissedNodes(publication);
        publication.requireComplete();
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

    /** Returns the nodes of the replica sets that an interrupted command may have added without starting them. */
    private static List<NodeConfig> findNodesOfStoppedSets(AdminClient client) {
        ClusterConfig config = client.getConfig();
        Set<String> runningSetNames = client
                .callNodes(config.nodes(), ConfigOperations.READ, new ConfigOperations.Revision(Long.MAX_VALUE))
                .replies()
                .keySet()
                .stream()
                .map(config::getReplicaSetName)
                .collect(toSet());
        return config.nodes().stream()
                .filter(node -> !config.getReplicaSetName(node).isEmpty()
                        && !runningSetNames.contains(config.getReplicaSetName(node)))
                .toList();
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
