package com.wakefield.wex.replication.segment;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.metadata.FormatVersions;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.agrona.BufferUtil;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Memory that holds {@link LogRecord}s, with the operations that involve their checksums or files. */
public final class RecordBuffer {
    /** The most bytes of records in one disk read or one message. */
    public static final int BATCH_LENGTH = 128 * 1024;

    /** Stands for a checksum that is not known. Every output record has it as its previous checksum. */
    public static final int UNKNOWN_CHECKSUM = 0;

    private final ByteBuffer byteBuffer;
    private final UnsafeBuffer buffer;
    private final LogRecord record = new LogRecord();
    private final CRC32C crc = new CRC32C();

    public RecordBuffer(ByteBuffer byteBuffer) {
        this.byteBuffer = byteBuffer;
        this.buffer = new UnsafeBuffer(byteBuffer);
    }

    public RecordBuffer(int capacity) {
        this(ByteBuffer.allocate(capacity));
    }

    /** Returns false if both checksums are known, and differ. */
    public static boolean matchesChecksum(int first, int second) {
        return first == second || first == UNKNOWN_CHECKSUM || second == UNKNOWN_CHECKSUM;
    }

    public MutableDirectBuffer getBuffer() {
        return buffer;
    }

    /** Returns a view of the record at {@code offset}, valid until the next call on this object. */
    public LogRecord getRecord(int offset) {
        return record.wrap(buffer, offset);
    }

    /**
     * Reads from {@code position} to offset 0, and returns the length of the valid records up to {@code limitPosition}.
     * They are intact, and agree with the {@link JournalEpochs} of {@code files}. A read error is thrown only if it
     * affects the first record.
     */
    public int load(SegmentFiles files, long position, long limitPosition) {
        int maxLength = (int) Math.max(0, Math.min(buffer.capacity(), limitPosition - position));
        files.setUnreadPosition(position);
        int length = readRecords(files, position, maxLength);
        if (length == 0) {
            // The open file may have been compressed and recycled, or replaced by a repaired one.
            files.close();
            length = readRecords(files, position, maxLength);
        }
        if (length == 0) {
            length = files.readCompressedFirst(position, () -> readRecords(files, position, maxLength));
        }
        if (length > 0) {
            files.setUnreadPosition(SegmentFiles.NO_RECORD);
        }
        // Without a limit, position can be the end of a journal, where a recycled file holds arbitrary payload bytes.
        if (length > 0 && limitPosition != Long.MAX_VALUE) {
            FormatVersions.checkRecord(getRecord(0));
        }
        return length;
    }

    /** Like {@link #load}, for the records that continue the chain from {@code previousChecksum}. */
    public int loadChained(SegmentFiles files, long position, long limitPosition, int previousChecksum) {
        return getChainedLength(load(files, position, limitPosition), previousChecksum);
    }

