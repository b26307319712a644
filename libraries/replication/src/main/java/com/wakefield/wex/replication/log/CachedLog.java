package com.wakefield.wex.replication.log;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentDirectory;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.BackgroundFailures;
import com.wakefield.wex.transport.node.BackgroundFailures.Job;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;

/** A log on disk whose newest records are also in a {@link RecordCache}. */
public abstract class CachedLog implements AutoCloseable {
    private static final long NO_DAMAGE = -1;

    private final SegmentDirectory directory;
    private final SegmentDirectory pacedDirectory;
    private final LogKind kind;
    private final LogSizes sizes;
    private final BackgroundFailures failures;
    private final Worker ioWorker;
    private final SegmentFiles workerFiles;
    private final SegmentFiles loopFiles;
    private final RecordCache cache;
    private final int chunkLength;
    private long cacheStartPosition;
    private long endPosition;
    private long damagedPosition = NO_DAMAGE;
    private boolean damageMayBeTransient;

    CachedLog(EventLoop loop, Disk disk, LogKind kind, LogSizes sizes, BackgroundFailures failures, RecordCache cache) {
        this.directory = SegmentDirectory.scanFiles(disk, kind, sizes);
        this.pacedDirectory = new SegmentDirectory(directory, loop.getIoScheduler());
        this.kind = kind;
        this.sizes = sizes;
        this.failures = failures;
        this.ioWorker = loop.createWorker(kind == LogKind.JOURNAL ? "journal-io" : "output-io");
        this.workerFiles = openFiles();
        this.loopFiles = new SegmentFiles(directory);
        this.cache = cache;
        this.chunkLength = cache.getChunkLength();
    }

    public final LogKind getKind() {
        return kind;
    }

    public final long getEndPosition() {
        return endPosition;
    }

    /** Returns the position up to which the records are in the files. Later ones are cached. */
    public abstract long getWrittenPosition();

    /** Returns a separate, paced handle on the files, for a worker thread. */
    public final SegmentFiles openFiles() {
        SegmentFiles files = new SegmentFiles(pacedDirectory);
        files.setUnwrittenRecords(this::tryReadUnwritten);
        return files;
    }

    /** See {@link SegmentFiles.UnwrittenRecords}. Any thread may call this. */
    boolean tryReadUnwritten(ByteBuffer destination, long position) {
        return false;
    }

    /** Returns the end of the unwritten records that {@link #openFiles} reads from memory, or 0. */
    public long getUnwrittenEndPosition() {
        return 0;
    }

    /**
     * Runs {@code task} on this log's I/O thread, and then {@code onComplete} on the event loop. Callers share that
     * thread equally if each has one task at a time.
     *
     * @param failureResult replaces the result if {@code task} throws
     */
    public final <T> void readFiles(Function<SegmentFiles, T> task, T failureResult, Consumer<T> onComplete) {
        failures.submit(
                Job.READ, ioWorker, () -> accessFiles(task), onComplete, () -> onComplete.accept(failureResult));
    }

    /**
     * Writes the first {@code length} bytes of {@code records} over damaged ones, on the I/O thread.
     *
     * @param onComplete gets the first position that is known to have been damaged: the start of the segment if that
     *     had no file
     */
    public final void repairRecords(RecordBuffer records, int length, Consumer<Long> onComplete, Runnable onFailure) {
        Function<SegmentFiles, Long> task = files -> {
            long position = records.getRecord(0).getPosition();
            boolean hadFile = directory.hasFile(position);
            // The open file may have been deleted.
            files.close();
            records.store(files, 0, length);
            return hadFile ? position : directory.getSegmentPosition(position);
        };
        failures.submit(Job.REPAIR, ioWorker, () -> accessFiles(task), onComplete, onFailure);
    }

    /** Returns whether any byte of a range is in a raw segment. This blocks on the disk. */
    public final boolean hasRawFile(long startPosition, long limitPosition) {
        return directory
                .listRawSegments()
                .anyMatch(position -> position < limitPosition && position + sizes.segmentLength() > startPosition);
    }

    /** See {@link SegmentDirectory#hasMissingSegment}. This blocks on the archive. */
    public final boolean hasMissingSegment(long position, int sampleNumber) {
        return directory.hasMissingSegment(position, sampleNumber);
    }

    /** Throws a {@link DataDeletedException} if the current segment has been deleted or replaced. This blocks. */
    public final void requireLinked() {
        directory.getCurrentSegment().requireLinked();
    }

    public final BackgroundFailures getFailures() {
        return failures;
    }

    /** Returns whether the record at {@code position} is read from memory. */
    public final boolean isCached(long position) {
        long distance = endPosition - position;
        return position >= cacheStartPosition
                && (distance <= sizes.cacheLength() - LogRecord.MAX_LENGTH
                        || (distance <= cache.getCapacity() && position >= getWrittenPosition()));
    }

    /** Returns a view of the cached record at {@code position}, valid until the next call on this log. */
    public final LogRecord getCachedRecord(long position) {
        return getChunk(position).getRecord(getCacheOffset(position));
    }

    /** Requests the repair of the record at {@code position}, which is missing or fails its checksum. */
    public final void reportDamage(long position) {
        reportDamage(position, false);
    }

    /** {@code mayBeTransient} means that the record may be intact in an archive that is unreadable for now. */
    final void reportDamage(long position, boolean mayBeTransient) {
        damagedPosition = position;
        damageMayBeTransient = mayBeTransient;
    }

    public final boolean mayLastDamageBeTransient() {
        return damageMayBeTransient;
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
    public void close() {
        workerFiles.close();
        loopFiles.close();
        directory.getCurrentSegment().close();
        cache.free();
    }

    final LogSizes getSizes() {
        return sizes;
    }

    final Worker getIoWorker() {
        return ioWorker;
    }

    /** Returns the files, for a worker thread. */
    public final SegmentDirectory getPacedDirectory() {
        return pacedDirectory;
    }

    final SegmentDirectory getDirectory() {
        return directory;
    }

    final RecordBuffer getChunk(long position) {
        return cache.getChunk(position);
    }

    final SegmentFiles getLoopFiles() {
        return loopFiles;
    }

    final int getCacheOffset(long position) {
        return (int) position & (chunkLength - 1);
    }

    /**
     * Returns the length of the whole cached records from {@code position} that are contiguous and, unless there is
     * only one, fit {@code maxLength}, or 0 if no record starts there.
     */
    final int getCachedBatchLength(long position, long limitPosition, int maxLength) {
        int offset = getCacheOffset(position);
        int length = 0;
        while (position + length < limitPosition && offset + length < chunkLength) {
            LogRecord record = getChunk(position).getRecord(offset + length);
            int recordLength = record.getLength();
            boolean isRecordStart = record.getPosition() == position + length
                    && recordLength >= LogRecord.HEADER_LENGTH
                    && recordLength <= LogRecord.MAX_LENGTH;
            if (!isRecordStart || (length > 0 && length + recordLength > maxLength)) {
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

    private <T> T accessFiles(Function<SegmentFiles, T> task) {
        try {
            return task.apply(workerFiles);
        } catch (RuntimeException e) {
            // A handle can stay broken, as after a network file system was remounted.
            workerFiles.close();
            throw e;
        }
    }
}
