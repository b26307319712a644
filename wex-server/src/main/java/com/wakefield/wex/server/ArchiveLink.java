package com.wakefield.wex.server;

import com.wakefield.wex.config.InputException;
import com.wakefield.wex.replication.log.SegmentArchiver;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Links a replica's data directory to its archive, so that every reader of the directory finds archived segments. An
 * archive directory belongs to one data directory. A copy of that has the same link, so it gets an archive of its own.
 */
final class ArchiveLink {
    static final String OWNER_FILE_NAME = "owner.txt";

    private static final Logger LOG = LoggerFactory.getLogger(ArchiveLink.class);
    private static final Pattern SEGMENT_NAME = Pattern.compile("[a-z]+-[0-9a-f]{16}\\.log(\\.zst)?");

    private ArchiveLink() {}

    /**
     * Gives {@code dataDirectory} an archive that no other data directory writes to, if it has one or needs one.
     *
     * @param parent the directory for this replica's archives, if {@code archive_root} is set
     */
    static void attachArchive(Path dataDirectory, Optional<Path> parent) {
        Path link = dataDirectory.resolve(SegmentArchiver.DIRECTORY_NAME);
        try {
            if (Files.exists(link, LinkOption.NOFOLLOW_LINKS) && parent.isPresent()) {
                requireDirectoryUnder(link, parent.get());
            } else if (parent.isPresent()) {
                // An empty data directory must neither adopt nor overwrite the segments of another journal.
                replaceLink(link, createArchive(parent.get(), dataDirectory));
            }
            if (Files.isSymbolicLink(link) && Files.isDirectory(link)) {
                claimArchive(dataDirectory, link, parent.orElse(link.toRealPath()));
                LOG.info("the archive directory is {}", link.toRealPath());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot link " + link + " to an archive of its own: " + e, e);
        }
    }

    private static void requireDirectoryUnder(Path link, Path parent) throws IOException {
        if (!Files.isDirectory(link)) {
            throw new InputException(
                    link,
                    "is not a directory; mount the archive, or remove the link to copy its segments from the peers");
        }
        if (!Files.isDirectory(parent) || !link.toRealPath().startsWith(parent.toRealPath())) {
            throw new InputException(
                    link,
                    "is not under " + parent
                            + ", which archive_root requires; move the archive there and update the link");
        }
    }

    private static void claimArchive(Path dataDirectory, Path link, Path parent) throws IOException {
        Path oldArchive = link.toRealPath();
        Path ownerFile = oldArchive.resolve(OWNER_FILE_NAME);
        if (Files.exists(ownerFile) && Files.readString(ownerFile).equals(describeOwner(dataDirectory))) {
            return;
        }
        Path archive = createArchive(parent, dataDirectory);
        List<String> localNames = listSegments(dataDirectory);
        for (String name : listSegments(oldArchive)) {
            if (wasArchivedFrom(localNames, name)) {
                linkOrCopy(oldArchive.resolve(name), archive.resolve(name));
            }
        }
        replaceLink(link, archive);
        LOG.info("{} may be the archive of another data directory, so it stays unchanged", oldArchive);
    }

    /** A segment that is still local, or follows all local ones, was archived after the data directory was copied. */
    private static boolean wasArchivedFrom(List<String> localNames, String archivedName) {
        String logPrefix = archivedName.substring(0, archivedName.indexOf('-') + 1);
        String baseName = archivedName.substring(0, archivedName.indexOf('.'));
        return !localNames.contains(archivedName)
                && !localNames.contains(baseName + ".log")
                && localNames.stream().anyMatch(name -> name.startsWith(logPrefix) && name.compareTo(archivedName) > 0);
    }

    private static Path createArchive(Path parent, Path dataDirectory) throws IOException {
        Path archive = Files.createDirectories(
                parent.toAbsolutePath().resolve(UUID.randomUUID().toString()));
        syncFile(Files.writeString(archive.resolve(OWNER_FILE_NAME), describeOwner(dataDirectory)));
        return archive;
    }

    /** The inode tells a directory from a copy at the same path, as on another host or after a restore. */
    private static String describeOwner(Path dataDirectory) throws IOException {
        return dataDirectory.toRealPath() + "\ninode " + Files.getAttribute(dataDirectory, "unix:ino") + "\n";
    }

    private static List<String> listSegments(Path directory) {
        return new FileSystemDisk(directory)
                .listFiles().stream().filter(SEGMENT_NAME.asMatchPredicate()).toList();
    }

    private static void linkOrCopy(Path source, Path target) throws IOException {
        try {
            Files.createLink(target, source);
        } catch (FileSystemException e) {
            syncFile(Files.copy(source, target));
        }
    }

    private static void replaceLink(Path link, Path archive) throws IOException {
        syncFile(archive);
        syncFile(archive.resolve(".."));
        Path temporaryLink = link.resolveSibling("archive-link.tmp");
        Files.deleteIfExists(temporaryLink);
        Files.move(Files.createSymbolicLink(temporaryLink, archive), link, StandardCopyOption.ATOMIC_MOVE);
        syncFile(link.resolveSibling("."));
    }

    private static void syncFile(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
