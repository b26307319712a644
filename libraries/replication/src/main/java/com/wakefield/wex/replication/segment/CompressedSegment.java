package com.wakefield.wex.replication.segment;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.transport.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread's random access to a compressed segment. A read decompresses only the blocks that it overlaps. */
public final class CompressedSegment implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CompressedSegment.class);
    private static final int NO_BLOCK = -1;

    private final DiskFile file;
    private final BlockIndex index;
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    private final byte[] block;
    private final byte[] frame;
    private int loadedBlockNumber = NO_BLOCK;
    private int loadedLength;

    private CompressedSegment(DiskFile file, BlockIndex index, int segmentLength) {
        this.file = file;
        this.index = index;
        this.block = new byte[Math.min(segmentLength, BlockIndex.BLOCK_LENGTH)];
        this.frame = new byte[(int) Zstd.compressBound(block.length)];
    }

    /**
     * Takes ownership of {@code file}. Returns null if its index is damaged, or names another identity than
     * {@code expected}.
     */
    static @Nullable CompressedSegment open(
            DiskFile file, long segmentPosition, int segmentLength, Optional<DataIdentity> expected) {
        BlockIndex index = null;
        try {
            index = BlockIndex.readFrom(file, segmentPosition, segmentLength);
            if (index != null
                    && expected.isPresent()
                    && !index.findIdentity().orElse(expected.get()).equals(expected.get())) {
                LOG.warn(
                        "ignoring the compressed segment at position {}, which belongs to {}",
                        segmentPosition,
                        index.findIdentity().orElseThrow());
                index = null;
            }
            return index == null ? null : new CompressedSegment(file, index, segmentLength);
        } finally {
            if (index == null) {
                file.close();
            }
        }
    }

    /** Returns the position of the record that holds the first byte of the next segment. */
    public long getNextRecordPosition() {
        return index.getNextRecordPosition();
    }

    /** Fills {@code destination} from {@code segmentOffset}, up to the first damaged block. Returns the length read. */
    int read(ByteBuffer destination, int segmentOffset) {
        int offset = segmentOffset;
        while (destination.hasRemaining()) {
            int blockOffset = offset % BlockIndex.BLOCK_LENGTH;
            int length = Math.min(destination.remaining(), loadBlock(offset / BlockIndex.BLOCK_LENGTH) - blockOffset);
            if (length <= 0) {
                break;
            }
            destination.put(block, blockOffset, length);
            offset += length;
        }
        return offset - segmentOffset;
    }

    /**
     * Writes the raw segment to {@code target}, leaving a gap for each damaged block. Returns whether there is none.
     */
    boolean copyIntactBlocks(DiskFile target) {
        boolean complete = true;
        for (int blockNumber = 0; blockNumber < index.getBlockCount(); blockNumber++) {
            int length = loadBlockIfReadable(blockNumber);
            complete &= length > 0;
            target.write(ByteBuffer.wrap(block, 0, length), (long) blockNumber * BlockIndex.BLOCK_LENGTH);
        }
        return complete;
    }

    /** Fills {@code destination} with the file's own bytes from {@code fileOffset}, and returns the length read. */
    public int readFile(ByteBuffer destination, long fileOffset) {
        return file.read(destination, fileOffset);
    }

    /** Returns whether every block has the right checksum. */
    public boolean isIntact() {
        return IntStream.range(0, index.getBlockCount()).allMatch(blockNumber -> loadBlock(blockNumber) > 0);
    }

    @Override
    public void close() {
        decompressor.close();
        file.close();
    }

    private int loadBlockIfReadable(int blockNumber) {
        try {
            return loadBlock(blockNumber);
        } catch (UncheckedIOException e) {
            return 0;
        }
    }

    /** Returns the uncompressed length of the block, or 0 if it is damaged. */
    private int loadBlock(int blockNumber) {
        if (blockNumber != loadedBlockNumber) {
            int fileOffset = index.getStartOffset(blockNumber);
            try {
                int frameLength =
                        file.read(ByteBuffer.wrap(frame, 0, index.getEndOffset(blockNumber) - fileOffset), fileOffset);
                loadedLength = decompressor.decompressByteArray(block, 0, block.length, frame, 0, frameLength);
            } catch (ZstdException e) {
                loadedLength = 0;
            }
            loadedBlockNumber = blockNumber;
        }
        return loadedLength;
    }
}
