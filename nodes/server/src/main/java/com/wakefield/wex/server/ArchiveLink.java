package com.wakefield.wex.server;

import static com.wakefield.wex.replication.segment.ArchiveLocation.OWNER_FILE_NAME;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.segment.ArchiveLocation;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.BackgroundFailures;
import com.wakefield.wex.transport.node.BackgroundFailures.Job;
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
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.agrona.collections.MutableBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Links a replica's data directory to its archive, so that every reader of the directory finds archived segments. An
 * archive directory belongs to one data directory. A copy of that has the same link, so it gets an archive of its own.
 */
final class ArchiveLink {

    private static final Logger LOG = LoggerFactory.getLogger(ArchiveLink.class);
    private static final Pattern SEGMENT_NAME = Pattern.compile("[a-z]+-[0-9a-f]{16}\\.log(\\.zst)?");

    private final Path dataDirectory;
    private final Optional<ArchiveRoot> root;
    private final Disk disk;
    private volatile Path link;

    /** The same for each attempt, so that failures leave at most one directory. */
    private final String archiveId = UUID.randomUUID().toString();

    ArchiveLink(Path dataDirectory, Optional<ArchiveRoot> root) {
        this.dataDirectory = dataDirectory;
        this.root = root;
        this.disk = new FileSystemDisk(dataDirectory);
        this.link = dataDirectory.resolve(ArchiveLocation.getName(disk));
    }

    /**
     * Requires that an existing archive is available, and that no other data directory writes to it. Call this before
     * the replica starts: without its archived segments, it would create empty ones that hide them.
     */
    void attachArchive() {
        ArchiveLocation.requireMounted(disk);
        try {
            if (Files.exists(link) && root.isPresent()) {
                requireOwnArchiveOrDirectoryUnder(root.get().nodeDirectory());
            }
            if (Files.isSymbolicLink(link)) {
                claimArchive(root.map(ArchiveRoot::nodeDirectory).orElse(link.toRealPath()));
                LOG.info("the archive directory is {}", link.toRealPath());
            }
        } catch (IOException e) {
            throw describeFailure(e);
        }
    }

    /**
     * Creates and claims archives in the background, so that one which is full, stalled or not mounted stops nothing.
     */
    void startMaintenance(EventLoop loop, BackgroundFailures failures) {
        Worker worker = loop.createWorker("archive-link");
        MutableBoolean running = new MutableBoolean();
        Runnable finish = () -> running.set(false);
        // The link is a separate task, which does not run if the day ends while the first waits for the archive.
        Consumer<Optional<Path>> onPrepared = archive ->
                failures.execute(Job.ARCHIVE, worker, () -> archive.ifPresent(this::linkArchive), finish, finish);
        Runnable start = () -> {
            if (!running.get()) {
                running.set(true);
                failures.submit(Job.ARCHIVE, worker, this::prepareArchive, onPrepared, finish);
            }
        };
        loop.createTimer(start).scheduleRepeating(BackgroundFailures.RETRY_DELAY_NS);
        start.run();
    }

    /** Returns a new archive if the data directory needs one. Otherwise it claims one that an operator has added. */
    Optional<Path> prepareArchive() {
        try {
            IdentityFile.read(disk).ifPresent(identity -> detectInheritedVolume(identity.day()));
            if (root.isPresent()) {
                root.get().requireMounted(link);
            }
            if (Files.exists(link, LinkOption.NOFOLLOW_LINKS)) {
                ArchiveLocation.requireMounted(disk);
                if (!Files.isSymbolicLink(link) && !FileSystemDisk.isMountPoint(link)) {
                    // An owner file on the data disk would make a later volume seem unmounted, and its absence mounted.
                    return Optional.empty();
                }
                if (readOwner(link).isEmpty()) {
                    writeOwner(link);
                }
                ArchiveLocation.recordUse(disk, true);
                return Optional.empty();
            }
            ArchiveLocation.recordUse(disk, false);
            // An empty data directory must neither adopt nor overwrite the segments of another journal.
            Optional<Path> parent = root.isPresent() ? root.map(ArchiveRoot::nodeDirectory) : findInheritedVolume();
            return parent.isPresent() ? Optional.of(createArchive(parent.get())) : Optional.empty();
        } catch (IOException e) {
            throw describeFailure(e);
        }
    }

