package com.wakefield.wex.marketdata.itch;

import static com.wakefield.wex.marketdata.itch.ItchBlocks.BLOCK_LENGTH;

import com.wakefield.wex.transport.disk.IoScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * Reads the stored blocks of an {@link ItchLog} for one cursor. Its methods block, and throw
 * {@link UncheckedIOException} if a block is unreadable, damaged or foreign, or does not continue the previous one.
 */
final class ItchFileReader {
    private static final int BLOCKS_PER_READ = IoScheduler.CHUNK_LENGTH / BLOCK_LENGTH;

    private final ItchFile file;
    private final ItchBlocks format;
    private final byte[] frames = ItchFile.allocateBuffer(BLOCKS_PER_READ);
    private final ByteBuffer buffer = ByteBuffer.allocate(BLOCKS_PER_READ * BLOCK_LENGTH);

    /** Consecutive packets, which are valid until the next read, and the position after them. */
    record Chunk(ByteBuffer packets, long nextBlockIndex, long nextSequence) {}

    ItchFileReader(ItchFile file, ItchBlocks format) {
        this.file = file;
        this.format = format;
    }

    /** Returns the index of the block that has {@code sequence}, among the first {@code blockCount}. */
    long findBlock(long sequence, long blockCount) {
        return ItchBlocks.findBlock(sequence, 0, sequence == 1 ? 0 : blockCount - 1, this::readBlock);
    }

    /** Returns a view that is valid until the next read. */
    ByteBuffer readBlock(long blockIndex) {
        fillBuffer(blockIndex, 1);
        return getValidBlock(0, blockIndex);
    }

    /** Reads the packets from {@code sequence}, in a few of the blocks from {@code startIndex} to {@code endIndex}. */
    Chunk readChunk(long sequence, long startIndex, long endIndex) {
        int blockCount = (int) Math.min(BLOCKS_PER_READ, endIndex - startIndex);
        fillBuffer(startIndex, blockCount);
        long nextSequence = sequence;
        int packetsLength = 0;
        for (int index = 0; index < blockCount; index++) {
            ByteBuffer block = getValidBlock(index, startIndex + index);
            if (nextSequence < ItchBlocks.getFirstSequence(block) || nextSequence > ItchBlocks.getNextSequence(block)) {
                throw createException(startIndex + index, "does not have sequence number " + nextSequence);
            }
            int offset = ItchBlocks.findPacket(block, nextSequence);
            int length = ItchBlocks.getEndOffset(block) - offset;
            nextSequence = ItchBlocks.getNextSequence(block);
            System.arraycopy(buffer.array(), index * BLOCK_LENGTH + offset, buffer.array(), packetsLength, length);
            packetsLength += length;
        }
        return new Chunk(buffer.slice(0, packetsLength), startIndex + blockCount, nextSequence);
    }

    private void fillBuffer(long startIndex, int blockCount) {
        int readCount = file.readBlocks(startIndex, blockCount, frames, buffer.array());
        if (readCount < blockCount) {
            throw createException(startIndex + readCount, "is damaged or missing");
        }
    }

    private ByteBuffer getValidBlock(int bufferIndex, long blockIndex) {
        ByteBuffer block = buffer.slice(bufferIndex * BLOCK_LENGTH, BLOCK_LENGTH);
        if (!format.isValid(block)) {
            throw createException(blockIndex, "is damaged, or of another cluster, day or partition");
        }
        return block;
    }

    UncheckedIOException createException(long blockIndex, String problem) {
        String message = "block " + blockIndex + " of " + file.getName() + " " + problem;
        return new UncheckedIOException(message, new IOException(message));
    }
}
