package com.wakefield.wex.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/**
 * The volume that {@code archive_root} names. A mount point without its volume looks like an empty directory, so the
 * volume gets a marker file at its first use on a host, and the host records that.
 *
 * @param nodeDirectory the parent of one replica's archives of one day
 * @param recordFile exists once this host has seen the marker; it outlasts the day and the data directory
 */
record ArchiveRoot(Path path, Path nodeDirectory, Path recordFile) {
    static final String MARKER_FILE_NAME = "wex-archive";

    /** Marks a root that was no mount point at its first use. The operator deletes it if no volume will follow. */
    static final String UNCONFIRMED_FILE_NAME = "wex-archive-unconfirmed";

    static Optional<ArchiveRoot> findForNode(ClusterDirectory directory, NodeConfig node) {
        return directory
                .clusterFile()
                .archiveRoot()
                .map(root -> new ArchiveRoot(
                        directory.path().resolve(root),
                        directory.findArchiveDirectory(node).orElseThrow(),
                        directory
                                .path()
                                .resolve(ClusterDirectory.START_RECORD_DIRECTORY_NAME)
                                .resolve("archive-root."
                                        + UUID.nameUUIDFromBytes((node.host() + " " + root).getBytes(UTF_8)))));
    }

    /** Throws if the volume is not mounted, and marks it if this host has never used it. */
    void requireMounted() throws IOException {
        Path marker = path.resolve(MARKER_FILE_NAME);
        if (!Files.exists(recordFile)) {
            if (!Files.exists(marker) && !(Files.exists(path) && FileSystemDisk.isMountPoint(path.toRealPath()))) {
                createFile(path.resolve(UNCONFIRMED_FILE_NAME));
            }
            createFile(marker);
            createFile(recordFile);
        } else if (!Files.exists(marker)) {
            throw new IOException(marker + " is missing; mount the archive, or create that file if the volume is new");
        }
    }

    boolean isUnconfirmed() {
        return Files.exists(path.resolve(UNCONFIRMED_FILE_NAME));
    }

    private static void createFile(Path file) {
        FileSystemDisk directory =
                new FileSystemDisk(Objects.requireNonNull(file.toAbsolutePath().getParent()));
        directory.open(file.getFileName().toString()).close();
        directory.syncDirectory();
    }
}
