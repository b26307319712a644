package com.wakefield.wex.cli.journal;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that select replicas' data directories, by path or through the cluster file. */
final class ReplicaSelection {
    @Parameters(paramLabel = "DATA_DIR", description = "A replica's data directory, such as D/data/replica-0-0.")
    private List<Path> dataDirectories = new ArrayList<>();

    @Option(names = "--dir", paramLabel = "D", description = "A cluster directory: selects its replicas on this host.")
    private @Nullable Path clusterDirectory;

    @Option(names = "--name", paramLabel = "NODE", description = "With --dir: selects only this replica.")
    private @Nullable String nodeName;

    /** Returns at least one directory. */
    List<Disk> openDisks() {
        List<Path> paths = new ArrayList<>(dataDirectories);
        if (clusterDirectory != null) {
            paths.addAll(findDataDirectories(ClusterDirectory.open(clusterDirectory)));
        } else if (nodeName != null || paths.isEmpty()) {
            throw new IllegalArgumentException("expected DATA_DIR, or --dir D with an optional --name NODE");
        }
        return paths.stream().map(ReplicaSelection::openDisk).toList();
    }

    private List<Path> findDataDirectories(ClusterDirectory cluster) {
        if (nodeName != null) {
            return List.of(cluster.getDataDirectory(cluster.clusterFile().getNode(nodeName)));
        }
        List<Path> paths = cluster.findLocalReplicas().stream()
                .map(cluster::getDataDirectory)
                .toList();
        if (paths.isEmpty()) {
            throw new InputException(cluster.path(), "no replica has a data directory on this host");
        }
        return paths;
    }

    private static Disk openDisk(Path path) {
        if (!Files.isDirectory(path)) {
            throw new InputException(path, "no such directory");
        }
        Disk disk = new FileSystemDisk(path);
        if (!LogVerifier.hasJournal(disk, LogSizes.DEFAULTS)) {
            throw new InputException(
                    path, "has no journal; expected a replica's data directory (for a cluster directory, use --dir)");
        }
        return disk;
    }
}
