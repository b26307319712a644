package com.wakefield.wex.replication.segment;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskTree;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** Finds the archive of a data directory, and tells an archive that is not mounted from an empty one. */
public final class ArchiveLocation {
    /** Names the data directory that an archive belongs to. */
    public static final String OWNER_FILE_NAME = "owner.txt";

    /**
     * The link that is used instead of {@link SegmentArchiver#DIRECTORY_NAME} if that holds earlier data's segments.
     */
    private static final String CURRENT_LINK_NAME = "current-archive";

    private static final String INHERITED_MARKER_NAME = "archive-inherited";
    private static final String USED_MARKER_NAME = "archive-used";

    private ArchiveLocation() {}

    /** Returns the name of the archive, or of the link to it, in the data directory {@code disk}. */
    public static String getName(Disk disk) {
        return isInherited(disk) ? CURRENT_LINK_NAME : SegmentArchiver.DIRECTORY_NAME;
    }

    public static boolean isInherited(Disk disk) {
        return disk.exists(INHERITED_MARKER_NAME);
    }

    /** Call this after emptying {@code directory}. An archive that is a mount point stays, with its files. */
    public static void markIfInherited(DiskTree directory) {
        if (directory.listEntries().contains(SegmentArchiver.DIRECTORY_NAME)) {
            directory.open(INHERITED_MARKER_NAME).close();
        }
    }

    /** Throws if the archive is a broken link, or has lost its owner file, like a bare mount point. */
    public static void requireMounted(Disk disk) {
        requireNoBrokenLink(disk);
        if (disk.exists(USED_MARKER_NAME)
                && findArchive(disk)
                        .filter(archive -> !archive.exists(OWNER_FILE_NAME))
                        .isPresent()) {
            throw createError(getName(disk) + " in " + disk + " has lost its " + OWNER_FILE_NAME
                    + "; mount the archive, or delete " + USED_MARKER_NAME + " to copy its segments from the peers");
        }
    }

    /** Recognizes an inherited archive by its segments, if it was not mounted at the move or the marker is lost. */
    public static void markIfOfEarlierDay(Disk disk, LogSizes sizes, ClusterDay day) {
        if (isInherited(disk)) {
            return;
        }
        List<DataIdentity> identities = new SegmentIdentities(disk, sizes).readArchiveIdentities();
        if (!identities.isEmpty()
                && identities.stream().allMatch(identity -> identity.day().precedes(day))) {
            disk.open(INHERITED_MARKER_NAME).close();
            disk.syncDirectory();
        }
    }

    static Optional<Disk> findArchive(Disk disk) {
        return disk.findSubdirectory(getName(disk));
    }

    static void requireNoBrokenLink(Disk disk) {
        if (disk.listFiles().contains(getName(disk)) && findArchive(disk).isEmpty()) {
            throw createError(getName(disk) + " in " + disk
                    + " is not a directory; mount the archive, or remove the link to copy its segments from the peers");
        }
    }

    /** Records whether {@code disk} has an archive with an owner file, for {@link #requireMounted}. */
    public static void recordUse(Disk disk, boolean used) {
        if (disk.exists(USED_MARKER_NAME) == used) {
            return;
        }
        if (used) {
            disk.open(USED_MARKER_NAME).close();
        } else {
            disk.delete(USED_MARKER_NAME);
        }
        disk.syncDirectory();
    }

    private static UncheckedIOException createError(String message) {
        return new UncheckedIOException(message, new IOException(message));
    }
}
