package com.wakefield.wex.simulator.site;

import static java.util.Comparator.comparing;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.StartOfDayFile;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.simulator.cluster.RunParameters;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Credentials;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** One of the two sites of an exchange. Each node has a host of its own, with its own copy of the configuration. */
final class SimulatedSite {
    static final Credentials CREDENTIALS = new Credentials("operator", "secret-of-the-cluster");

    private final Simulation simulation;
    private final String name;
    private final ClusterConfig template;
    private final LogSizes logSizes;
    private final List<SiteNode> nodes;
    private final Set<Long> activeGenerations = new HashSet<>();

    /** {@code template} has everything but the nodes. Without a {@code siteFile}, this is the only site. */
    SimulatedSite(
            Simulation simulation,
            String name,
            ClusterConfig template,
            RunParameters parameters,
            Optional<SiteFile> siteFile) {
        this.simulation = simulation;
        this.name = name;
        this.template = template;
        this.logSizes = parameters.logSizes();
        List<NodeConfig> configs = planNodes(name, parameters);
        ClusterFile clusterFile = new ClusterFile(
                        template.tradingDay(), ClusterFile.DEFAULT_DATA_ROOT, ClusterSettings.DEFAULTS, configs)
                .withDay(template.day());
        ConfigFiles files = new ConfigFiles(
                        0,
                        siteFile.map(site -> Map.of(SiteFile.NAME, site.formatText()))
                                .orElse(Map.of()))
                .withClusterFile(clusterFile);
        this.nodes =
                configs.stream().map(node -> new SiteNode(this, node, files)).toList();
    }

    static List<NodeConfig> planNodes(String siteName, RunParameters parameters) {
        return NodePlanner.planNodes(parameters.nodeCounts(), List.of("unassigned"), 1).stream()
                .map(node -> new NodeConfig(
                        node.name(),
                        node.kind(),
                        siteName + "-" + node.name(),
                        node.ports(),
                        node.partition(),
                        node.tier(),
                        1))
                .toList();
    }

    ConfigVersion parseVersion(ConfigFiles files) {
        ClusterDirectory directory = new ClusterDirectory(Path.of(name), files.parseClusterFile(Path.of(name)));
        ClusterDay day = directory.clusterFile().day();
        ClusterConfig config = new ClusterConfig(
                day,
                template.settings(),
                directory.getNodes(),
                template.listings(),
                template.accounts(),
                template.clusterSecret(),
                template.tls(),
                template.members(),
                template.removedSessions(),
                Stream.concat(
                                Stream.ofNullable(files.textsByName().get(StartOfDayFile.NAME))
                                        .map(number -> new MarketCommand(MarketCommand.Action.RENUMBER, number)),
                                template.startOfDayCommands().stream())
                        .toList(),
                template.renamedSymbols(),
                template.revision());
        return new ConfigVersion(files, directory, config, List.of(), List.of(), SiteFile.find(files));
    }

    Simulation getSimulation() {
        return simulation;
    }

    LogSizes getLogSizes() {
        return logSizes;
    }

    ClusterConfig getConfig() {
        return getVersion().config();
    }

    /** Returns the newest configuration that a replica has stored. */
    ConfigVersion getVersion() {
        return getNodes(NodeKind.REPLICA).stream()
                .map(SiteNode::getVersion)
                .max(comparing(version -> version.files().toOrdinal()))
                .orElseThrow();
    }

    /** Returns the generations in which a replica of this site has run as an active one. */
    Set<Long> getActiveGenerations() {
        return activeGenerations;
    }

    List<SiteNode> getNodes() {
        return nodes;
    }

    List<SiteNode> getNodes(NodeKind kind) {
        return nodes.stream().filter(node -> node.getConfig().kind() == kind).toList();
    }

    void startNodes() {
        nodes.forEach(SiteNode::start);
    }

    void losePower() {
        nodes.forEach(node -> node.getHost().losePower());
    }

    /** Blocks or unblocks both directions between this site's hosts and {@code otherHost}. */
    void setBlocked(String otherHost, boolean blocked) {
        for (SiteNode node : nodes) {
            simulation.getNetwork().getLink(node.getName(), otherHost).setBlocked(blocked);
            simulation.getNetwork().getLink(otherHost, node.getName()).setBlocked(blocked);
        }
    }

    void setBlocked(SimulatedSite other, boolean blocked) {
        other.nodes.forEach(node -> setBlocked(node.getName(), blocked));
    }

    @Override
    public String toString() {
        return "site " + name;
    }
}
