package com.wakefield.wex.partition.reports;

import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.segment.SegmentFiles;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/**
 * The index of one session's reports. Full blocks are in the output log, each linked to its predecessor. Memory holds
 * the position of every {@link #BLOCKS_PER_GROUP}th block, so a replay reads only the session's own data.
 */
public final class SessionReports {
    private static final int BLOCKS_PER_GROUP = 32;

    private final LongArrayList groupEndPositions = new LongArrayList();

    private long sealedBlockCount;
    private long lastBlockPosition;

    static long getBlockIndex(long reportSequence) {
        return (Recoveries.getOrdinal(reportSequence) - 1) / ReportBlock.CAPACITY;
    }

    public long getSealedBlockCount() {
        return sealedBlockCount;
    }

    public void addSealedBlock(long position) {
        lastBlockPosition = position;
        if (++sealedBlockCount % BLOCKS_PER_GROUP == 0) {
            groupEndPositions.addLong(position);
        }
    }

    /** Returns the sealed blocks from the one that holds {@code reportSequence} to the end of its group. */
    public BlockRange findBlocks(long reportSequence) {
        long firstBlockIndex = getBlockIndex(reportSequence);
        int groupIndex = (int) (firstBlockIndex / BLOCKS_PER_GROUP);
        if (groupIndex < groupEndPositions.size()) {
            return new BlockRange(
                    firstBlockIndex, (groupIndex + 1L) * BLOCKS_PER_GROUP, groupEndPositions.getLong(groupIndex));
        }
        return new BlockRange(firstBlockIndex, getSealedBlockCount(), lastBlockPosition);
    }

    /**
     * Passes the sealed blocks to {@code consumer}, oldest first, and returns false if the output log lacks one. This
     * blocks.
     */
    public boolean readSealedBlocks(SegmentFiles outputFiles, Consumer<ReportBlock> consumer) {
        return IntStream.range(0, getGroupCount())
                .allMatch(groupIndex -> readGroup(outputFiles, groupIndex, BLOCKS_PER_GROUP, consumer));
    }

    /** Like {@link #readSealedBlocks}, for the last {@code maxBlockCount} blocks of one group. */
    public boolean readGroup(
            SegmentFiles outputFiles, int groupIndex, int maxBlockCount, Consumer<ReportBlock> consumer) {
        long startIndex = (long) groupIndex * BLOCKS_PER_GROUP;
        long endIndex = Math.min(sealedBlockCount, startIndex + BLOCKS_PER_GROUP);
        BlockRange range = findBlocks(Math.max(startIndex, endIndex - maxBlockCount) * ReportBlock.CAPACITY + 1);
        if (!range.loadFromDisk(outputFiles)) {
            return false;
        }
        range.getBlocks().forEach(consumer);
        return true;
    }

    /** Returns the position of the last block of a group. */
    public long getLastPosition(int groupIndex) {
        return groupIndex < groupEndPositions.size() ? groupEndPositions.getLong(groupIndex) : lastBlockPosition;
    }

    public int getGroupCount() {
        return (int) ((sealedBlockCount + BLOCKS_PER_GROUP - 1) / BLOCKS_PER_GROUP);
    }

    /** Returns an index of the present blocks for another thread. */
    public SessionReports copyIndex() {
        SessionReports copy = new SessionReports();
        copy.groupEndPositions.addAll(groupEndPositions);
        copy.sealedBlockCount = sealedBlockCount;
        copy.lastBlockPosition = lastBlockPosition;
        return copy;
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeLong(sealedBlockCount);
        for (int index = 0; index < groupEndPositions.size(); index++) {
            output.writeLong(groupEndPositions.getLong(index));
        }
        output.writeLong(lastBlockPosition);
    }

    public void readFrom(DataInput input) throws IOException {
        sealedBlockCount = input.readLong();
        while (groupEndPositions.size() < getSealedBlockCount() / BLOCKS_PER_GROUP) {
            groupEndPositions.addLong(input.readLong());
        }
        lastBlockPosition = input.readLong();
    }
}
