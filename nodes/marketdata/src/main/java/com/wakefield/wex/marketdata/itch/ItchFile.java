package com.wakefield.wex.marketdata.itch;

import static com.wakefield.wex.marketdata.itch.ItchBlocks.BLOCK_LENGTH;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.stream.LongStream;
import org.agrona.CloseHelper;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The stored {@link ItchBlocks} of a session: one Zstandard frame per block in {@link #NAME}, and each frame's end
 * offset (8 bytes, big-endian) in {@link #INDEX_NAME}, which a sync brings up to date. Without an index, the blocks are
 * uncompressed, as earlier releases wrote them. One thread may append while others read earlier blocks. Every method
 * blocks.
 */
final class ItchFile implements AutoCloseable {
    static final String NAME = "itch.log";
    static final String INDEX_NAME = "itch.index";

    /** The two files of one session. */
    record Names(String frames, String index) {
        static final Names ORDERS = new Names(NAME, INDEX_NAME);
        static final Names TRADES = new Names("trades.log", "trades.index");
    }

    /** The fastest level that is no worse than level 1. See journal/day-length.md. */
    private static final int ZSTD_LEVEL = -1;

    private static final int MAX_FRAME_LENGTH = (int) Zstd.compressBound(BLOCK_LENGTH);

    private final String name;
    private final DiskFile frames;
    private final @Nullable DiskFile index;

    /** Guarded by this object. */
    private final LongArrayList endOffsets = new LongArrayList();

    // Only the appending thread uses these.
    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
    private final byte[] appendedBlock = new byte[BLOCK_LENGTH];
    private final byte[] appendedFrame = new byte[MAX_FRAME_LENGTH];
    private long indexedBlockCount;

    private ItchFile(String name, DiskFile frames, @Nullable DiskFile index) {
        this.name = name;
        this.frames = frames;
        this.index = index;
    }

    /** Opens the synced blocks. */
    static ItchFile openReadOnly(Disk disk) {
        return openReadOnly(disk, Names.ORDERS);
    }

    static ItchFile openReadOnly(Disk disk, Names names) {
        ItchFile file = new ItchFile(
                names.frames,
                disk.openReadOnly(names.frames)
                        .orElseThrow(() -> new UncheckedIOException(new NoSuchFileException(names.frames))),
                disk.openReadOnly(names.index).orElse(null));
        if (file.index != null) {
            file.loadIndex(file.index);
        }
        return file;
    }

    /**
     * Discards all but the first {@code blockCount} blocks, which must be compressed and synced. Later accesses go to
     * {@code pacedDisk}, a view of {@code disk}.
     */
    static ItchFile openForAppend(Disk disk, Disk pacedDisk, long blockCount) {
        return openForAppend(disk, pacedDisk, Names.ORDERS, blockCount);
    }

    static ItchFile openForAppend(Disk disk, Disk pacedDisk, Names names, long blockCount) {
        try (DiskFile unpacedFrames = disk.open(names.frames);
                DiskFile unpacedIndex = disk.open(names.index)) {
            ItchFile file = new ItchFile(names.frames, pacedDisk.open(names.frames), pacedDisk.open(names.index));
            unpacedIndex.truncate(blockCount * Long.BYTES);
            file.loadIndex(unpacedIndex);
            unpacedFrames.truncate(file.getStartOffset(blockCount));
            return file;
        }
    }

    /** Appends the sealed {@code block}, whatever its position and limit. */
    void appendBlock(ByteBuffer block) {
        block.duplicate().clear().get(appendedBlock);
        int length = compressor.compressByteArray(appendedFrame, 0, MAX_FRAME_LENGTH, appendedBlock, 0, BLOCK_LENGTH);
        long startOffset = getStartOffset(getBlockCount());
        frames.write(ByteBuffer.wrap(appendedFrame, 0, length), startOffset);
        addEndOffset(startOffset + length);
    }

    /**
     * Fills {@code destination} with {@code blockCount} blocks from one read, and returns how many precede the first
     * that is missing or cannot be decompressed. {@code buffer} is from {@link #allocateBuffer}.
     */
    int readBlocks(long startIndex, int blockCount, byte[] buffer, byte[] destination) {
        if (index == null) {
            return frames.read(ByteBuffer.wrap(destination, 0, blockCount * BLOCK_LENGTH), startIndex * BLOCK_LENGTH)
                    / BLOCK_LENGTH;
        }
        int[] frameEnds = listFrameEnds(startIndex, blockCount);
        if (frameEnds.length == 0) {
            return 0;
        }
        int length =
                frames.read(ByteBuffer.wrap(buffer, 0, frameEnds[frameEnds.length - 1]), getStartOffset(startIndex));
        int count = 0;
        try (ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
            for (int offset = 0; count < frameEnds.length && frameEnds[count] <= length; offset = frameEnds[count++]) {
                if (decompressor.decompressByteArray(
                                destination,
                                count * BLOCK_LENGTH,
                                BLOCK_LENGTH,
                                buffer,
                                offset,
                                frameEnds[count] - offset)
                        != BLOCK_LENGTH) {
                    break;
                }
            }
            return count;
        } catch (ZstdException e) {
            return count;
        }
    }

    String getName() {
        return name;
    }

    static byte[] allocateBuffer(int blockCount) {
        return new byte[blockCount * MAX_FRAME_LENGTH];
    }

    void sync() {
        ByteBuffer offsets = ByteBuffer.allocate((int) (getBlockCount() - indexedBlockCount) * Long.BYTES);
        long fileOffset = indexedBlockCount * Long.BYTES;
        while (offsets.hasRemaining()) {
            offsets.putLong(getStartOffset(++indexedBlockCount));
        }
        Objects.requireNonNull(index).write(offsets.flip(), fileOffset);
        frames.sync();
        index.sync();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(frames, index, compressor);
    }

    /** Returns the ends of the frames, from the start of the first, up to one that the index lacks or has wrong. */
    private int[] listFrameEnds(long startIndex, int blockCount) {
        return LongStream.range(startIndex, Math.min(startIndex + blockCount, getBlockCount()))
                .takeWhile(blockIndex -> {
                    long startOffset = getStartOffset(blockIndex);
                    long length = getStartOffset(blockIndex + 1) - startOffset;
                    return startOffset >= 0
                            && startOffset < frames.getSize()
                            && length > 0
                            && length <= MAX_FRAME_LENGTH;
                })
                .mapToInt(blockIndex -> (int) (getStartOffset(blockIndex + 1) - getStartOffset(startIndex)))
                .toArray();
    }

    private void loadIndex(DiskFile source) {
        ByteBuffer offsets = ByteBuffer.allocate(Math.toIntExact(source.getSize()));
        source.read(offsets, 0);
        for (offsets.flip(); offsets.remaining() >= Long.BYTES; indexedBlockCount++) {
            addEndOffset(offsets.getLong());
        }
    }

    private synchronized void addEndOffset(long fileOffset) {
        endOffsets.addLong(fileOffset);
    }

    private synchronized long getBlockCount() {
        return endOffsets.size();
    }

    private synchronized long getStartOffset(long blockIndex) {
        return blockIndex == 0 ? 0 : endOffsets.getLong((int) blockIndex - 1);
    }
}
