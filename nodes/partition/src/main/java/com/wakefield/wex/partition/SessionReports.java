package com.wakefield.wex.partition;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The index of one session's reports. Full blocks are in the output log, each linked to its predecessor. Memory holds
 * the position of every {@link #BLOCKS_PER_GROUP}th block, so a replay reads only the session's own data.
 */
final class SessionReports {
    private static final int BLOCKS_PER_GROUP = 32;

    private final LongArrayList groupEndPositions = new LongArrayList();

    /** A gateway verifies the report from which a stream resumes. For an up-to-date stream that must need no disk. */
    private final UnsafeBuffer lastSealedFrame = Reports.allocateFrame(new ReportEncoder());

    private long sealedBlockCount;
    private long lastBlockPosition;

    static long getBlockIndex(long reportSequence) {
        return (Recoveries.getOrdinal(reportSequence) - 1) / ReportBlock.CAPACITY;
    }

    long getSealedBlockCount() {
        return sealedBlockCount;
    }

    void addSealedBlock(long position) {
        lastBlockPosition = position;
        if (++sealedBlockCount % BLOCKS_PER_GROUP == 0) {
            groupEndPositions.addLong(position);
        }
    }

    void setLastSealedReport(ReportDecoder report) {
        lastSealedFrame.putBytes(
                0, report.buffer(), report.offset() - Frame.HEADER_LENGTH, Reports.getFrameLength(report));
    }

    /** Returns a copy of the last report of the newest sealed block. Its fields are 0 if it is unknown. */
    ReportDecoder copyLastSealedReport() {
        return Reports.decodeFrame(lastSealedFrame.byteArray().clone());
    }

    /** Returns whether {@code reportSequence} is the last of the newest sealed block. */
    boolean endsSealedBlocks(long reportSequence) {
        return Recoveries.getOrdinal(reportSequence) == sealedBlockCount * ReportBlock.CAPACITY;
    }

    /** Returns the sealed blocks from the one that holds {@code reportSequence} to the end of its group. */
    BlockRange findBlocks(long reportSequence) {
        long firstBlockIndex = getBlockIndex(reportSequence);
        int groupIndex = (int) (firstBlockIndex / BLOCKS_PER_GROUP);
        if (groupIndex < groupEndPositions.size()) {
            return new BlockRange(
                    firstBlockIndex, (groupIndex + 1L) * BLOCKS_PER_GROUP, groupEndPositions.getLong(groupIndex));
        }
        return new BlockRange(firstBlockIndex, getSealedBlockCount(), lastBlockPosition);
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(sealedBlockCount);
        for (int index = 0; index < groupEndPositions.size(); index++) {
            output.writeLong(groupEndPositions.getLong(index));
        }
        output.writeLong(lastBlockPosition);
    }

    void writeLastSealedReport(DataOutput output) throws IOException {
        int length = Frame.readLength(lastSealedFrame, 0);
        output.writeByte(length - Reports.MIN_FRAME_LENGTH);
        output.write(lastSealedFrame.byteArray(), Frame.HEADER_LENGTH, length - Frame.HEADER_LENGTH);
    }

    void readLastSealedReport(DataInput input, boolean hasAttributesLength) throws IOException {
        int attributesLength = hasAttributesLength ? input.readUnsignedByte() : 0;
        Frame.encode(new ReportEncoder(), lastSealedFrame, 0, attributesLength);
        input.readFully(
                lastSealedFrame.byteArray(), Frame.HEADER_LENGTH, ReportDecoder.BLOCK_LENGTH + attributesLength);
    }

    void readFrom(DataInput input) throws IOException {
        sealedBlockCount = input.readLong();
        while (groupEndPositions.size() < getSealedBlockCount() / BLOCKS_PER_GROUP) {
            groupEndPositions.addLong(input.readLong());
        }
        lastBlockPosition = input.readLong();
    }
}
