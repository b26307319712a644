package com.wakefield.wex.cli.site;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.admin.site.SiteConfigs;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.HostsFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.launcher.LoopbackPorts;
import com.wakefield.wex.transport.Endpoint;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new standby site. */
public final class StandbyOptions {
    @Option(
            names = "--standby-dir",
            paramLabel = "S",
            description = "The cluster directory of a second site, which follows D.")
    private @Nullable Path path;

    @Option(
            names = "--standby-hosts",
            paramLabel = "FILE",
            description = "The second site's machines, one a line (default: this machine, if D is on it).")
    private @Nullable Path hostsFile;

    @Option(
            names = "--standby-base-port",
            paramLabel = "P",
            description =
                    "The first of the second site's ports (default: as in D; on D's hosts, beyond room for D to double).")
    private @Nullable Integer basePort;

    public Optional<Path> findPath() {
        if (path == null && (hostsFile != null || basePort != null)) {
            throw new IllegalArgumentException("--standby-hosts and --standby-base-port need --standby-dir");
        }
        return Optional.ofNullable(path);
    }

    /** Throws unless these options suit a cluster on {@code activeHosts}. Call this before it is written. */
    public void validateForNewCluster(List<String> activeHosts) {
        findPath().ifPresent(unused -> selectHosts(activeHosts));
    }

    /** Gives a cluster that has never run the standby of these options, if any, and returns its directory. */
    public Optional<ClusterDirectory> addToNewCluster(ClusterDirectory active) {
        return findPath().map(unused -> {
            planSite(active).write(active.path());
            return writeDirectory(new ConfigStore(active.path()).loadVersion());
        });
    }

    /** Returns the site file that gives {@code active} this standby. It throws if the options cannot describe one. */
    SiteFile planSite(ClusterDirectory active) {
        List<NodeConfig> activeNodes = active.getNodes();
        List<String> hosts =
                selectHosts(activeNodes.stream().map(NodeConfig::host).toList());
        int firstPort = NodePlanner.findLowestPort(activeNodes);
        if (activeNodes.stream().anyMatch(node -> hosts.contains(node.host()))) {
            firstPort += 2 * (NodePlanner.findHighestPort(activeNodes) + 1 - firstPort);
        }
        List<NodeConfig> nodes = MoldChannels.copyChannels(
                activeNodes,
                NodePlanner.planNodes(NodeCounts.of(activeNodes), hosts, basePort == null ? firstPort : basePort));
        if (!Collections.disjoint(listEndpoints(nodes), listEndpoints(activeNodes))) {
            throw new IllegalArgumentException("the standby site would share addresses with " + active.path()
                    + "; choose another --standby-base-port");
        }
        return SiteFile.find(ConfigFiles.read(active.path()))
                .map(site -> site.withOtherNodes(nodes))
                .orElseGet(() ->
                        new SiteFile(new SecureRandom().nextInt(Integer.MAX_VALUE), 1, SiteFile.Role.ACTIVE, nodes));
    }

    /** Writes the directory of the standby that the site file of {@code active} describes. */
    ClusterDirectory writeDirectory(ConfigVersion active) {
        Path standbyPath = requireNonNull(path);
        ClusterFile clusterFile = active.directory()
                .clusterFile()
                .withNodes(active.site().orElseThrow().otherNodes())
                .withArchiveRoot(Optional.empty());
        ConfigFiles files = SiteConfigs.deriveStandbyFiles(
                active.files(), new ClusterDirectory(standbyPath, clusterFile), active.getRevision());
        files.writeWithSecret(active.directory().path(), standbyPath);
        return ClusterDirectory.open(standbyPath);
    }

    private List<String> selectHosts(List<String> activeHosts) {
        Path standbyPath = findPath().orElseThrow(() -> new IllegalArgumentException("missing option --standby-dir"));
        if (ClusterDirectory.exists(standbyPath)) {
            throw new InputException(
                    standbyPath, "a new standby site would overwrite this cluster; choose another --standby-dir");
        }
        if (hostsFile == null && !activeHosts.stream().allMatch(LoopbackPorts.HOST::equals)) {
            throw new IllegalArgumentException("--standby-dir needs --standby-hosts, because D is not on one machine");
        }
        return hostsFile == null ? List.of(LoopbackPorts.HOST) : HostsFile.read(hostsFile);
    }

    private static List<Endpoint> listEndpoints(List<NodeConfig> nodes) {
        return nodes.stream()
                .flatMap(node -> node.ports().keySet().stream().map(node::getEndpoint))
                .toList();
    }
}
