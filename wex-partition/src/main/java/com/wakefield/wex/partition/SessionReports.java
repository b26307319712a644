package com.wakefield.wex.partition;

import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.replication.log.OutputAppender;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.collections.LongArrayList;

/**
 * The index of one session's reports. Full blocks are in the output log, each linked to its predecessor. Memory holds
 * the open block and the position of every {@link #BLOCKS_PER_GROUP}th block, so a replay reads only the session's own
 * data.
 */
final class SessionReports {
    private static final int BLOCKS_PER_GROUP = 32;

    private final DeltaCodec codec = ReportBlock.createCodec();
    private final ReportBlock openBlock = new ReportBlock();
    private final LongArrayList groupEndPositions = new LongArrayList();
    private long reportCount;

    long getSealedBlockCount() {
        return reportCount / ReportBlock.CAPACITY;
    }

    ReportBlock getOpenBlock() {
        return openBlock;
    }

    /** Reads the memory that the next {@link #add} needs, and returns a meaningless value. */
    long loadCacheLines() {
        return codec.loadCacheLines() + openBlock.loadCacheLines();
    }

    void add(ReportDecoder report, OutputAppender output) {
        openBlock.add(report, codec);
        if (++reportCount % ReportBlock.CAPACITY == 0) {
            long position = openBlock.seal(output);
            codec.reset();
            if (getSealedBlockCount() % BLOCKS_PER_GROUP == 0) {
                groupEndPositions.addLong(position);
            }
        }
    }

    /** Returns the sealed blocks from the one that holds {@code reportSequence} to the end of its group. */
    BlockRange findBlocks(long reportSequence) {
        long firstBlockIndex = (reportSequence - 1) / ReportBlock.CAPACITY;
        int groupIndex = (int) (firstBlockIndex / BLOCKS_PER_GROUP);
        if (groupIndex < groupEndPositions.size()) {
            return new BlockRange(
                    firstBlockIndex, (groupIndex + 1L) * BLOCKS_PER_GROUP, groupEndPositions.getLong(groupIndex));
        }
        return new BlockRange(firstBlockIndex, getSealedBlockCount(), openBlock.getPreviousPosition());
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(reportCount);
        for (int index = 0; index < groupEndPositions.size(); index++) {
            output.writeLong(groupEndPositions.getLong(index));
        }
        openBlock.writeTo(output);
    }

    void readFrom(DataInput input) throws IOException {
        reportCount = input.readLong();
        while (groupEndPositions.size() < getSealedBlockCount() / BLOCKS_PER_GROUP) {
            groupEndPositions.addLong(input.readLong());
        }
        openBlock.readFrom(input);
        openBlock.decode(codec, report -> {});
    }
}
