package com.wakefield.wex.launcher;

import static java.time.format.DateTimeFormatter.BASIC_ISO_DATE;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.config.cluster.SubscriberDemand;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.config.market.SymbolsFile;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new cluster. */
public final class ClusterOptions {
    private static final int DEFAULT_SESSION_COUNT = 600;

    private static final ZoneId EXCHANGE_ZONE = ZoneId.of("America/New_York");

    @Option(names = "--partitions", paramLabel = "N", description = "Partitions, each with three replicas.")
    private @Nullable Integer partitions;

    @Option(names = "--gateways", paramLabel = "N", description = "Order gateways.")
    private @Nullable Integer gateways;

    @Option(
            names = "--spare-gateways",
            paramLabel = "N",
            description = "Idle gateways that take over the sessions of a slow one"
                    + " (default: 0, or in a plan one per four gateways if hosts are left).")
    private @Nullable Integer spareGateways;

    @Option(
            names = "--fix-shards",
            paramLabel = "N",
            description = "Sets of three FIX gateways (default: 1, or in a plan enough for --fix-sessions).")
    private @Nullable Integer fixShards;

    @Option(names = "--publishers", paramLabel = "N", description = "Publishers per partition, standbys included.")
    private @Nullable Integer publishers;

    @Option(
            names = "--relays",
            paramLabel = "N",
            split = ",",
            description = "Relays in each tier, from the publishers outwards: 2,8 is two tiers, and 0 is none.")
    private @Nullable List<Integer> relays;

    @Option(
            names = "--sessions",
            paramLabel = "N",
            description = "Native trading sessions (default: " + DEFAULT_SESSION_COUNT + ").")
    private @Nullable Integer sessions;

    @Option(
            names = "--fix-sessions",
            paramLabel = "N",
            description = "FIX trading sessions (default: " + Accounts.ACCOUNTS_PER_OTHER_PROTOCOL + ").")
    private @Nullable Integer fixSessions;