    /**
     * Returns whether a valid record starts before {@code position} and ends after it, at or before
     * {@code limitPosition}. This overwrites the buffer.
     */
    public boolean isInsideRecord(SegmentFiles files, long position, long limitPosition) {
        long startPosition = Math.max(0, position - LogRecord.MAX_LENGTH);
        long endPosition = Math.min(limitPosition, position + LogRecord.MAX_LENGTH);
        files.read(byteBuffer.limit((int) (endPosition - startPosition)).position(0), startPosition);
        int readLength = byteBuffer.position();
        for (int offset = 0; startPosition + offset < position; offset++) {
            if (isValid(offset, readLength - offset, startPosition + offset, files.getEpochs())
                    && record.getEndPosition() > position) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the position of the first intact record that starts less than a record's maximum length after
     * {@code position}. This overwrites the buffer.
     */
    public OptionalLong findRecordStart(SegmentFiles files, long position) {
        files.read(byteBuffer.limit(2 * LogRecord.MAX_LENGTH).position(0), position);
        int readLength = byteBuffer.position();
        return IntStream.range(0, LogRecord.MAX_LENGTH)
                .filter(offset -> isValid(offset, readLength - offset, position + offset, files.getEpochs()))
                .mapToLong(offset -> position + offset)
                .findFirst();
    }

    /** Writes {@code length} bytes at {@code offset} to the position that their first record names. */
    public void store(SegmentFiles files, int offset, int length) {
        files.write(
                byteBuffer.limit(offset + length).position(offset),
                getRecord(offset).getPosition());
    }

    /** Returns the length of the longest prefix that consists of intact, consecutive records from {@code position}. */
    public int getValidLength(int offset, int length, long position) {
        return getValidLength(offset, length, position, JournalEpochs.UNKNOWN);
    }

    /** Like {@link #getValidLength(int, int, long)}, for the records that agree with {@code epochs}. */
    public int getValidLength(int offset, int length, long position, JournalEpochs epochs) {
        int validLength = 0;
        while (isValid(offset + validLength, length - validLength, position + validLength, epochs)) {
            validLength += record.getLength();
        }
        return validLength;
    }

    /** Returns how many of the first {@code length} bytes are records that continue {@code previousChecksum}. */
    public int getChainedLength(int length, int previousChecksum) {
        int offset = 0;
        for (int checksum = previousChecksum;
                offset < length && matchesChecksum(checksum, getRecord(offset).getPreviousChecksum());
                offset += record.getLength()) {
            checksum = record.getChecksum();
        }
        return offset;
    }

    /** Returns the checksum of the last record in the first {@code length} bytes, which must not be 0. */
    public int getLastChecksum(int length) {
        int offset = 0;
        while (offset + getRecord(offset).getLength() < length) {
            offset += record.getLength();
        }
        return record.getChecksum();
    }

    /** Writes the header for the payload that already follows {@code offset}. */
    public LogRecord seal(
            int offset,
            int formatVersion,
            int payloadLength,
            long position,
            long epoch,
            long timestampNs,
            int previousChecksum) {
        int length = LogRecord.HEADER_LENGTH + payloadLength;
        buffer.putInt(offset + LogRecord.LENGTH_OFFSET, length, LITTLE_ENDIAN);
        buffer.putByte(offset + LogRecord.VERSION_OFFSET, (byte) formatVersion);
        buffer.putLong(offset + LogRecord.POSITION_OFFSET, position, LITTLE_ENDIAN);
        buffer.putLong(offset + LogRecord.EPOCH_OFFSET, epoch, LITTLE_ENDIAN);
        buffer.putLong(offset + LogRecord.TIMESTAMP_OFFSET, timestampNs, LITTLE_ENDIAN);
        buffer.putInt(offset + LogRecord.PREVIOUS_CHECKSUM_OFFSET, previousChecksum, LITTLE_ENDIAN);
        buffer.putInt(offset + LogRecord.CHECKSUM_OFFSET, computeChecksum(offset, length), LITTLE_ENDIAN);
        return getRecord(offset);
    }

    /** Returns an object for another thread to access the same memory with. */
    public RecordBuffer createView() {
        return new RecordBuffer(byteBuffer.duplicate().clear());
    }

    public void free() {
        buffer.wrap(new byte[0]);
        BufferUtil.free(byteBuffer);
    }

    private int readRecords(SegmentFiles files, long position, int maxLength) {
        try {
            files.read(byteBuffer.limit(maxLength).position(0), position);
        } catch (UncheckedIOException e) {
            int validLength = getValidLength(0, byteBuffer.position(), position, files.getEpochs());
            if (validLength == 0) {
                throw e;
            }
            return validLength;
        }
        return getValidLength(0, byteBuffer.position(), position, files.getEpochs());
    }

    private boolean isValid(int offset, int availableLength, long position, JournalEpochs epochs) {
        if (availableLength < LogRecord.HEADER_LENGTH) {
            return false;
        }
        int length = getRecord(offset).getLength();
        return length >= LogRecord.HEADER_LENGTH
                && length <= Math.min(availableLength, LogRecord.MAX_LENGTH)
                && record.getPosition() == position
                && record.getChecksum() == computeChecksum(offset, length)
                && !epochs.excludesRecord(record);
    }

    private int computeChecksum(int offset, int length) {
        crc.reset();
        crc.update(byteBuffer.limit(offset + length).position(offset + LogRecord.LENGTH_OFFSET));
        return (int) crc.getValue();
    }
}
