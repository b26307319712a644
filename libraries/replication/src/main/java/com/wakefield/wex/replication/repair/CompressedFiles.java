package com.wakefield.wex.replication.repair;

import com.wakefield.wex.replication.segment.CompressedSegment;
import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;

/** A log's compressed segments as whole files, which are copied without decompression. Every method blocks. */
record CompressedFiles(SegmentDirectory directory) {
    /**
     * The segments from position 0 that exist only in compressed form. Such a file is written from verified records,
     * and appears only when it is complete.
     *
     * @param recordPosition the start of the record that holds the byte at {@code endPosition}
     */
    record Prefix(long endPosition, long recordPosition) {}

    /** Returns the longest prefix that ends at or before {@code limitPosition}. This reads only the indexes. */
    Prefix findPrefix(long limitPosition) {
        Prefix prefix = new Prefix(0, 0);
        while (prefix.endPosition() + directory.getSegmentLength() <= limitPosition
                && !directory.hasRawFile(prefix.endPosition())) {
            try (CompressedSegment segment = directory.openCompressed(prefix.endPosition())) {
                if (segment == null) {
                    break;
                }
                prefix = new Prefix(
                        prefix.endPosition() + directory.getSegmentLength(), segment.getNextRecordPosition());
            }
        }
        return prefix;
    }

    /** Returns those of {@code count} segments from {@code position} that have no file, and end by the limit. */
    List<Long> listMissingSegments(long position, int count, long limitPosition) {
        int length = directory.getSegmentLength();
        return LongStream.iterate(
                        directory.getSegmentPosition(position),
                        start -> start + length <= limitPosition,
                        start -> start + length)
                .limit(count)
                .filter(start -> !directory.hasFile(start))
                .boxed()
                .toList();
    }

    /** Returns the length read, which is 0 if the segment has no compressed form. */
    int readChunk(long segmentPosition, long fileOffset, ByteBuffer destination) {
        try (CompressedSegment segment = directory.openCompressed(segmentPosition)) {
            return segment == null ? 0 : segment.readFile(destination, fileOffset);
        }
    }

    /** Adds to the temporary file of a copy, which {@code fileOffset} 0 starts. */
    void writeChunk(ByteBuffer source, long fileOffset) {
        if (fileOffset == 0) {
            directory.getDisk().delete(getTemporaryName());
        }
        try (DiskFile file = directory.getDisk().open(getTemporaryName())) {
            file.write(source, fileOffset);
            file.writeBack();
        }
    }

    /** Durably makes the temporary file the segment, unless it is damaged, or of another segment or replica set. */
    boolean tryInstallCopy(long segmentPosition) {
        try (CompressedSegment segment =
                directory.openCompressed(directory.getDisk(), getTemporaryName(), segmentPosition)) {
            if (segment == null || !segment.isIntact()) {
                directory.getDisk().delete(getTemporaryName());
                return false;
            }
        }
        try (DiskFile file = directory.getDisk().open(getTemporaryName())) {
            file.sync();
        }
        directory.getDisk().rename(getTemporaryName(), directory.getCompressedName(segmentPosition));
        directory.recordTransition(segmentPosition);
        directory.getDisk().syncDirectory();
        return true;
    }

    private String getTemporaryName() {
        return directory.getTemporaryName("fetching");
    }
}
