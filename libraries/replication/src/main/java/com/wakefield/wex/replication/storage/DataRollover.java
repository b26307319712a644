package com.wakefield.wex.replication.storage;

import com.wakefield.wex.replication.segment.ArchiveLocation;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.disk.DiskTree;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties a data directory, and keeps its files elsewhere. Nothing is deleted before a complete copy is durable under
 * its final name, and a marker file then records that only the deletion remains. So a crash or power loss at any step
 * at worst leaves a second copy. On one device the copy consists of hard links.
 */
public final class DataRollover {
    private static final Logger LOG = LoggerFactory.getLogger(DataRollover.class);
    private static final String MARKER_NAME = "rolled-over";

    /** The whole cause in a marker of an earlier release. */
    private static final String INTERRUPTION_SUFFIX = "wex admin recover-partition was interrupted; repeat it";

    static final String INTERRUPTION_CAUSE = "wex admin recover-fix-shard or " + INTERRUPTION_SUFFIX;
    private static final Set<String> PERMANENT_NAMES =
            Set.of(DataDirectory.LOCK_FILE_NAME, MARKER_NAME, DataDirectory.FALLBACK_ROOT_NAME, "lost+found");

    /** Bounds the dirty data that a sync of another node's journal can have to wait for. */
    private static final int BYTES_PER_SYNC = 1 << 20;

    private final DiskTree directory;
    private final DiskTree dataRoot;
    private final String nodeName;

    public DataRollover(DiskTree directory, DiskTree dataRoot, String nodeName) {
        this.directory = directory;
        this.dataRoot = dataRoot;
        this.nodeName = nodeName;
    }

    /** Moves the files to {@code groupName/nodeName} in the data root. If that fails, they stay on their own device. */
    public void moveFiles(String groupName) {
        moveFiles(groupName, occupant -> false);
    }

    /** Like {@link #moveFiles(String)}, but takes the name from a directory that {@code isSuperseded} accepts. */
    void moveFiles(String groupName, Predicate<Disk> isSuperseded) {
        try {
            copyFiles(dataRoot.openSubdirectory(groupName), isSuperseded);
        } catch (UncheckedIOException e) {
            LOG.error("cannot keep earlier data in {}: {}", dataRoot, e.getMessage());
            copyFiles(
                    directory.openSubdirectory(DataDirectory.FALLBACK_ROOT_NAME).openSubdirectory(groupName),
                    isSuperseded);
        }
        directory.open(MARKER_NAME).close();
        directory.syncDirectory();
        finishMove();
    }

    /**
     * Moves the files to {@code nodeName} in the data root, and those of its subdirectory {@code replacementName} into
     * their place. The directory itself stays, since it may be a mount point. No replica can start on a partial result.
     *
     * @param keepsArchiveLink whether the link to the archive stays too, so that the new data inherits that volume
     */
    void replaceFiles(String replacementName, boolean keepsArchiveLink) {
        finishMove();
        if (dataRoot.findSubdirectory(nodeName).isEmpty()) {
            copyFiles(dataRoot, occupant -> false);
        }
        HaltMarker.write(directory, INTERRUPTION_CAUSE);
        listEntries(directory).stream()
                .filter(name -> !name.equals(HaltMarker.FILE_NAME))
                .filter(name -> !(keepsArchiveLink && name.equals(SegmentArchiver.DIRECTORY_NAME)))
                .forEach(directory::deleteTree);
        ArchiveLocation.markIfInherited(directory);
        copyTree(dataRoot.openSubdirectory(replacementName), directory);
        // Deleting is not atomic, and a repeat must not install a partly deleted replacement.
        String temporaryName = nodeName + ".tmp";
        dataRoot.rename(replacementName, temporaryName);
        dataRoot.syncDirectory();
        finishReplacement();
    }

    /** Performs the steps of {@link #replaceFiles} that follow the removal of the replacement. */
    void finishReplacement() {
        if (HaltMarker.readCause(directory).orElse("").endsWith(INTERRUPTION_SUFFIX)) {
            directory.delete(HaltMarker.FILE_NAME);
            directory.syncDirectory();
        }
        dataRoot.deleteTree(nodeName + ".tmp");
    }

    /** Deletes the files that an interrupted {@link #moveFiles} has already copied. */
    void finishMove() {
        if (directory.exists(MARKER_NAME)) {
            listEntries(directory).forEach(directory::deleteTree);
            ArchiveLocation.markIfInherited(directory);
            directory.syncDirectory();
            directory.delete(MARKER_NAME);
            directory.syncDirectory();
        }
    }

    private void copyFiles(DiskTree parent, Predicate<Disk> isSuperseded) {
        String temporaryName = nodeName + ".tmp";
        parent.deleteTree(temporaryName);
        try {
            copyTree(directory, parent.openSubdirectory(temporaryName));
        } catch (UncheckedIOException e) {
            parent.deleteTree(temporaryName);
            throw e;
        }
        String name = selectName(parent, isSuperseded);
        parent.rename(temporaryName, name);
        parent.syncDirectory();
        LOG.info("moved the data in {} to {}/{}", directory, parent, name);
    }

    private String selectName(DiskTree parent, Predicate<Disk> isSuperseded) {
        String unusedName = nodeName;
        for (int number = 2; parent.findSubdirectory(unusedName).isPresent(); number++) {
            unusedName = nodeName + "." + number;
        }
        if (parent.findSubdirectory(nodeName).filter(isSuperseded).isEmpty()) {
            return unusedName;
        }
        parent.rename(nodeName, unusedName);
        parent.syncDirectory();
        return nodeName;
    }

    private static void copyTree(DiskTree source, DiskTree target) {
        for (String name : listEntries(source)) {
            boolean isLinked = source.tryLink(name, target);
            if (isLinked
                    && (name.equals(SegmentArchiver.DIRECTORY_NAME) || name.equals(ArchiveLocation.getName(source)))) {
                // The archive may be unavailable.
                continue;
            }
            if (source.findSubdirectory(name).isEmpty()) {
                source.openReadOnly(name).ifPresent(file -> {
                    try (file) {
                        if (isLinked) {
                            file.sync();
                        } else {
                            copyFile(file, target, name);
                        }
                    }
                });
            } else if (!isLinked) {
                copyTree(source.openSubdirectory(name), target.openSubdirectory(name));
            }
        }
        target.syncDirectory();
    }

    private static void copyFile(DiskFile source, Disk target, String name) {
        ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(BYTES_PER_SYNC, source.getSize()));
        try (DiskFile copy = target.open(name)) {
            for (long fileOffset = 0; source.read(chunk.clear(), fileOffset) > 0; fileOffset += chunk.limit()) {
                copy.write(chunk.flip(), fileOffset);
                copy.sync();
            }
        }
    }

    private static List<String> listEntries(DiskTree parent) {
        return parent.listEntries().stream()
                .filter(name -> !PERMANENT_NAMES.contains(name))
                .toList();
    }
}
