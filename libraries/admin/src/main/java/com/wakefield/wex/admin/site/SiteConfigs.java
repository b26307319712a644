package com.wakefield.wex.admin.site;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import java.util.List;
import java.util.Optional;

/** Derives one site's configuration from the other's, or from its own. Every node derives the same files. */
public final class SiteConfigs {
    private SiteConfigs() {}

    /**
     * Returns the files of a standby of {@code activeFiles}, with the addresses and the archive of {@code standby}.
     * Partitions and FIX shards that it lacks get the next ports on its replicas' hosts.
     */
    public static ConfigFiles deriveStandbyFiles(ConfigFiles activeFiles, ClusterDirectory standby, long revision) {
        ClusterFile active = activeFiles.parseClusterFile(standby.path());
        NodeCounts counts = NodeCounts.of(active.nodes());
        List<NodeConfig> nodes = standby.getNodes();
        if (!counts.hasSameReplicaSets(NodeCounts.of(nodes))) {
            List<String> hosts = nodes.stream()
                    .filter(node -> node.kind() == NodeKind.REPLICA)
                    .map(NodeConfig::host)
                    .distinct()
                    .toList();
            nodes = NodePlanner.resizeCluster(
                    nodes, counts.partitions(), counts.fixShards(), hosts, NodePlanner.findHighestPort(nodes) + 1);
        }
        SiteFile site = SiteFile.find(activeFiles)
                .orElseThrow()
                .withRole(SiteFile.Role.STANDBY)
                .withOtherNodes(active.nodes());
        return site.replaceIn(activeFiles, revision)
                .withClusterFile(active.withNodes(nodes)
                        .withArchiveRoot(standby.clusterFile().archiveRoot()));
    }

    /** Returns what {@code own} must become now that the other site has {@code otherFiles}, if it must change. */
    public static Optional<ConfigFiles> deriveNextFiles(ConfigVersion own, ConfigFiles otherFiles) {
        SiteFile site = own.site().orElse(null);
        SiteFile other = SiteFile.find(otherFiles).orElse(null);
        // A restored cluster has the secret of the lost one, whose hosts may return at the other site's addresses.
        if (site == null
                || other == null
                || other.exchangeId() != site.exchangeId()
                || other.role() == SiteFile.Role.STANDBY) {
            return Optional.empty();
        }
        ConfigOrdinal ordinal = own.files().toOrdinal();
        if (other.generation() > site.generation()) {
            // A replaced site may have changed its files since, or even have begun a day that its successor has not.
            ConfigFiles files = deriveStandbyFiles(
                    otherFiles, own.directory(), Math.max(otherFiles.revision(), own.getRevision() + 1));
            return files.toOrdinal().follows(ordinal) ? Optional.of(files) : deriveFencedFiles(own);
        }
        return site.role() == SiteFile.Role.STANDBY
                        && other.generation() == site.generation()
                        && otherFiles.toOrdinal().follows(ordinal)
                ? Optional.of(deriveStandbyFiles(otherFiles, own.directory(), otherFiles.revision()))
                : Optional.empty();
    }

    /** Returns nothing if {@code own} is fenced already. */
    public static Optional<ConfigFiles> deriveFencedFiles(ConfigVersion own) {
        return own.site()
                .filter(site -> site.role() != SiteFile.Role.FENCED)
                .map(site -> SiteFile.addFence(own.files()));
    }
}
