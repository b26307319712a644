package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.DiskFile;
import com.wakefield.wex.transport.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The day's sequenced packets, as they go on the wire. Full blocks are in one file, which a worker writes, and recent
 * ones also in memory. Blocks have a fixed length, so a binary search over the file finds any sequence number and no
 * index is needed.
 *
 * <pre>
 * offset  size  field (big-endian)
 *      0     4  CRC-32C of the rest of the block
 *      4     4  format version
 *      8     8  sequence number of the first packet
 *     16     4  end offset of the last packet
 *     20     -  whole packets, then padding
 * </pre>
 */
final class ItchLog implements PacketSink, AutoCloseable {
    static final String FILE_NAME = "itch.log";
    private static final int FORMAT_VERSION = 1;
    private static final int BLOCK_LENGTH = 64 * 1024;
    private static final int VERSION_OFFSET = 4;
    private static final int FIRST_SEQUENCE_OFFSET = 8;
    private static final int END_OFFSET = 16;
    private static final int HEADER_LENGTH = 20;

    private static final int CACHED_BLOCK_COUNT = 64;

    private final DiskFile file;
    private final Worker writer;
    private final CachedBlock[] cachedBlocks = new CachedBlock[CACHED_BLOCK_COUNT];
    private final ByteBuffer openBlock = ByteBuffer.allocateDirect(BLOCK_LENGTH);
    private final ByteBuffer openBlockView = openBlock.duplicate();
    private final ByteBuffer storedBlock = ByteBuffer.allocateDirect(BLOCK_LENGTH);
    private final CRC32C checksum = new CRC32C();
    private long storedBlockCount;
    private long nextSequence = 1;

    /** Opens the file. The log is empty unless {@link #resumeAt} keeps some of it. */
    ItchLog(Disk disk, Worker writer) {
        this.file = disk.open(FILE_NAME);
        this.writer = writer;
        Arrays.setAll(cachedBlocks, index -> new CachedBlock());
        startBlock();
    }

    long getNextSequence() {
        return nextSequence;
    }

    boolean canResumeAt(ItchPosition position) {
        return file.getSize() >= position.blockCount() * BLOCK_LENGTH;
    }

    /** Discards the file's contents after {@code position}, and continues from there. */
    void resumeAt(ItchPosition position) {
        storedBlockCount = position.blockCount();
        nextSequence = position.nextSequence();
        file.truncate(storedBlockCount * BLOCK_LENGTH);
        startBlock();
    }

    /** Writes all blocks to the file, and returns the position after them. */
    ItchPosition flush() {
        if (openBlock.position() > HEADER_LENGTH) {
            storeBlock();
        }
        // Repeating the worker's writes is harmless, and avoids waiting for it.
        Arrays.stream(cachedBlocks).filter(block -> block.isQueued).forEach(CachedBlock::writeToFile);
        return new ItchPosition(storedBlockCount, nextSequence);
    }

    /** Makes the stored blocks durable. Any thread may call this. */
    void sync() {
        file.sync();
    }

    @Override
    public ByteBuffer claimPacket(int length) {
        if (openBlock.remaining() < length) {
            storeBlock();
        }
        nextSequence++;
        return openBlock;
    }

    /**
     * Opens a cursor at {@code sequence}, from 1 to {@link #getNextSequence}.
     *
     * @throws UncheckedIOException here or from the cursor, if a block is damaged
     */
    PacketCursor openCursor(long sequence) {
        long lowIndex = openBlock.getLong(FIRST_SEQUENCE_OFFSET) <= sequence ? storedBlockCount : 0;
        long highIndex = storedBlockCount;
        while (lowIndex < highIndex) {
            long middleIndex = (lowIndex + highIndex + 1) / 2;
            if (readBlock(middleIndex).getLong(FIRST_SEQUENCE_OFFSET) <= sequence) {
                lowIndex = middleIndex;
            } else {
                highIndex = middleIndex - 1;
            }
        }
        ByteBuffer block = readBlock(lowIndex);
        int offset = HEADER_LENGTH;
        for (long skipped = block.getLong(FIRST_SEQUENCE_OFFSET); skipped < sequence; skipped++) {
            offset += SoupPackets.getPacketLength(block, offset);
        }
        return new Cursor(sequence, lowIndex, offset);
    }

