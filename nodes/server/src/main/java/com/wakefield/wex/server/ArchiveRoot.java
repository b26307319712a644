package com.wakefield.wex.server;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The volume that {@code archive_root} names. A mount point without its volume looks like an empty directory, so a root
 * counts only with the marker file that {@code wex admin init-archive} creates.
 *
 * @param nodeDirectory the parent of one replica's archives of one day
 */
public record ArchiveRoot(Path path, Path nodeDirectory) {
    static final String MARKER_FILE_NAME = "wex-archive";

    /** Lets replicas move their segments under the directory {@code root}. */
    public static void initializeRoot(Path root) {
        FileSystemDisk directory = new FileSystemDisk(root);
        directory.open(MARKER_FILE_NAME).close();
        directory.syncDirectory();
    }

    static Optional<ArchiveRoot> findForNode(ClusterDirectory directory, NodeConfig node) {
        return directory
                .clusterFile()
                .archiveRoot()
                .map(root -> new ArchiveRoot(
                        directory.path().resolve(root),
                        directory.findArchiveDirectory(node).orElseThrow()));
    }

    /**
     * Throws unless the root is initialized, or holds the target of {@code link}, as after a release without markers.
     */
    void requireMounted(Path link) throws IOException {
        if (Files.exists(path.resolve(MARKER_FILE_NAME))) {
            return;
        }
        if (!Files.exists(link) || !Files.exists(path) || !link.toRealPath().startsWith(path.toRealPath())) {
            throw new IOException(
                    path.resolve(MARKER_FILE_NAME)
                            + " is missing; mount the archive, or run 'wex admin init-archive' on this host if the volume is new");
        }
        initializeRoot(path);
    }
}
