package com.wakefield.wex.marketdata.itch;

import static com.wakefield.wex.marketdata.itch.ItchBlocks.BLOCK_LENGTH;
import static com.wakefield.wex.marketdata.itch.ItchBlocks.HEADER_LENGTH;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.replication.SurgeDetector;
import com.wakefield.wex.replication.log.OutputPacer;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.Stream;
import org.agrona.BufferUtil;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The day's sequenced packets, as they go on the wire, in {@link ItchBlocks}. Recent blocks are in memory. One worker
 * compresses and writes the file and another reads it for the cursors that are further behind, so the event loop never
 * waits for the disk. An {@link OutputPacer} defers the writes in a surge. A failed write or sync stops the publisher.
 */
final class ItchLog implements PacketSink, AutoCloseable {
    /** A third of a second at the peak rate. */
    private static final int MIN_CACHED_BLOCK_COUNT = 256;

    private static final int MAX_UNWRITTEN_BLOCK_COUNT = 512;

    /** Page faults can stall a thread for milliseconds, so the worker allocates this many blocks in advance. */
    private static final int SPARE_BLOCK_COUNT = 32;

    private static final long DRAIN_INTERVAL_NS = MILLISECONDS.toNanos(10);
    private static final int UNKNOWN = -1;
    private static final ByteBuffer NO_PACKETS = ByteBuffer.allocate(0);

    private final EventLoop loop;
    private final ItchFile file;
    private final ItchBlocks format;
    private final Worker writeWorker;
    private final Worker readWorker;
    private final ItchFeed.StorageListener listener;

    /** The blocks from {@link #firstCachedIndex} to the open one. A sealed block changes only when it is recycled. */
    private final Long2ObjectHashMap<Block> cachedBlocks = new Long2ObjectHashMap<>();

    private final Queue<Block> spareBlocks = new ArrayDeque<>();
    private final Queue<PendingSync> pendingSyncs = new ArrayDeque<>();
    private final SurgeDetector surgeDetector = new SurgeDetector();
    private final Timer drainTimer;
    private OutputPacer pacer = new OutputPacer(0);
    private long deferredBlockCount;
    private long journalPosition;
    private int requestedSpareCount;
    private ByteBuffer openBlock;
    private long firstCachedIndex;
    private long writtenBlockCount;
    private long submittedBlockCount;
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

    private record Block(ByteBuffer bytes, ByteBuffer view) {
        static Block allocate() {
            ByteBuffer bytes = ByteBuffer.allocateDirect(BLOCK_LENGTH);
            return new Block(bytes, bytes.duplicate());
        }
    }

    private record PendingSync(long blockCount, Runnable onComplete) {}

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
        this.loop = loop;
        this.drainTimer = loop.createTimer(this::submitBlocks);
        this.format = format;
        this.writeWorker = loop.createWorker(nodeName + "-itch-write");
        this.readWorker = loop.createWorker(nodeName + "-itch-read");
        this.listener = listener;
        this.firstCachedIndex = start.blockCount();
        this.writtenBlockCount = start.blockCount();
        this.submittedBlockCount = start.blockCount();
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

    /** Keeps the last {@code length} bytes in memory throughout a surge. Call this before the first packet. */
    void setDeferredLength(long length) {
        pacer = new OutputPacer(length);
        deferredBlockCount = length / BLOCK_LENGTH;
    }

    /** The journal's growth counts toward a surge, as it does in a replica. */
    void setJournalPosition(long position) {
        journalPosition = position;
    }

    /** Returns whether the disk is so far behind that the caller should stop appending. */
    boolean isBacklogged() {
        return sealedBlockCount - writtenBlockCount >= deferredBlockCount + MAX_UNWRITTEN_BLOCK_COUNT;
    }

    Worker getReadWorker() {
        return readWorker;
    }

    /** Notes that no packet will follow, and ends any deferral. */
    void endSession() {
        ended = true;
        submitBlocks();
    }

