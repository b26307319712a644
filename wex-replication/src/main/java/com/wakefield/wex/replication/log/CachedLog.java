package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.Worker;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A log on disk whose newest records are also in a ring buffer. A record is contiguous in the ring: one that crosses
 * the end continues into a margin after it.
 */
public abstract class CachedLog implements AutoCloseable {
    private static final long NO_DAMAGE = -1;

    private final SegmentDirectory directory;
    private final LogKind kind;
    private final LogSizes sizes;
    private final Worker ioWorker;
    private final SegmentFiles workerFiles;
    private final SegmentFiles loopFiles;
    private final RecordBuffer cache;
    private long cacheStartPosition;
    private long endPosition;
    private long damagedPosition = NO_DAMAGE;

    CachedLog(Disk disk, LogKind kind, LogSizes sizes, Worker ioWorker) {
        this.directory = SegmentDirectory.scanFiles(disk, kind, sizes);
        this.kind = kind;
        this.sizes = sizes;
        this.ioWorker = ioWorker;
        this.workerFiles = new SegmentFiles(directory);
        this.loopFiles = new SegmentFiles(directory);
        this.cache = new RecordBuffer(ByteBuffer.allocateDirect(sizes.cacheLength() + LogRecord.MAX_LENGTH));
    }

    public final LogKind getKind() {
        return kind;
    }

    public final long getEndPosition() {
        return endPosition;
    }

    /** Returns a separate handle on the files. Any thread may call this. */
    public final SegmentFiles openFiles() {
        return new SegmentFiles(directory);
    }

    /** Runs {@code task} on the I/O thread, after all earlier writes, and then {@code onComplete} on the event loop. */
    public final <T> void accessFiles(Function<SegmentFiles, T> task, Consumer<T> onComplete) {
        ioWorker.submit(() -> task.apply(workerFiles), onComplete);
    }

    /** Writes the first {@code length} bytes of {@code records} on the I/O thread. */
    public final void storeInBackground(RecordBuffer records, int length, Runnable onComplete) {
        ioWorker.execute(() -> records.store(workerFiles, 0, length), onComplete);
    }

    /** Returns whether the record at {@code position} can be read from memory. */
    public final boolean isCached(long position) {
        return position >= Math.max(cacheStartPosition, endPosition + LogRecord.MAX_LENGTH - sizes.cacheLength());
    }

    /** Returns a view of the cached record at {@code position}, valid until the next call on this log. */
    public final LogRecord getCachedRecord(long position) {
        return cache.getRecord(getCacheOffset(position));
    }

    /** Requests the repair of the record at {@code position}, which is missing or fails its checksum. */
    public final void reportDamage(long position) {
        damagedPosition = position;
    }

    /** Returns and clears the position last passed to {@link #reportDamage}, or returns a negative number. */
    public final long takeDamagedPosition() {
        long position = damagedPosition;
        damagedPosition = NO_DAMAGE;
        return position;
    }

    /** Removes any bytes after the end, so that they cannot be mistaken for records once a snapshot skips past them. */
    public final void discardBytesAfterEnd() {
        directory.truncate(endPosition);
    }

    @Override
    public final void close() {
        workerFiles.close();
        loopFiles.close();
        cache.free();
    }

    final void evictInBackground(String fileName) {
        ioWorker.execute(() -> directory.getDisk().evictFromCache(fileName));
    }

    final SegmentDirectory getDirectory() {
        return directory;
    }

    final RecordBuffer getCache() {
        return cache;
    }

    final SegmentFiles getLoopFiles() {
        return loopFiles;
    }

    final int getCacheOffset(long position) {
        return (int) position & (sizes.cacheLength() - 1);
    }

    /**
     * Returns the length of the whole cached records from {@code position} that are contiguous and fit one batch, or 0
     * if no record starts there.
     */
    final int getCachedBatchLength(long position, long limitPosition, int maxLength) {
        int offset = getCacheOffset(position);
        int length = 0;
        while (position + length < limitPosition && offset + length < sizes.cacheLength()) {
            LogRecord record = cache.getRecord(offset + length);
            int recordLength = record.getLength();
            boolean isRecordStart = record.getPosition() == position + length
                    && recordLength >= LogRecord.HEADER_LENGTH
                    && recordLength <= LogRecord.MAX_LENGTH;
            if (!isRecordStart || length + recordLength > maxLength) {
                break;
            }
            length += recordLength;
        }
        return length;
    }

    final void advanceEndPosition(int length) {
        endPosition += length;
    }

    /** Moves the end of the log and empties the cache. */
    final void resetEndPosition(long position) {
        cacheStartPosition = position;
        endPosition = position;
    }
}
