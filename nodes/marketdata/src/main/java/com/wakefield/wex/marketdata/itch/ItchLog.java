package com.wakefield.wex.marketdata.itch;

import static com.wakefield.wex.marketdata.itch.ItchBlocks.BLOCK_LENGTH;
import static com.wakefield.wex.marketdata.itch.ItchBlocks.HEADER_LENGTH;
import static java.util.Objects.requireNonNull;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The day's sequenced packets, as they go on the wire, in {@link ItchBlocks}. Recent blocks are in memory. One worker
 * compresses and writes the file and another reads it for the cursors that are further behind, so the event loop never
 * waits for the disk. A failed write or sync stops the publisher.
 */
final class ItchLog implements PacketSink, AutoCloseable {
    /** A third of a second at the peak rate. */
    private static final int MIN_CACHED_BLOCK_COUNT = 256;

    private static final int MAX_UNWRITTEN_BLOCK_COUNT = 512;
    private static final int UNKNOWN = -1;
    private static final ByteBuffer NO_PACKETS = ByteBuffer.allocate(0);

    private final ItchFile file;
    private final ItchBlocks format;
    private final Worker writeWorker;
    private final Worker readWorker;
    private final ItchFeed.StorageListener listener;

    /** The blocks from {@link #firstCachedIndex} to the open one. A sealed block changes only when it is recycled. */
    private final Long2ObjectHashMap<Block> cachedBlocks = new Long2ObjectHashMap<>();

    private ByteBuffer openBlock;
    private long firstCachedIndex;
    private long writtenBlockCount;
    private long sealedBlockCount;
    private long nextSequence;
    private int lastSealedChecksum;
    private boolean ended;

    /** A block boundary. {@code checksum} is that of the block before it. */
    record Position(long blockCount, long nextSequence, int checksum) {
        static final Position START = new Position(0, 1, 0);

        static Position read(DataInput input) throws IOException {
            return new Position(input.readLong(), input.readLong(), input.readInt());
        }

        void write(DataOutput output) throws IOException {
            output.writeLong(blockCount);
            output.writeLong(nextSequence);
            output.writeInt(checksum);
        }
    }

    private record Block(ByteBuffer bytes, ByteBuffer view) {}

    /** Opens the file, and discards its contents after {@code start}. */
    ItchLog(
            EventLoop loop,
            Disk disk,
            String nodeName,
            ItchBlocks format,
            Position start,
            ItchFeed.StorageListener listener) {
        this(loop, disk, ItchFile.Names.ORDERS, nodeName, format, start, listener);
    }

    ItchLog(
            EventLoop loop,
            Disk disk,
            ItchFile.Names names,
            String nodeName,
            ItchBlocks format,
            Position start,
            ItchFeed.StorageListener listener) {
        this.file =
                ItchFile.openForAppend(disk, loop.getIoScheduler().createPacedDisk(disk), names, start.blockCount());
        this.format = format;
        this.writeWorker = loop.createWorker(nodeName + "-itch-write");
        this.readWorker = loop.createWorker(nodeName + "-itch-read");
        this.listener = listener;
        this.firstCachedIndex = start.blockCount();
        this.writtenBlockCount = start.blockCount();
        this.sealedBlockCount = start.blockCount();
        this.nextSequence = start.nextSequence();
        this.lastSealedChecksum = start.checksum();
        this.openBlock = startBlock();
    }

    /**
     * Checks that the file has a valid block that ends at {@code position}, and throws an UncheckedIOException if not.
     */
    static void requirePosition(Disk disk, ItchFile.Names names, ItchBlocks format, Position position) {
        if (position.blockCount() > 0) {
            try (ItchFile file = ItchFile.openReadOnly(disk, names)) {
                ItchFileReader reader = new ItchFileReader(file, format);
                ByteBuffer block = reader.readBlock(position.blockCount() - 1);
                if (ItchBlocks.getChecksum(block) != position.checksum()) {
                    throw reader.createException(
                            position.blockCount() - 1, "has other messages than at the checkpoint");
                }
            }
        }
    }

    long getNextSequence() {
        return nextSequence;
    }

    /** Returns whether the disk is so far behind that the caller should stop appending. */
    boolean isBacklogged() {
        return sealedBlockCount - writtenBlockCount >= MAX_UNWRITTEN_BLOCK_COUNT;
    }

    Worker getReadWorker() {
        return readWorker;
    }

    /** Notes that no packet will follow. */
    void endSession() {
        ended = true;
    }

    /** Queues all packets for writing, and returns the position after them. */
    Position flush() {
        if (openBlock.position() > HEADER_LENGTH) {
            sealBlock();
        }
        return new Position(sealedBlockCount, nextSequence, lastSealedChecksum);
    }

    /** Makes the flushed packets durable, and then runs {@code onComplete}. */
    void sync(Runnable onComplete) {
        writeWorker.execute(file::sync, onComplete);
    }

    @Override
    public ByteBuffer claimPacket(int length) {
        if (openBlock.remaining() < length) {
            sealBlock();
        }
        nextSequence++;
        return openBlock;
    }

