package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.transport.Disk;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The local copies of one log's archived segments. They are kept while the archive may be under a bare mount point,
 * where a later mount would hide it. They are useful only if they begin at position 0 and have no gap.
 */
public final class ArchiveCopies {
    /** Exists in a data directory while copies are to be kept. */
    static final String MARKER_NAME = "archive-unconfirmed";

    private static final String SUFFIX = ".copy";

    private final SegmentDirectory directory;
    private final Disk disk;

    ArchiveCopies(SegmentDirectory directory) {
        this.directory = directory;
        this.disk = directory.getDisk();
    }

    public static boolean isCopy(String fileName) {
        return fileName.endsWith(SegmentDirectory.COMPRESSED_SUFFIX + SUFFIX);
    }

    /**
     * Turns the copies of a stopped replica into local segments, unless a log would still lack one. Returns whether the
     * replica no longer needs its archive. This can be repeated after a crash.
     */
    public static boolean tryRestoreSegments(Disk disk, LogSizes sizes) {
        List<ArchiveCopies> logs = Stream.of(LogKind.JOURNAL, LogKind.OUTPUT)
                .map(kind -> new ArchiveCopies(new SegmentDirectory(disk, kind, sizes)))
                .toList();
        if (!disk.exists(MARKER_NAME) || !logs.stream().allMatch(ArchiveCopies::isLogComplete)) {
            return false;
        }
        logs.forEach(ArchiveCopies::restoreSegments);
        disk.syncDirectory();
        return true;
    }

    String getCopyName(long segmentPosition) {
        return directory.getCompressedName(segmentPosition) + SUFFIX;
    }

    /** Removes the local form of a segment that has been archived, and keeps it as a copy if one is required. */
    void releaseSegment(long segmentPosition) {
        String name = directory.getCompressedName(segmentPosition);
        if (disk.exists(MARKER_NAME)
                && (segmentPosition == 0 || disk.exists(getCopyName(segmentPosition - directory.getSegmentLength())))
                && disk.exists(name)) {
            disk.rename(name, getCopyName(segmentPosition));
        } else {
            disk.delete(getCopyName(segmentPosition));
            disk.delete(name);
        }
    }

    /** Deletes all copies once the archive is confirmed, or their raw length exceeds their share of the disk. */
    void deleteUnlessRequired() {
        long rawLength = listPositions().count() * directory.getSegmentLength();
        if (rawLength > 0
                && (!disk.exists(MARKER_NAME)
                        || rawLength > disk.getFreeBytes() / SegmentCompressor.FREE_SPACE_DIVISOR)) {
            deleteFrom(0);
        }
    }

    void deleteFrom(long startPosition) {
        listPositions()
                .filter(position -> position >= startPosition)
                .mapToObj(this::getCopyName)
                .forEach(disk::delete);
    }

    private boolean isLogComplete() {
        long[] positions = Stream.of(
                        directory.listRawSegments(), directory.listCompressedSegments(disk), listPositions())
                .flatMapToLong(stream -> stream)
                .distinct()
                .toArray();
        return LongStream.of(positions)
                .allMatch(position -> position / directory.getSegmentLength() < positions.length);
    }

    private void restoreSegments() {
        listPositions().forEach(position -> {
            // A local segment is at least as new as its copy.
            if (disk.exists(directory.getCompressedName(position))) {
                disk.delete(getCopyName(position));
            } else {
                disk.rename(getCopyName(position), directory.getCompressedName(position));
            }
        });
    }

    private LongStream listPositions() {
        return directory.listSegments(disk, SegmentDirectory.COMPRESSED_SUFFIX + SUFFIX);
    }
}