    @Override
    public void close() {
        file.close();
    }

    private void startBlock() {
        openBlock
                .clear()
                .position(HEADER_LENGTH)
                .putInt(VERSION_OFFSET, FORMAT_VERSION)
                .putLong(FIRST_SEQUENCE_OFFSET, nextSequence);
    }

    private void storeBlock() {
        openBlock.putInt(END_OFFSET, openBlock.position());
        openBlock.putInt(0, computeChecksum(openBlock));
        CachedBlock cachedBlock = getCachedBlock(storedBlockCount);
        if (cachedBlock.isQueued) {
            // The worker is behind by the whole cache, so the disk has to slow this thread.
            file.write(openBlock.clear(), storedBlockCount * BLOCK_LENGTH);
        } else {
            cachedBlock.queueOpenBlock();
        }
        storedBlockCount++;
        startBlock();
    }

    /** Returns a view of a block whose limit is the end of its last packet. */
    private ByteBuffer readBlock(long blockIndex) {
        if (blockIndex == storedBlockCount) {
            return openBlockView.limit(openBlock.position());
        }
        CachedBlock cachedBlock = getCachedBlock(blockIndex);
        if (cachedBlock.blockIndex == blockIndex) {
            return cachedBlock.view.limit(cachedBlock.bytes.getInt(END_OFFSET));
        }
        if (file.read(storedBlock.clear(), blockIndex * BLOCK_LENGTH) != BLOCK_LENGTH
                || storedBlock.getInt(0) != computeChecksum(storedBlock)
                || storedBlock.getInt(VERSION_OFFSET) != FORMAT_VERSION) {
            throw new UncheckedIOException(new IOException("block " + blockIndex + " of " + FILE_NAME
                    + " is damaged; restart the publisher with an empty data directory to rebuild it"));
        }
        return storedBlock.limit(storedBlock.getInt(END_OFFSET));
    }

    private int computeChecksum(ByteBuffer block) {
        checksum.reset();
        checksum.update(block.position(VERSION_OFFSET));
        return (int) checksum.getValue();
    }

    private CachedBlock getCachedBlock(long blockIndex) {
        return cachedBlocks[(int) (blockIndex % CACHED_BLOCK_COUNT)];
    }

    /** A copy of a full block, which does not change while it is queued for the worker. */
    private final class CachedBlock {
        private final ByteBuffer bytes = ByteBuffer.allocateDirect(BLOCK_LENGTH);
        private final ByteBuffer view = bytes.duplicate();
        private long blockIndex = -1;
        private boolean isQueued;

        void queueOpenBlock() {
            bytes.put(0, openBlock, 0, BLOCK_LENGTH);
            blockIndex = storedBlockCount;
            isQueued = true;
            writer.execute(this::writeToFile, () -> isQueued = false);
        }

        void writeToFile() {
            file.write(bytes.duplicate(), blockIndex * BLOCK_LENGTH);
        }
    }

    private final class Cursor implements PacketCursor {
        private final long firstSequence;
        private long blockIndex;
        private int offset;

        Cursor(long firstSequence, long blockIndex, int offset) {
            this.firstSequence = firstSequence;
            this.blockIndex = blockIndex;
            this.offset = offset;
        }

        @Override
        public long getFirstSequence() {
            return firstSequence;
        }

        @Override
        public ByteBuffer readBytes() {
            ByteBuffer block = readBlock(blockIndex).position(offset);
            if (blockIndex == storedBlockCount) {
                offset = block.limit();
                return block;
            }
            blockIndex++;
            offset = HEADER_LENGTH;
            return block.hasRemaining() ? block : readBytes();
        }
    }
}
