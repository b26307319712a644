package com.wakefield.wex.replication.log;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.transport.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The output log's cache. It grows while unwritten records accumulate, and shrinks when they have been written. */
final class GrowableCache implements RecordCache {
    private static final int MAX_CHUNK_LENGTH = 1 << 20;

    /** Page faults can stall a thread for milliseconds, so a worker allocates this many chunks in advance. */
    private static final int SPARE_CHUNK_COUNT = 4;

    private final LogSizes sizes;
    private final int chunkLength;
    private final int chunkShift;
    private final int minChunkCount;

    /** A ring of the chunks in use, by their index in the log. Workers read it too. */
    private final AtomicReferenceArray<@Nullable RecordBuffer> chunks;

    /** Held while a worker copies from a chunk, and while one is freed. */
    private final Object freeLock = new Object();

    private final Deque<RecordBuffer> spareChunks = new ArrayDeque<>();

    // A lambda's first use stops the loop and discards its caller's compiled code, and these are first used in a surge.
    private final Supplier<RecordBuffer> chunkAllocator = this::allocateSpareChunk;
    private final Consumer<RecordBuffer> chunkHandler = this::onChunkAllocated;

    private long firstChunkIndex;
    private int usedChunkCount;
    private boolean resizing;

    GrowableCache(LogSizes sizes) {
        this.sizes = sizes;
        this.chunkLength = Math.min(MAX_CHUNK_LENGTH, sizes.cacheLength() / 2);
        this.chunkShift = Integer.numberOfTrailingZeros(chunkLength);
        this.minChunkCount = sizes.cacheLength() / chunkLength + 1 + SPARE_CHUNK_COUNT;
        this.chunks = new AtomicReferenceArray<>((int) (getCapacity() / chunkLength) + 2);
        while (spareChunks.size() < minChunkCount) {
            spareChunks.push(RecordCache.allocateChunk(chunkLength));
        }
    }

    @Override
    public int getChunkLength() {
        return chunkLength;
    }

    @Override
    public RecordBuffer getChunk(long position) {
        return requireNonNull(chunks.get(getSlot(position >>> chunkShift)));
    }

    @Override
    public long getCapacity() {
        return sizes.outputBacklogLength() + sizes.deferredOutputLength();
    }

    /**
     * Copies the bytes from {@code position} to the end of its chunk, on any thread. They may be stale or torn, so the
     * caller must check each record's position and checksum.
     */
    void copyRecords(long position, ByteBuffer destination) {
        int offset = (int) position & (chunkLength - 1);
        int length = Math.min(destination.remaining(), chunkLength + LogRecord.MAX_LENGTH - offset);
        synchronized (freeLock) {
            RecordBuffer chunk = chunks.get(getSlot(position >>> chunkShift));
            if (chunk != null) {
                chunk.getBuffer().getBytes(offset, destination, length);
            }
        }
    }

    /** Returns the chunk for a new record at {@code endPosition}, and recycles those that are no longer cached. */
    RecordBuffer claimChunk(long endPosition, long writtenPosition) {
        long chunkIndex = endPosition >>> chunkShift;
        if (chunkIndex >= firstChunkIndex + usedChunkCount) {
            recycleChunks(endPosition, writtenPosition);
            chunks.set(
                    getSlot(chunkIndex),
                    spareChunks.isEmpty() ? RecordCache.allocateChunk(chunkLength) : spareChunks.pop());
            usedChunkCount++;
        }
        return getChunk(endPosition);
    }

    /** Discards all records. The next one starts at {@code endPosition}. */
    void reset(long endPosition) {
        recycleChunksBefore(Long.MAX_VALUE);
        firstChunkIndex = endPosition >>> chunkShift;
    }

    /** Makes {@code worker} allocate or free one chunk, if the backlog requires that. */
    void resize(Worker worker, long endPosition, long writtenPosition) {
        if (resizing) {
            return;
        }
        recycleChunks(endPosition, writtenPosition);
        int chunkCount = usedChunkCount + spareChunks.size();
        if (spareChunks.size() < SPARE_CHUNK_COUNT) {
            resizing = true;
            worker.submit(chunkAllocator, chunkHandler);
        } else if (chunkCount > minChunkCount && spareChunks.size() > 2 * SPARE_CHUNK_COUNT) {
            resizing = true;
            RecordBuffer chunk = spareChunks.removeLast();
            worker.execute(() -> freeChunk(chunk), () -> resizing = false);
        }
    }

    long getAllocatedLength() {
        return (long) (usedChunkCount + spareChunks.size()) * chunkLength;
    }

    @Override
    public void free() {
        reset(0);
        spareChunks.forEach(this::freeChunk);
        spareChunks.clear();
    }

    private RecordBuffer allocateSpareChunk() {
        return RecordCache.allocateChunk(chunkLength);
    }

    private void onChunkAllocated(RecordBuffer chunk) {
        spareChunks.push(chunk);
        resizing = false;
    }

    private void recycleChunks(long endPosition, long writtenPosition) {
        long retainedPosition = Math.min(
                endPosition - sizes.cacheLength() + LogRecord.MAX_LENGTH,
                Math.max(writtenPosition, endPosition - getCapacity()));
        recycleChunksBefore(retainedPosition >> chunkShift);
    }

    private void recycleChunksBefore(long chunkIndex) {
        for (; usedChunkCount > 0 && firstChunkIndex < chunkIndex; usedChunkCount--) {
            spareChunks.push(requireNonNull(chunks.getAndSet(getSlot(firstChunkIndex++), null)));
        }
    }

    private void freeChunk(RecordBuffer chunk) {
        synchronized (freeLock) {
            chunk.free();
        }
    }

    private int getSlot(long chunkIndex) {
        return (int) (chunkIndex % chunks.length());
    }
}
