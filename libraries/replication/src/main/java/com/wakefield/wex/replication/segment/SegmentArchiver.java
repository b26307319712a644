package com.wakefield.wex.replication.segment;

import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.disk.IoScheduler;
import com.wakefield.wex.transport.node.BackgroundFailures;
import com.wakefield.wex.transport.node.BackgroundFailures.Job;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves compressed segments to the archive subdirectory, if there is one. It is usually on another device, so a move is
 * a copy and a deletion. A failure leaves the segment in the data directory and does not stop the replica.
 */
public final class SegmentArchiver {
    /** The name of the archive, or of a symbolic link to it, in a replica's data directory. */
    public static final String DIRECTORY_NAME = "archive";

    private static final Logger LOG = LoggerFactory.getLogger(SegmentArchiver.class);

    private final SegmentDirectory directory;
    private final LogSizes sizes;
    private final Worker worker;
    private final BackgroundFailures failures;
    private long requestedPosition;
    private boolean requested;
    private boolean running;

    public SegmentArchiver(SegmentDirectory directory, LogSizes sizes, Worker worker, BackgroundFailures failures) {
        this.directory = directory;
        this.sizes = sizes;
        this.worker = worker;
        this.failures = failures;
    }

    /** Frees the name {@code name} in {@code archive}. Archived data is never replaced or deleted, even if damaged. */
    static void setAside(Disk archive, String name) {
        if (archive.exists(name)) {
            String newName = IntStream.iterate(1, number -> number + 1)
                    .mapToObj(number -> name + ".superseded-" + number)
                    .filter(candidate -> !archive.exists(candidate))
                    .findFirst()
                    .orElseThrow();
            archive.rename(name, newName);
            archive.syncDirectory();
            LOG.info("renamed {} in {} to {}", name, archive, newName);
        }
    }

    /** Starts to move the compressed segments that start before {@code limitPosition}. */
    public void moveSegments(long limitPosition) {
        requestedPosition = limitPosition;
        requested = running;
        if (!running) {
            running = true;
            failures.submit(
                    Job.ARCHIVE, worker, () -> moveSegment(limitPosition), this::onAttempt, () -> running = false);
        }
    }

    private void onAttempt(boolean moved) {
        running = false;
        if (moved || requested) {
            moveSegments(requestedPosition);
        }
    }

    /** Moves the first compressed segment that starts before {@code limitPosition}. Returns whether it moved one. */
    private boolean moveSegment(long limitPosition) {
        ArchiveLocation.requireMounted(directory.getDisk());
        Optional<Disk> archive = directory.findArchive();
        if (archive.isEmpty()) {
            return false;
        }
        long segmentPosition = directory
                .listCompressedSegments(directory.getDisk())
                .findFirst()
                .orElse(limitPosition);
        if (segmentPosition >= limitPosition) {
            return false;
        }
        directory.findIdentity().ifPresent(new SegmentIdentities(directory.getDisk(), sizes)::requireArchiveIdentity);
        String name = directory.getCompressedName(segmentPosition);
        directory.getDisk().openReadOnly(name).ifPresent(source -> moveFile(source, segmentPosition, archive.get()));
        return true;
    }

    private void moveFile(DiskFile source, long segmentPosition, Disk archive) {
        String name = directory.getCompressedName(segmentPosition);
        try (source) {
            if (!hasSameContent(source, archive, name)) {
                copyFile(source, archive, name);
            }
        }
        archive.syncDirectory();
        // This verifies the copy, and keeps a segment that was repaired and compressed again in the meantime.
        try (DiskFile local = directory.getDisk().openReadOnly(name).orElse(null)) {
            if (local != null && !hasSameContent(local, archive, name)) {
                throw createCopyError(name, archive);
            }
        }
        ArchiveLocation.requireMounted(directory.getDisk());
        if (directory.getDisk().exists(directory.getVoidMarkerName(segmentPosition))) {
            directory.getDisk().delete(directory.getVoidMarkerName(segmentPosition));
            directory.getDisk().syncDirectory();
        }
        directory.getDisk().delete(name);
        LOG.debug("moved {} to the archive", name);
    }

    private void copyFile(DiskFile source, Disk archive, String name) {
        String temporaryName = directory.getTemporaryName("archiving");
        archive.delete(temporaryName);
        try (DiskFile target = archive.open(temporaryName)) {
            ByteBuffer chunk = ByteBuffer.allocate(IoScheduler.CHUNK_LENGTH);
            for (long fileOffset = 0; source.read(chunk.clear(), fileOffset) > 0; fileOffset += chunk.limit()) {
                target.write(chunk.flip(), fileOffset);
            }
            target.sync();
        }
        // In an archive that cannot be read, each attempt would otherwise add a superseded file.
        if (archive.exists(name) && !hasSameContent(source, archive, temporaryName)) {
            throw createCopyError(name, archive);
        }
        setAside(archive, name);
        archive.rename(temporaryName, name);
    }

    private static boolean hasSameContent(DiskFile source, Disk archive, String name) {
        try (DiskFile archived = archive.openReadOnly(name).orElse(null)) {
            if (archived == null || archived.getSize() != source.getSize()) {
                return false;
            }
            ByteBuffer expected = ByteBuffer.allocate(IoScheduler.CHUNK_LENGTH);
            ByteBuffer actual = ByteBuffer.allocate(IoScheduler.CHUNK_LENGTH);
            for (long fileOffset = 0; source.read(expected.clear(), fileOffset) > 0; fileOffset += expected.limit()) {
                if (!archived.tryRead(actual.clear(), fileOffset)
                        || !expected.flip().equals(actual.flip())) {
                    return false;
                }
            }
            // An operator may have copied the file without a sync.
            archived.sync();
            return true;
        }
    }

    private static IllegalStateException createCopyError(String name, Disk archive) {
        return new IllegalStateException(
                "the copy of " + name + " in " + archive + " is unreadable or differs from its source");
    }
}