    /**
     * Stops using a volume that is mounted in the data directory if it has the segments of a day before {@code day}.
     */
    void detectInheritedVolume(ClusterDay day) {
        if (FileSystemDisk.isMountPoint(link)) {
            ArchiveLocation.markIfOfEarlierDay(disk, LogSizes.DEFAULTS, day);
            link = dataDirectory.resolve(ArchiveLocation.getName(disk));
        }
    }

    void linkArchive(Path archive) {
        try {
            Path temporaryLink = link.resolveSibling("archive-link.tmp");
            Files.deleteIfExists(temporaryLink);
            Files.move(Files.createSymbolicLink(temporaryLink, archive), link, StandardCopyOption.ATOMIC_MOVE);
            disk.syncDirectory();
            LOG.info("linked {} to {}", link, archive);
        } catch (IOException e) {
            throw describeFailure(e);
        }
    }

    private Optional<Path> findInheritedVolume() throws IOException {
        Path volume = dataDirectory.resolve(SegmentArchiver.DIRECTORY_NAME);
        if (!ArchiveLocation.isInherited(disk) || !Files.exists(volume, LinkOption.NOFOLLOW_LINKS)) {
            return Optional.empty();
        }
        if (!Files.isSymbolicLink(volume) && !FileSystemDisk.isMountPoint(volume)) {
            throw new IOException(volume + " is no longer a mount point; mount the archive, or remove that directory");
        }
        return Optional.of(volume.toRealPath());
    }

    private UncheckedIOException describeFailure(IOException cause) {
        return new UncheckedIOException("cannot link " + link + " to an archive of its own: " + cause, cause);
    }

    private void requireOwnArchiveOrDirectoryUnder(Path parent) throws IOException {
        if (Files.isDirectory(parent) && link.toRealPath().startsWith(parent.toRealPath())) {
            return;
        }
        // Refusing its own archive would let one edit of archive_root keep every replica from starting.
        if (!readOwner(link).equals(describeOwner())) {
            throw new InputException(
                    link,
                    "is not under " + parent
                            + ", which archive_root requires; move the archive there and update the link");
        }
        LOG.warn(
                "{} stays the archive until the next trading day, although it is not under {}",
                link.toRealPath(),
                parent);
    }

    private void claimArchive(Path parent) throws IOException {
        Path oldArchive = link.toRealPath();
        String owner = readOwner(oldArchive);
        if (owner.equals(describeOwner())
                || (owner.isEmpty() && listSegments(oldArchive).isEmpty())) {
            return;
        }
        Path archive = createArchive(parent);
        List<String> localNames = listSegments(dataDirectory);
        for (String name : listSegments(oldArchive)) {
            if (wasArchivedFrom(localNames, name)) {
                linkOrCopy(oldArchive.resolve(name), archive.resolve(name));
            }
        }
        syncFile(archive);
        linkArchive(archive);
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

    private Path createArchive(Path parent) throws IOException {
        Path archive = Files.createDirectories(parent.toAbsolutePath().resolve(archiveId));
        writeOwner(archive);
        syncFile(parent);
        if (root.isPresent()) {
            syncFile(parent.resolve(".."));
            syncFile(root.get().path());
        }
        return archive;
    }

    /** Returns the empty string if {@code archive} has no owner, also because writing it has failed. */
    private static String readOwner(Path archive) throws IOException {
        Path ownerFile = archive.resolve(OWNER_FILE_NAME);
        return Files.exists(ownerFile) ? new String(Files.readAllBytes(ownerFile), UTF_8) : "";
    }

    private void writeOwner(Path archive) throws IOException {
        syncFile(Files.writeString(archive.resolve(OWNER_FILE_NAME), describeOwner()));
        syncFile(archive);
    }

    /** The inode tells a directory from a copy at the same path, as on another host or after a restore. */
    private String describeOwner() throws IOException {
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

    private static void syncFile(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
