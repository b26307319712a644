package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.config.cluster.ClusterDay;
import java.nio.ByteBuffer;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;

/**
 * The format of a block of the {@link ItchLog}. A binary search over the blocks finds any sequence number. Any thread
 * may use an instance.
 *
 * <pre>
 * offset  size  field (big-endian)
 *      0     4  CRC-32C of the rest of the block
 *      4     4  format version
 *      8     8  cluster ID
 *     16     4  day counter
 *     20     4  partition
 *     24     8  sequence number of the first packet
 *     32     8  sequence number after the last packet
 *     40     4  end offset of the last packet
 *     44     -  whole packets, then padding
 * </pre>
 */
record ItchBlocks(ClusterDay day, int partition) {
    static final int BLOCK_LENGTH = 64 * 1024;
    static final int HEADER_LENGTH = 44;

    private static final int FORMAT_VERSION = 2;
    private static final int VERSION_OFFSET = 4;
    private static final int CLUSTER_ID_OFFSET = 8;
    private static final int DAY_COUNTER_OFFSET = 16;
    private static final int PARTITION_OFFSET = 20;
    private static final int FIRST_SEQUENCE_OFFSET = 24;
    private static final int NEXT_SEQUENCE_OFFSET = 32;
    private static final int END_OFFSET = 40;

    /** Empties {@code block}, and positions it for its first packet. */
    void startBlock(ByteBuffer block, long firstSequence) {
        block.clear()
                .position(HEADER_LENGTH)
                .putInt(VERSION_OFFSET, FORMAT_VERSION)
                .putLong(CLUSTER_ID_OFFSET, day.clusterId())
                .putInt(DAY_COUNTER_OFFSET, day.dayCounter())
                .putInt(PARTITION_OFFSET, partition)
                .putLong(FIRST_SEQUENCE_OFFSET, firstSequence);
    }

    /** Completes the header of {@code block}, whose position is the end of its last packet. */
    static void sealBlock(ByteBuffer block, long nextSequence) {
        block.putLong(NEXT_SEQUENCE_OFFSET, nextSequence).putInt(END_OFFSET, block.position());
        block.putInt(0, computeChecksum(block));
    }

    /** Returns whether {@code block} is intact, and of this cluster, day and partition. */
    boolean isValid(ByteBuffer block) {
        return getChecksum(block) == computeChecksum(block)
                && block.getInt(VERSION_OFFSET) == FORMAT_VERSION
                && block.getLong(CLUSTER_ID_OFFSET) == day.clusterId()
                && block.getInt(DAY_COUNTER_OFFSET) == day.dayCounter()
                && block.getInt(PARTITION_OFFSET) == partition;
    }

    static int getChecksum(ByteBuffer block) {
        return block.getInt(0);
    }

    static long getFirstSequence(ByteBuffer block) {
        return block.getLong(FIRST_SEQUENCE_OFFSET);
    }

    static long getNextSequence(ByteBuffer block) {
        return block.getLong(NEXT_SEQUENCE_OFFSET);
    }

    static int getEndOffset(ByteBuffer block) {
        return block.getInt(END_OFFSET);
    }

    /**
     * Returns the index of the last block that starts at or before {@code sequence}, or {@code firstIndex}, which is
     * not read.
     */
    static long findBlock(long sequence, long firstIndex, long lastIndex, LongFunction<ByteBuffer> blocksByIndex) {
        long lowIndex = firstIndex;
        long highIndex = lastIndex;
        while (lowIndex < highIndex) {
            long middleIndex = (lowIndex + highIndex + 1) / 2;
            if (getFirstSequence(blocksByIndex.apply(middleIndex)) <= sequence) {
                lowIndex = middleIndex;
            } else {
                highIndex = middleIndex - 1;
            }
        }
        return lowIndex;
    }

    /** Returns the offset of the packet with {@code sequence}, which is in {@code block} or directly follows it. */
    static int findPacket(ByteBuffer block, long sequence) {
        int offset = HEADER_LENGTH;
        for (long skipped = getFirstSequence(block); skipped < sequence; skipped++) {
            offset += SoupPackets.getPacketLength(block, offset);
        }
        return offset;
    }

    private static int computeChecksum(ByteBuffer block) {
        CRC32C checksum = new CRC32C();
        checksum.update(block.slice(VERSION_OFFSET, BLOCK_LENGTH - VERSION_OFFSET));
        return (int) checksum.getValue();
    }
}
