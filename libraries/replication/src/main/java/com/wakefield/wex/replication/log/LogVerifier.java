package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.segment.JournalEpochs;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.util.function.Consumer;

/** Reads a whole log on the calling thread, and tells damage from its end. The replica may be running. */
public final class LogVerifier {
    public static final String SAVED_END_FILE_NAME = "saved-end";

    /**
     * The outcome for one log.
     *
     * @param intactPosition the end of the consecutive intact records from position 0
     * @param expectedPosition a position that the log is known to have reached
     */
    public record Result(long recordCount, long intactPosition, long expectedPosition) {
        public boolean isDamaged() {
            return intactPosition < expectedPosition;
        }

        @Override
        public String toString() {
            return isDamaged()
                    ? "damaged or missing at position " + intactPosition + "; expected records up to at least position "
                            + expectedPosition
                    : recordCount + " intact records, ending at position " + intactPosition;
        }
    }

    private LogVerifier() {}

    /** Returns whether {@code disk} is the data directory of a replica that has run. */
    public static boolean hasJournal(Disk disk, LogSizes sizes) {
        return disk.exists(JournalSyncer.FILE_NAME)
                || new SegmentDirectory(disk, LogKind.JOURNAL, sizes)
                        .listRawSegments()
                        .findAny()
                        .isPresent();
    }

    /** Returns the highest position up to which a file on {@code disk} records the journal as synced. */
    public static long readRecordedEnd(Disk disk) {
        return Math.max(JournalSyncer.readSyncedEnd(disk).position(), ValueFile.read(disk, SAVED_END_FILE_NAME, 1)[0]);
    }

    /** Returns a position that the journal on {@code disk} is known to have reached. */
    public static long findExpectedJournalEnd(Disk disk, LogSizes sizes) {
        return Math.max(readRecordedEnd(disk), findCompressedEnd(disk, LogKind.JOURNAL, sizes));
    }

    /** Verifies checksums and their chain, and passes each entry that starts before {@code limitPosition} on. */
    public static Result verifyJournal(Disk disk, LogSizes sizes, long limitPosition, Consumer<LogRecord> consumer) {
        return verifyJournal(disk, sizes, JournalEpochs.UNKNOWN, limitPosition, consumer);
    }

    /** Also ends before an entry that disagrees with {@code epochs}. The chain breaks only after such an entry. */
    public static Result verifyJournal(
            Disk disk, LogSizes sizes, JournalEpochs epochs, long limitPosition, Consumer<LogRecord> consumer) {
        long expectedPosition = findExpectedJournalEnd(disk, sizes);
        long entryCount = 0;
        try (JournalReader reader = new JournalReader(new SegmentFiles(disk, sizes, epochs), new JournalIndex())) {
            for (LogRecord entry = reader.readEntry();
                    entry != null && entry.getPosition() < limitPosition;
                    entry = reader.readEntry()) {
                consumer.accept(entry);
                entryCount++;
            }
            return new Result(entryCount, reader.getPosition(), Math.min(expectedPosition, limitPosition));
        }
    }

    /**
     * Verifies checksums and {@code epochs}. The output log's files are not preallocated, so only one partly written
     * record may follow its end.
     */
    public static Result verifyOutputLog(Disk disk, LogSizes sizes, JournalEpochs epochs) {
        long expectedPosition = findCompressedEnd(disk, LogKind.OUTPUT, sizes);
        SegmentDirectory directory = new SegmentDirectory(disk, LogKind.OUTPUT, sizes);
        directory.setEpochs(epochs);
        long writtenPosition = findWrittenEnd(directory);
        RecordBuffer batch = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
        long recordCount = 0;
        long position = 0;
        try (SegmentFiles files = new SegmentFiles(directory)) {
            int length;
            do {
                length = batch.load(files, position, position + RecordBuffer.BATCH_LENGTH);
                for (int offset = 0;
                        offset < length;
                        offset += batch.getRecord(offset).getLength()) {
                    recordCount++;
                }
                position += length;
            } while (length > 0);
        }
        if (!isPartlyWritten(batch.getRecord(0), position, writtenPosition - position)) {
            return new Result(recordCount, position, Math.max(expectedPosition, writtenPosition));
        }
        for (int offset = 1; offset < RecordBuffer.BATCH_LENGTH; offset++) {
            if (batch.getValidLength(offset, RecordBuffer.BATCH_LENGTH - offset, position + offset) > 0) {
                return new Result(recordCount, position, Math.max(expectedPosition, position + offset));
            }
        }
        return new Result(recordCount, position, expectedPosition);
    }

    private static boolean isPartlyWritten(LogRecord record, long position, long writtenLength) {
        return writtenLength < LogRecord.HEADER_LENGTH
                || (record.getPosition() == position
                        && writtenLength < record.getLength()
                        && record.getLength() <= LogRecord.MAX_LENGTH);
    }

    /** Returns the end of the last raw file that is not empty. */
    private static long findWrittenEnd(SegmentDirectory directory) {
        long endPosition = 0;
        for (long segmentPosition : directory.listRawSegments().toArray()) {
            try (DiskFile file = directory.openRawReadOnly(segmentPosition).orElse(null)) {
                if (file != null && file.getSize() > 0) {
                    endPosition = segmentPosition + file.getSize();
                }
            }
        }
        return endPosition;
    }

    /** Returns a lower bound of the end of the whole records in compressed segments. */
    private static long findCompressedEnd(Disk disk, LogKind kind, LogSizes sizes) {
        return SegmentDirectory.scanFiles(disk, kind, sizes).getCompressedEndPosition() - LogRecord.MAX_LENGTH;
    }
}
