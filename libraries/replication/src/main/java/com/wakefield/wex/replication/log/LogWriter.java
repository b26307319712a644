package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.segment.CompressionJob;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.disk.Disk;
import java.nio.ByteBuffer;

/** Writes a log from position 0 on the calling thread, and compresses each segment once it is full. */
public final class LogWriter implements AutoCloseable {
    private final LogKind kind;
    private final SegmentDirectory directory;
    private final SegmentFiles files;
    private final JournalIndex index = new JournalIndex();
    private CompressionJob compressionJob;
    private long position;

    /** {@code disk} must have an {@code IdentityFile}, and no segment of this log. */
    public LogWriter(Disk disk, LogKind kind, LogSizes sizes) {
        this.kind = kind;
        this.directory = new SegmentDirectory(disk, kind, sizes);
        this.files = new SegmentFiles(directory);
        this.compressionJob = new CompressionJob(directory, 0, 0);
    }

    /** Appends the first {@code length} of {@code bytes}, or throws unless they are the log's next records, intact. */
    public void appendRecords(byte[] bytes, int length) {
        RecordBuffer records = new RecordBuffer(ByteBuffer.wrap(bytes));
        int validLength = records.getValidLength(0, length, position);
        if (validLength < length) {
            throw new IllegalStateException("the record at position " + (position + validLength) + " for "
                    + directory.getDisk() + " is damaged");
        }
        for (int offset = 0;
                kind == LogKind.JOURNAL && offset < length;
                offset += records.getRecord(offset).getLength()) {
            if (!index.add(records.getRecord(offset))) {
                throw new IllegalStateException("the entry at position " + (position + offset)
                        + " does not continue the journal in " + directory.getDisk());
            }
        }
        records.store(files, 0, length);
        position += length;
        while (compressionJob.getSegmentPosition() + directory.getSegmentLength() <= position) {
            compressSegment();
        }
    }

    /** Makes the log durable. */
    @Override
    public void close() {
        try (files) {
            files.sync(compressionJob.getSegmentPosition(), position);
            directory.getDisk().syncDirectory();
        }
    }

    private void compressSegment() {
        if (!compressionJob.compressRecords()) {
            throw new IllegalStateException(
                    "cannot read back position " + compressionJob.getRecordPosition() + " in " + directory.getDisk());
        }
        directory.recordTransition(compressionJob.getSegmentPosition());
        String rawName = directory.getRawName(compressionJob.getSegmentPosition());
        // A batch that ends with the segment has opened no later one.
        directory.getCurrentSegment().releaseFile(rawName);
        directory.getDisk().delete(rawName);
        compressionJob = compressionJob.createSuccessor();
    }
}
