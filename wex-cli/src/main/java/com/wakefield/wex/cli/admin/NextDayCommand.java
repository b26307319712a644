package com.wakefield.wex.cli.admin;

import static java.time.format.DateTimeFormatter.BASIC_ISO_DATE;
import static java.util.Objects.requireNonNullElse;

import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.cli.maintenance.TopologyCommand;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterFile;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.HostsFile;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.NodePlanner;
import com.wakefield.wex.config.StartOfDayFile;
import com.wakefield.wex.config.SymbolsFile;
import com.wakefield.wex.config.TextFiles;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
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
            "The market stays closed until 'wex admin open'. D/days/DAY keeps the previous day."
        })
final class NextDayCommand extends TopologyCommand {
    @Parameters(paramLabel = "DAY", description = "YYYY-MM-DD or YYYYMMDD.")
    private String dayText;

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
    protected void runCommand(AdminClient client) throws IOException, InterruptedException {
        int tradingDay = parseDay();
        ClusterConfig config = client.getConfig();
        if (tradingDay > config.tradingDay()) {
            publishDay(client, tradingDay);
        } else if (tradingDay < config.tradingDay()
                || !Set.copyOf(planNodes(config)).equals(Set.copyOf(config.nodes()))) {
            throw new IllegalArgumentException(
                    "trading day " + config.tradingDay() + " has already started, with " + config.getPartitionCount()
                            + " partitions and " + config.getFixShardCount() + " FIX shards; DAY must be later");
        }
        waitForNodes(client);
        journalCommands(client, List.of());
    }

    private void publishDay(AdminClient client, int tradingDay) throws IOException {
        // Fails on bad options before the export, which can take minutes.
        planNodes(client.getConfig());
        Map<NodeConfig, PartitionStatus> statuses = new Primaries(client).waitForSettledStatuses();
        Path tradesFile = new TradeExport(client, statuses).writeFile(this::printProgress);
        StringWriter auditTrail = new StringWriter();
        AuditCommand.printAuditTrail(client, new PrintWriter(auditTrail));
        TextFiles.write(tradesFile.resolveSibling("audit.txt"), auditTrail.toString());

        Publication publication = client.publishConfig(draft -> {
            ClusterConfig config = draft.loadConfig();
            NextDayPlan plan = new NextDayPlan(config, statuses.values());
            SymbolsFile.write(
                    draft.path().resolve(SymbolsFile.NAME), plan.rebalanceListings(getPartitionCount(config)));
            StartOfDayFile.write(draft.path().resolve(StartOfDayFile.NAME), plan.listStartOfDayCommands());
            draft.clusterFile()
                    .withDay(config.day().createNextDay(tradingDay))
                    .withNodes(planNodes(config))
                    .write(draft.path().resolve(ClusterFile.NAME));
        });
        warnOfMissedNodes(publication);
        publication.requireComplete();
    }

    /** Running nodes move to the new day by themselves. The others were down, or belong to added partitions. */
    private void waitForNodes(AdminClient client) throws InterruptedException {
        NodeReplies<ConfigFiles> probes = client.callNodes(
                client.getConfig().nodes(), ConfigOperations.READ, new ConfigOperations.Revision(Long.MAX_VALUE));
        if (!probes.failures().isEmpty()) {
            startNodes(
                    client,
                    probes.failures().keySet().stream().map(NodeConfig::name).toList());
        }
        waitUntilReady(client, List.copyOf(probes.replies().keySet()));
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

    private int parseDay() {
        try {
            return Integer.parseInt(
                    LocalDate.parse(dayText.replace("-", ""), BASIC_ISO_DATE).format(BASIC_ISO_DATE));
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException("DAY '" + dayText + "' must be a date as YYYY-MM-DD or YYYYMMDD", e);
        }
    }
}
