package com.wakefield.wex.replication.segment;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;

/**
 * Writes the compressed form of one segment. Its input is the records that overlap the segment, each verified as it is
 * read, so damage never reaches a compressed file. The job stops at a damaged record and resumes after its repair.
 */
public final class CompressionJob {
    /** See journal/segment-compression.md for the alternatives. */
    private static final int ZSTD_LEVEL = 1;

    private final SegmentDirectory directory;
    private final String temporaryName;
    private final long segmentPosition;
    private final long endPosition;
    private final BlockIndex index;
    private final RecordBuffer records;
    private final byte[] block;
    private final byte[] frame;
    private final RecordBuffer spanningRecord = new RecordBuffer(LogRecord.MAX_LENGTH);
    private long recordPosition;
    private boolean hasSpanningRecord;
    private int blockNumber;
    private int blockLength;

    /** {@code recordPosition} is the start of the record that holds the byte at {@code segmentPosition}. */
    public CompressionJob(SegmentDirectory directory, long segmentPosition, long recordPosition) {
        this.directory = directory;
        this.temporaryName = directory.getTemporaryName("compressing");
        this.segmentPosition = segmentPosition;
        this.endPosition = segmentPosition + directory.getSegmentLength();
        this.recordPosition = recordPosition;
        this.index = BlockIndex.create(directory.getSegmentLength(), directory.findIdentity());
        this.block = new byte[Math.min(directory.getSegmentLength(), BlockIndex.BLOCK_LENGTH)];
        this.frame = new byte[(int) Zstd.compressBound(block.length)];
        this.records = new RecordBuffer(block.length + LogRecord.MAX_LENGTH);
        deleteTemporaryFile();
    }

    /**
     * Returns the job for the next segment. It does not read this one, which may be in an unavailable archive by then.
     */
    public CompressionJob createSuccessor() {
        CompressionJob successor = new CompressionJob(directory, endPosition, recordPosition);
        if (hasSpanningRecord) {
            successor.keepSpanningRecord(spanningRecord.getRecord(0));
        }
        return successor;
    }

    public long getSegmentPosition() {
        return segmentPosition;
    }

    /** Returns the position of the next record to read. */
    public long getRecordPosition() {
        return recordPosition;
    }

    /** Frees the space of an unfinished job. */
    public void deleteTemporaryFile() {
        directory.getDisk().delete(temporaryName);
    }

    /** Returns true once the compressed file is durable, or false if the next record is damaged. */
    public boolean compressRecords() {
        Disk disk = directory.getDisk();
        try (SegmentFiles source = new SegmentFiles(directory);
                DiskFile target = disk.open(temporaryName);
                ZstdCompressCtx compressor =
                        new ZstdCompressCtx().setLevel(ZSTD_LEVEL).setChecksum(true)) {
            if (hasSpanningRecord) {
                copyRecord(spanningRecord.getRecord(0), compressor, target);
            }
            while (getCopiedPosition() < endPosition) {
                int length = records.load(source, recordPosition, Long.MAX_VALUE);
                if (length == 0) {
                    return false;
                }
                for (int offset = 0; offset < length && getCopiedPosition() < endPosition; ) {
                    LogRecord record = records.getRecord(offset);
                    copyRecord(record, compressor, target);
                    offset += record.getLength();
                }
            }
            index.writeTo(target, segmentPosition, recordPosition);
            target.sync();
        }
        disk.rename(temporaryName, directory.getCompressedName(segmentPosition));
        disk.syncDirectory();
        return true;
    }

    private long getCopiedPosition() {
        return segmentPosition + (long) blockNumber * block.length + blockLength;
    }

    private void copyRecord(LogRecord record, ZstdCompressCtx compressor, DiskFile target) {
        long limitPosition = Math.min(record.getEndPosition(), endPosition);
        for (long position = getCopiedPosition(); position < limitPosition; position = getCopiedPosition()) {
            int length = (int) Math.min(limitPosition - position, block.length - blockLength);
            record.getBuffer()
                    .getBytes(record.getOffset() + (int) (position - recordPosition), block, blockLength, length);
            blockLength += length;
            if (blockLength == block.length || position + length == endPosition) {
                writeBlock(compressor, target);
            }
        }
        hasSpanningRecord = false;
        if (record.getEndPosition() <= endPosition) {
            recordPosition = record.getEndPosition();
        } else {
            keepSpanningRecord(record);
        }
    }

    private void keepSpanningRecord(LogRecord record) {
        spanningRecord.getBuffer().putBytes(0, record.getBuffer(), record.getOffset(), record.getLength());
        hasSpanningRecord = true;
    }

    private void writeBlock(ZstdCompressCtx compressor, DiskFile target) {
        int frameLength = compressor.compressByteArray(frame, 0, frame.length, block, 0, blockLength);
        int fileOffset = index.getStartOffset(blockNumber);
        target.write(ByteBuffer.wrap(frame, 0, frameLength), fileOffset);
        index.setEndOffset(blockNumber, fileOffset + frameLength);
        blockLength = 0;
        blockNumber++;
    }
}
