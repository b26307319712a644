package com.wakefield.wex.partition.trades;

import com.wakefield.wex.partition.reports.ReportBlock;
import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.replication.log.OutputAppender;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The reports of the day's trades, of all sessions and in the journal's order. They are a second copy in the output
 * log, so they are replicated, repaired and backed up with it. A block has the layout of a {@link ReportBlock} without
 * a link, and fills a record, since each read of one decompresses 64 KiB.
 */
public final class TradeLog {
    /** The report count of a day that an earlier release began. Its replicas have stored the output without trades. */
    public static final long NOT_RECORDED = -1;

    private static final int FIRST_RECORDED_ENTRY_VERSION = 4;
    private static final int FILLED = ReportType.FILLED.value();
    private static final int BROKEN = ReportType.BROKEN.value();

    // The buffer has the fields of the block's last report, or zeros, and then the block.
    private static final int BLOCK_OFFSET = ReportDecoder.BLOCK_LENGTH;
    private static final int REPORTS_OFFSET = BLOCK_OFFSET + ReportBlock.HEADER_LENGTH;

    private final UnsafeBuffer buffer =
            new UnsafeBuffer(ByteBuffer.allocateDirect(BLOCK_OFFSET + LogRecord.MAX_LENGTH - LogRecord.HEADER_LENGTH));
    private final LongArrayList blockPositions = new LongArrayList();
    private int endOffset = REPORTS_OFFSET;
    private long reportCount = NOT_RECORDED;

    /** Call this before the reports of {@code entry}. */
    public void onEntry(LogRecord entry) {
        if (entry.getPosition() == 0 && entry.getFormatVersion() >= FIRST_RECORDED_ENTRY_VERSION) {
            reportCount = 0;
        }
    }

    /** Returns whether reports whose type has the wire value {@code reportType} are about a trade. */
    public static boolean isTradeReport(int reportType) {
        return reportType == FILLED || reportType == BROKEN;
    }

    /** Adds the report whose frame is at {@code frameOffset}, which must be about a trade. */
    public void recordReport(byte[] frames, int frameOffset, OutputAppender output) {
        if (reportCount == NOT_RECORDED) {
            return;
        }
        reportCount++;
        endOffset += ReportBlock.encodeReport(
                frames, frameOffset, buffer.addressOffset(), buffer.addressOffset() + endOffset);
        if (buffer.capacity() - endOffset < ReportBlock.MAX_REPORT_LENGTH) {
            blockPositions.addLong(output.append(buffer, BLOCK_OFFSET, endOffset - BLOCK_OFFSET));
            buffer.setMemory(0, BLOCK_OFFSET, (byte) 0);
            endOffset = REPORTS_OFFSET;
        }
    }

    public long getReportCount() {
        return reportCount;
    }

    /** Passes on every report, or throws an IllegalStateException. This blocks. */
    public void readReports(SegmentFiles outputFiles, ReportListener listener) {
        if (reportCount == NOT_RECORDED) {
            throw new IllegalStateException("an earlier release began this day, so only its journal has the trades");
        }
        DeltaCodec codec = ReportBlock.createCodec();
        RecordBuffer records = new RecordBuffer(LogRecord.MAX_LENGTH);
        blockPositions.forEachLong(position -> {
            if (records.load(outputFiles, position, Long.MAX_VALUE) == 0) {
                throw new IllegalStateException("the output log has no intact record at position " + position);
            }
            LogRecord record = records.getRecord(0);
            new ReportBlock(record.getBuffer(), record.getPayloadOffset(), record.getPayloadLength())
                    .decode(codec, listener);
        });
        new ReportBlock(buffer, BLOCK_OFFSET, endOffset - BLOCK_OFFSET).decode(codec, listener);
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeLong(reportCount);
        output.writeInt(blockPositions.size());
        for (int index = 0; index < blockPositions.size(); index++) {
            output.writeLong(blockPositions.getLong(index));
        }
        output.writeInt(endOffset);
        output.write(copyBytes(0));
    }

    public void readFrom(DataInput input) throws IOException {
        reportCount = input.readLong();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            blockPositions.addLong(input.readLong());
        }
        endOffset = input.readInt();
        Objects.checkFromIndexSize(endOffset, ReportBlock.MAX_REPORT_LENGTH, buffer.capacity());
        byte[] bytes = new byte[endOffset];
        input.readFully(bytes);
        buffer.putBytes(0, bytes);
    }

    int getSealedBlockCount() {
        return blockPositions.size();
    }

    /** Returns the position of a sealed block in the output log. */
    long getBlockPosition(int blockIndex) {
        return blockPositions.getLong(blockIndex);
    }

    byte[] copyOpenBlock() {
        return copyBytes(BLOCK_OFFSET);
    }

    private byte[] copyBytes(int startOffset) {
        byte[] bytes = new byte[endOffset - startOffset];
        buffer.getBytes(startOffset, bytes);
        return bytes;
    }
}