    @Option(
            names = "--symbols",
            paramLabel = "FILE",
            description = "A CSV file with symbol,reference_price and optionally weight (default: "
                    + Listings.DEFAULT_COUNT + " generated symbols).")
    private @Nullable Path symbolsFile;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first of the nodes' consecutive ports (default: on this machine a free range from "
                    + LoopbackPorts.FIRST_PORT + " to " + LoopbackPorts.LAST_PORT + ", otherwise "
                    + LoopbackPorts.FIRST_PORT + ").")
    private @Nullable Integer basePort;

    @Option(
            names = "--data-root",
            paramLabel = "DIR",
            description = "The parent of the nodes' data directories (default: data in the cluster directory).")
    private @Nullable Path dataRoot;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "A setting of the cluster file, such as feed_interval_ms=50.")
    private Map<String, String> settings = new LinkedHashMap<>();

    /** Writes the files of a cluster that runs on this machine. {@code --set} overrides {@code defaultSettings}. */
    public ClusterDirectory createLocalCluster(Path path, ClusterSettings defaultSettings) {
        NodeCounts counts = getCounts(NodeCounts.forCores(Runtime.getRuntime().availableProcessors()));
        List<String> hosts = List.of(LoopbackPorts.HOST);
        int portCount = listPorts(NodePlanner.planNodes(counts, hosts, requireNonNullElse(basePort, 1)))
                .size();
        int firstPort = basePort == null ? LoopbackPorts.findFreeRange(portCount) : basePort;
        LoopbackPorts.requireFreeRange(firstPort, portCount);
        return createCluster(path, NodePlanner.planNodes(counts, hosts, firstPort), defaultSettings);
    }

    /** Writes the files of a cluster that runs on {@code hosts}, with relays for {@code subscribers} if given. */
    public ClusterDirectory createDistributedCluster(
            Path path, List<String> hosts, @Nullable SubscriberDemand subscribers, int dailyFixRequestCount) {
        if (subscribers != null) {
            if (relays != null) {
                throw new IllegalArgumentException("give only one of --relays and --subscribers");
            }
            relays = subscribers.computeRelaysPerTier();
            settings.putIfAbsent("feed_interval_ms", Integer.toString(subscribers.computeFeedIntervalMs()));
        }
        NodeCounts counts = getCounts(NodeCounts.forHosts(hosts.size())
                .expandForSessions(
                        requireNonNullElse(sessions, DEFAULT_SESSION_COUNT),
                        requireNonNullElse(fixSessions, Accounts.ACCOUNTS_PER_OTHER_PROTOCOL),
                        dailyFixRequestCount));
        counts = counts.withSpareGateways(requireNonNullElse(spareGateways, counts.computeSpareGateways(hosts.size())));
        int firstPort = requireNonNullElse(basePort, LoopbackPorts.FIRST_PORT);
        return createCluster(path, NodePlanner.planNodes(counts, hosts, firstPort), ClusterSettings.DEFAULTS);
    }

    /** Refuses an option that differs from the existing cluster, instead of ignoring it. */
    public void requireConsistentWith(ClusterDirectory directory) {
        ClusterConfig config = directory.loadConfig();
        NodeCounts counts = NodeCounts.of(config.nodes());
        requireEqual("--partitions", partitions, counts.partitions());
        requireEqual("--gateways", gateways, counts.gateways());
        requireEqual("--spare-gateways", spareGateways, counts.spareGateways());
        requireEqual("--fix-shards", fixShards, counts.fixShards());
        requireEqual("--publishers", publishers, counts.publishersPerPartition());
        requireEqual("--relays", getRelaysPerTier(), counts.relaysPerTier());
        requireEqual(
                "--sessions",
                sessions,
                config.getAccounts(AccessProtocol.NATIVE).size());
        requireEqual(
                "--fix-sessions",
                fixSessions,
                config.getAccounts(AccessProtocol.FIX).size());
        requireEqual("--base-port", basePort, NodePlanner.findLowestPort(config.nodes()));
        requireEqual("--data-root", getDataRoot(), directory.getDataRoot());
        requireEqual("--set", applySettings(config.settings()), config.settings());
        if (symbolsFile != null) {
            requireSameListings(symbolsFile, config.listings());
        }
    }

    private ClusterDirectory createCluster(Path path, List<NodeConfig> nodes, ClusterSettings defaultSettings) {
        ClusterFile clusterFile = new ClusterFile(
                Integer.parseInt(LocalDate.now(EXCHANGE_ZONE).format(BASIC_ISO_DATE)),
                requireNonNullElse(getDataRoot(), ClusterFile.DEFAULT_DATA_ROOT),
                applySettings(defaultSettings),
                nodes);
        List<Listing> listings =
                symbolsFile == null ? Listings.generate(Listings.DEFAULT_COUNT) : SymbolsFile.read(symbolsFile);
        return ClusterDirectory.create(
                path,
                clusterFile,
                listings,
                requireNonNullElse(sessions, DEFAULT_SESSION_COUNT),
                requireNonNullElse(fixSessions, Accounts.ACCOUNTS_PER_OTHER_PROTOCOL));
    }

    private NodeCounts getCounts(NodeCounts defaults) {
        return new NodeCounts(
                requireNonNullElse(partitions, defaults.partitions()),
                requireNonNullElse(gateways, defaults.gateways()),
                requireNonNullElse(publishers, defaults.publishersPerPartition()),
                requireNonNullElse(getRelaysPerTier(), defaults.relaysPerTier()),
                requireNonNullElse(fixShards, defaults.fixShards()),
                requireNonNullElse(spareGateways, defaults.spareGateways()));
    }

    private @Nullable List<Integer> getRelaysPerTier() {
        return List.of(0).equals(relays) ? List.of() : relays;
    }

    private @Nullable Path getDataRoot() {
        return dataRoot == null ? null : dataRoot.toAbsolutePath();
    }

    private ClusterSettings applySettings(ClusterSettings base) {
        ClusterSettings result = base;
        for (Map.Entry<String, String> setting : settings.entrySet()) {
            result = SettingsTable.replaceValue(result, setting.getKey(), setting.getValue());
        }
        return result;
    }

    private static List<Integer> listPorts(List<NodeConfig> nodes) {
        return nodes.stream().flatMap(node -> node.ports().values().stream()).toList();
    }

    /** A file without a collar for a symbol does not contradict one that {@code set-collar} has set. */
    private static void requireSameListings(Path file, List<Listing> existing) {
        List<Listing> requested = SymbolsFile.read(file);
        if (!getPrices(requested).equals(getPrices(existing))) {
            throw createConflictError("--symbols", file, "other symbols or reference prices");
        }
        Map<String, Integer> collars = existing.stream().collect(toMap(Listing::symbol, Listing::collarBasisPoints));
        Map<String, Integer> tiers = existing.stream().collect(toMap(Listing::symbol, Listing::luldTier));
        for (Listing listing : requested) {
            if (listing.luldTier() != 0 && listing.luldTier() != tiers.getOrDefault(listing.symbol(), 0)) {
                throw createConflictError("--symbols", file, "another luld_tier for " + listing.symbol());
            }
            if (listing.collarBasisPoints() != 0
                    && listing.collarBasisPoints() != collars.getOrDefault(listing.symbol(), 0)) {
                throw createConflictError("--symbols", file, "another collar for " + listing.symbol());
            }
        }
    }

    private static Map<String, Integer> getPrices(List<Listing> listings) {
        return listings.stream().collect(toMap(Listing::symbol, Listing::referencePrice));
    }

    private static void requireEqual(String option, @Nullable Object requested, Object existing) {
        if (requested != null && !requested.equals(existing)) {
            throw createConflictError(option, requested, existing);
        }
    }

    private static IllegalArgumentException createConflictError(String option, Object requested, Object existing) {
        return new IllegalArgumentException(option + " " + requested + " contradicts the existing cluster, which has "
                + existing + "; omit the option or use a new directory");
    }
}