    /** Queues all packets for writing, and returns the position after them. */
    Position flush() {
        if (openBlock.position() > HEADER_LENGTH) {
            sealBlock();
        }
        return new Position(sealedBlockCount, nextSequence, lastSealedChecksum);
    }

    /** Makes the packets before {@code position} durable after their deferral, and then runs {@code onComplete}. */
    void sync(Position position, Runnable onComplete) {
        pendingSyncs.add(new PendingSync(position.blockCount(), onComplete));
        submitDueSyncs();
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
        long blockIndex =
                ItchBlocks.findBlock(sequence, firstCachedIndex - 1, sealedBlockCount, index -> getBlock(index).bytes);
        return new Cursor(sequence, blockIndex >= firstCachedIndex ? blockIndex : UNKNOWN);
    }

    @Override
    public void close() {
        file.close();
        while (firstCachedIndex < sealedBlockCount) {
            BufferUtil.free(requireNonNull(cachedBlocks.remove(firstCachedIndex++)).bytes);
        }
    }

    private Block getBlock(long blockIndex) {
        return requireNonNull(cachedBlocks.get(blockIndex));
    }

    private ByteBuffer startBlock() {
        Block block = spareBlocks.isEmpty() ? Block.allocate() : spareBlocks.remove();
        cachedBlocks.put(sealedBlockCount, block);
        format.startBlock(block.bytes, nextSequence);
        return block.bytes;
    }

    private void sealBlock() {
        ItchBlocks.sealBlock(openBlock, nextSequence);
        lastSealedChecksum = ItchBlocks.getChecksum(openBlock);
        sealedBlockCount++;
        openBlock = startBlock();
        surgeDetector.recordPosition(loop.getNowNs(), journalPosition + sealedBlockCount * BLOCK_LENGTH);
        submitBlocks();
        if (submittedBlockCount < sealedBlockCount
                && spareBlocks.size() + requestedSpareCount <= SPARE_BLOCK_COUNT / 2) {
            requestSpareBlocks();
        }
        if (isBacklogged()) {
            listener.onBacklogChange(true);
        }
    }

    private void submitBlocks() {
        pacer.setSurging(surgeDetector.isSurging(loop.getNowNs()));
        while (submittedBlockCount < sealedBlockCount
                && (ended
                        || pacer.mayWrite(
                                loop.getNowNs(),
                                submittedBlockCount * BLOCK_LENGTH,
                                sealedBlockCount * BLOCK_LENGTH))) {
            ByteBuffer bytes = getBlock(submittedBlockCount++).bytes.slice(0, BLOCK_LENGTH);
            writeWorker.execute(() -> file.appendBlock(bytes), this::onBlockWritten);
            submitDueSyncs();
        }
        if (submittedBlockCount < sealedBlockCount) {
            drainTimer.schedule(DRAIN_INTERVAL_NS);
        }
    }

    private void submitDueSyncs() {
        while (!pendingSyncs.isEmpty() && pendingSyncs.element().blockCount() <= submittedBlockCount) {
            writeWorker.execute(file::sync, pendingSyncs.remove().onComplete());
        }
    }

    private void requestSpareBlocks() {
        requestedSpareCount += SPARE_BLOCK_COUNT / 2;
        writeWorker.submit(
                () -> Stream.generate(Block::allocate)
                        .limit(SPARE_BLOCK_COUNT / 2)
                        .toList(),
                blocks -> {
                    requestedSpareCount -= blocks.size();
                    spareBlocks.addAll(blocks);
                });
    }

    private void evictWrittenBlocks() {
        while (cachedBlocks.size() > MIN_CACHED_BLOCK_COUNT && firstCachedIndex < writtenBlockCount) {
            Block block = requireNonNull(cachedBlocks.remove(firstCachedIndex++));
            if (spareBlocks.size() < SPARE_BLOCK_COUNT) {
                spareBlocks.add(block);
            } else {
                BufferUtil.free(block.bytes);
            }
        }
    }

    private void onBlockWritten() {
        boolean wasBacklogged = isBacklogged();
        writtenBlockCount++;
        evictWrittenBlocks();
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
