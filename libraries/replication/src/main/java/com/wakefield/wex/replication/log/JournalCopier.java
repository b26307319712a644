package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.disk.Disk;
import org.agrona.DirectBuffer;

/** Builds a journal in an empty directory from the intact entries of another, on the calling thread. */
public final class JournalCopier implements AutoCloseable {
    private final LogSizes sizes;
    private final SegmentFiles targetFiles;
    private final JournalIndex index;
    private final long startPosition;
    private final RecordBuffer batch = new RecordBuffer(RecordBuffer.BATCH_LENGTH + LogRecord.MAX_LENGTH);
    private int batchLength;

    public JournalCopier(Disk target, LogSizes sizes) {
        this(target, sizes, new JournalIndex());
    }

    /** Continues the journal in {@code target}, which {@code index} describes. */
    public JournalCopier(Disk target, LogSizes sizes, JournalIndex index) {
        this.index = index;
        this.startPosition = index.getEndPosition();
        this.sizes = sizes;
        this.targetFiles = new SegmentFiles(target, LogKind.JOURNAL, sizes);
    }

    /** Copies the next entries of {@code source} up to {@code endPosition}. Call this once, and first. */
    public void copyEntries(Disk source, long endPosition) {
        try (JournalReader reader = new JournalReader(new SegmentFiles(source, LogKind.JOURNAL, sizes), index)) {
            while (reader.getPosition() < endPosition) {
                LogRecord entry = reader.readEntry();
                if (entry == null) {
                    throw new IllegalStateException(
                            "the journal in " + source + " is damaged at position " + reader.getPosition());
                }
                batch.getBuffer().putBytes(batchLength, entry.getBuffer(), entry.getOffset(), entry.getLength());
                extendBatch(entry);
            }
        }
    }

    /** Adds an entry that holds the frames in {@code input}. */
    public void appendEntry(long epoch, long wallClockNs, DirectBuffer input) {
        batch.getBuffer().putBytes(batchLength + LogRecord.HEADER_LENGTH, input, 0, input.capacity());
        LogRecord entry = batch.seal(
                batchLength,
                ProtocolVersion.CURRENT,
                input.capacity(),
                index.getEndPosition(),
                epoch,
                wallClockNs,
                index.getLastChecksum());
        index.add(entry);
        extendBatch(entry);
    }

    /** Makes the new journal durable. */
    @Override
    public void close() {
        try (targetFiles) {
            writeBatch();
            targetFiles.sync(startPosition, index.getEndPosition());
        }
    }

    private void extendBatch(LogRecord entry) {
        batchLength += entry.getLength();
        if (batchLength >= RecordBuffer.BATCH_LENGTH) {
            writeBatch();
        }
    }

    private void writeBatch() {
        batch.store(targetFiles, 0, batchLength);
        batchLength = 0;
    }
}