    /** Opens a cursor at {@code sequence}, from 1 to {@link #getNextSequence}. */
    PacketCursor openCursor(long sequence) {
        long blockIndex = sealedBlockCount;
        while (blockIndex >= firstCachedIndex && ItchBlocks.getFirstSequence(getBlock(blockIndex).bytes) > sequence) {
            blockIndex--;
        }
        return new Cursor(sequence, blockIndex >= firstCachedIndex ? blockIndex : UNKNOWN);
    }

    @Override
    public void close() {
        file.close();
    }

    private Block getBlock(long blockIndex) {
        return requireNonNull(cachedBlocks.get(blockIndex));
    }

    private ByteBuffer startBlock() {
        Block block;
        if (cachedBlocks.size() >= MIN_CACHED_BLOCK_COUNT && firstCachedIndex < writtenBlockCount) {
            block = requireNonNull(cachedBlocks.remove(firstCachedIndex++));
        } else {
            ByteBuffer bytes = ByteBuffer.allocateDirect(BLOCK_LENGTH);
            block = new Block(bytes, bytes.duplicate());
        }
        cachedBlocks.put(sealedBlockCount, block);
        format.startBlock(block.bytes, nextSequence);
        return block.bytes;
    }

    private void sealBlock() {
        ItchBlocks.sealBlock(openBlock, nextSequence);
        lastSealedChecksum = ItchBlocks.getChecksum(openBlock);
        ByteBuffer bytes = openBlock.slice(0, BLOCK_LENGTH);
        sealedBlockCount++;
        writeWorker.execute(() -> file.appendBlock(bytes), this::onBlockWritten);
        openBlock = startBlock();
        if (isBacklogged()) {
            listener.onBacklogChange(true);
        }
    }

    private void onBlockWritten() {
        boolean wasBacklogged = isBacklogged();
        writtenBlockCount++;
        if (wasBacklogged && !isBacklogged()) {
            listener.onBacklogChange(false);
        }
    }

    private final class Cursor implements PacketCursor {
        private final long firstSequence;
        private long sequence;
        private long blockIndex;
        private int offset = UNKNOWN;

        /** Only the worker uses this. */
        private @Nullable ItchFileReader fileReader;

        private ByteBuffer loadedPackets = NO_PACKETS;
        private boolean isLoading;
        private boolean hasFailed;
        private volatile boolean isClosed;

        Cursor(long firstSequence, long blockIndex) {
            this.firstSequence = firstSequence;
            this.sequence = firstSequence;
            this.blockIndex = blockIndex;
        }

        @Override
        public long getFirstSequence() {
            return firstSequence;
        }

        @Override
        public ByteBuffer readBytes() {
            if (hasFailed) {
                throw new UnavailableException("this publisher cannot read its stored messages");
            }
            ByteBuffer packets = loadedPackets;
            loadedPackets = NO_PACKETS;
            if (packets.hasRemaining() || isLoading) {
                return packets;
            }
            if (blockIndex >= firstCachedIndex) {
                return readCachedBlock();
            }
            startLoading();
            return NO_PACKETS;
        }

        @Override
        public boolean hasBacklog() {
            return loadedPackets.hasRemaining() || (!isLoading && sequence < nextSequence);
        }

        @Override
        public boolean isAtEndOfSession() {
            return ended && sequence == nextSequence && !loadedPackets.hasRemaining();
        }

        @Override
        public void close() {
            isClosed = true;
        }

        private ByteBuffer readCachedBlock() {
            Block block = getBlock(blockIndex);
            int startOffset = offset == UNKNOWN ? ItchBlocks.findPacket(block.bytes, sequence) : offset;
            if (blockIndex == sealedBlockCount) {
                sequence = nextSequence;
                offset = openBlock.position();
            } else {
                sequence = ItchBlocks.getNextSequence(block.bytes);
                offset = HEADER_LENGTH;
                blockIndex++;
            }
            return block.view.limit(block.bytes.position()).position(startOffset);
        }

        private void startLoading() {
            isLoading = true;
            long startSequence = sequence;
            long startIndex = blockIndex;
            long endIndex = firstCachedIndex;
            readWorker.submit(
                    () -> isClosed
                            ? new ItchFileReader.Chunk(NO_PACKETS, startIndex, startSequence)
                            : loadChunk(startSequence, startIndex, endIndex),
                    this::onChunkLoaded,
                    failure -> {
                        hasFailed = true;
                        listener.onReadFailure(failure);
                    });
        }

        private ItchFileReader.Chunk loadChunk(long startSequence, long startIndex, long endIndex) {
            if (fileReader == null) {
                fileReader = new ItchFileReader(file, format);
            }
            long foundIndex = startIndex == UNKNOWN ? fileReader.findBlock(startSequence, endIndex) : startIndex;
            return fileReader.readChunk(startSequence, foundIndex, endIndex);
        }

        private void onChunkLoaded(ItchFileReader.Chunk chunk) {
            isLoading = false;
            loadedPackets = chunk.packets();
            sequence = chunk.nextSequence();
            blockIndex = chunk.nextBlockIndex();
            offset = UNKNOWN;
        }
    }
}
