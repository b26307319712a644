package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.transport.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The output log's cache. It grows while unwritten records accumulate, and shrinks when they have been written. */
final class GrowableCache implements RecordCache {
    private static final int MAX_CHUNK_LENGTH = 1 << 20;

    /** Page faults can stall a thread for milliseconds, so a worker allocates this many chunks in advance. */
    private static final int SPARE_CHUNK_COUNT = 4;

    private final LogSizes sizes;
    private final int chunkLength;
    private final int chunkShift;
    private final int minChunkCount;
    private final List<RecordBuffer> chunks = new ArrayList<>();
    private final Deque<RecordBuffer> spareChunks = new ArrayDeque<>();
    private long firstChunkIndex;
    private boolean resizing;

    GrowableCache(LogSizes sizes) {
        this.sizes = sizes;
        this.chunkLength = Math.min(MAX_CHUNK_LENGTH, sizes.cacheLength() / 2);
        this.chunkShift = Integer.numberOfTrailingZeros(chunkLength);
        this.minChunkCount = sizes.cacheLength() / chunkLength + 1 + SPARE_CHUNK_COUNT;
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
        return chunks.get((int) ((position >>> chunkShift) - firstChunkIndex));
    }

    @Override
    public int getCapacity() {
        return sizes.outputBacklogLength();
    }

    /** Returns the chunk for a new record at {@code endPosition}, and recycles those that are no longer cached. */
    RecordBuffer claimChunk(long endPosition, long writtenPosition) {
        long chunkIndex = endPosition >>> chunkShift;
        if (chunkIndex >= firstChunkIndex + chunks.size()) {
            recycleChunks(endPosition, writtenPosition);
            chunks.add(spareChunks.isEmpty() ? RecordCache.allocateChunk(chunkLength) : spareChunks.pop());
        }
        return getChunk(endPosition);
    }

    /** Discards all records. The next one starts at {@code endPosition}. */
    void reset(long endPosition) {
        spareChunks.addAll(chunks);
        chunks.clear();
        firstChunkIndex = endPosition >>> chunkShift;
    }

    /** Makes {@code worker} allocate or free one chunk, if the backlog requires that. */
    void resize(Worker worker, long endPosition, long writtenPosition) {
        if (resizing) {
            return;
        }
        recycleChunks(endPosition, writtenPosition);
        int chunkCount = chunks.size() + spareChunks.size();
        if (spareChunks.size() < SPARE_CHUNK_COUNT) {
            resizing = true;
            worker.submit(() -> RecordCache.allocateChunk(chunkLength), chunk -> {
                spareChunks.push(chunk);
                resizing = false;
            });
        } else if (chunkCount > minChunkCount && spareChunks.size() > 2 * SPARE_CHUNK_COUNT) {
            resizing = true;
            worker.execute(spareChunks.removeLast()::free, () -> resizing = false);
        }
    }

    long getAllocatedLength() {
        return (long) (chunks.size() + spareChunks.size()) * chunkLength;
    }

    @Override
    public void free() {
        reset(0);
        spareChunks.forEach(RecordBuffer::free);
        spareChunks.clear();
    }

    private void recycleChunks(long endPosition, long writtenPosition) {
        long retainedPosition = Math.min(
                endPosition - sizes.cacheLength() + LogRecord.MAX_LENGTH,
                Math.max(writtenPosition, endPosition - getCapacity()));
        while (!chunks.isEmpty() && firstChunkIndex < retainedPosition >> chunkShift) {
            spareChunks.push(chunks.remove(0));
            firstChunkIndex++;
        }
    }
}
