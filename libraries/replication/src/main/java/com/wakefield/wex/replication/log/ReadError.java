package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The I/O error at which the loading of a journal ended.
 *
 * @param isBadSector whether the error repeats in local files that are otherwise readable. That is damage, whereas an
 *     unreadable file or archive can return intact
 * @param hiddenEnd where the journal would end without the error, if the raw segments after all compressed ones show it
 */
public record ReadError(String message, boolean isBadSector, Optional<JournalEnd> hiddenEnd) {
    static ReadError classifyError(UncheckedIOException error, SegmentDirectory directory, long position) {
        boolean hasReadableFiles = LongStream.iterate(
                        directory.getSegmentPosition(position),
                        segmentPosition -> segmentPosition < position + LogRecord.MAX_LENGTH,
                        segmentPosition -> segmentPosition + directory.getSegmentLength())
                .allMatch(segmentPosition -> isLocalAndReadable(directory, segmentPosition));
        return new ReadError(
                String.valueOf(error.getMessage()),
                hasReadableFiles && !canRead(directory, position),
                findHiddenEnd(directory, position));
    }

    private static Optional<JournalEnd> findHiddenEnd(SegmentDirectory directory, long errorPosition) {
        long tailPosition = directory.getCompressedEndPosition();
        if (tailPosition <= errorPosition) {
            return Optional.empty();
        }
        RecordBuffer records = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
        try (SegmentFiles files = new SegmentFiles(directory)) {
            OptionalLong startPosition = records.findRecordStart(files, tailPosition);
            return startPosition.isPresent()
                    ? Optional.of(readToEnd(records, files, startPosition.getAsLong()))
                    : Optional.empty();
        } catch (UncheckedIOException e) {
            return Optional.empty();
        }
    }

    /** Entries that an earlier epoch has left after the end can only raise the result. */
    private static JournalEnd readToEnd(RecordBuffer records, SegmentFiles files, long startPosition) {
        long position = startPosition;
        long lastEpoch = 0;
        for (int length = records.load(files, position, Long.MAX_VALUE);
                length > 0;
                length = records.load(files, position, Long.MAX_VALUE)) {
            for (int offset = 0;
                    offset < length;
                    offset += records.getRecord(offset).getLength()) {
                lastEpoch = Math.max(lastEpoch, records.getRecord(offset).getEpoch());
            }
            position += length;
        }
        return new JournalEnd(lastEpoch, position);
    }

    /** Throws if the records at {@code position} are unreadable. */
    static void repeatRead(SegmentFiles files, long position) {
        new RecordBuffer(RecordBuffer.BATCH_LENGTH).load(files, position, Long.MAX_VALUE);
    }

    private static boolean canRead(SegmentDirectory directory, long position) {
        try (SegmentFiles files = new SegmentFiles(directory)) {
            repeatRead(files, position);
            return true;
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    private static boolean isLocalAndReadable(SegmentDirectory directory, long segmentPosition) {
        Disk disk = directory.getDisk();
        String compressedName = directory.getCompressedName(segmentPosition);
        try {
            return (!directory.mayBeCompressed(segmentPosition) || disk.exists(compressedName))
                    && Stream.of(directory.getRawName(segmentPosition), compressedName)
                            .allMatch(name -> disk.openReadOnly(name)
                                    .map(ReadError::hasReadablePage)
                                    .orElse(true));
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    private static boolean hasReadablePage(DiskFile file) {
        try (file) {
            return file.tryRead(ByteBuffer.allocate(1), 0)
                    || file.tryRead(ByteBuffer.allocate(1), Math.max(0, file.getSize() - 1));
        }
    }
}
