package com.wakefield.wex.replication.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile.WriteMode;
import com.wakefield.wex.transport.node.BackgroundFailures;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;

/**
 * The records that the state machine derives from the journal. They are identical on every replica and can be derived
 * again from the last snapshot, so they are written in the background and synced only for a snapshot. The
 * {@link OutputPacer} can defer those writes, until the backlog is nearly full. Readers then get the records from
 * memory.
 */
public final class OutputLog extends CachedLog implements OutputAppender {
    /** Replicas derive these records at different times, so the version changes only with their content. */
    private static final int FORMAT_VERSION = 1;

    private static final long MAX_WRITE_DELAY_NS = MILLISECONDS.toNanos(100);

    private static final long EVICTION_INTERVAL_BYTES = 4 << 20;
    private static final long MAX_EVICTION_INTERVAL_NS = MILLISECONDS.toNanos(500);

    private final GrowableCache cache;
    private final OutputPacer pacer;
    private final Worker writeWorker;
    private final Worker syncWorker;
    private final SegmentFiles writeFiles;
    private final RecordBuffer writeBuffer;
    private final int writeLength;
    private final long maxBacklog;
    private final long fullBacklog;
    private final long maxDeferredBacklog;
    private OutputEpochs epochs = OutputEpochs.INITIAL;
    private volatile long writtenPosition;
    private long submittedPosition;
    private long awaitedPosition;
    private long syncStartPosition;
    private long lastWriteNs;
    private long evictionPosition;
    private long evictionNs;
    private boolean writing;

    public OutputLog(EventLoop loop, Disk disk, LogSizes sizes, BackgroundFailures failures) {
        this(loop, disk, sizes, failures, new GrowableCache(sizes));
    }

    private OutputLog(EventLoop loop, Disk disk, LogSizes sizes, BackgroundFailures failures, GrowableCache cache) {
        super(loop, disk, LogKind.OUTPUT, sizes, failures, cache);
        this.cache = cache;
        pacer = new OutputPacer(sizes.deferredOutputLength());
        writeWorker = loop.createWorker("output-writer");
        syncWorker = loop.createWorker("output-syncer");
        writeFiles = openFiles();
        writeFiles.setWriteMode(WriteMode.DIRECT);
        writeLength = cache.getChunkLength();
        writeBuffer = new RecordBuffer(writeLength);
        maxBacklog = cache.getCapacity() - LogRecord.MAX_LENGTH;
        fullBacklog = maxBacklog - (sizes.ringLength() - LogRecord.MAX_LENGTH) / 2;
        maxDeferredBacklog = cache.getCapacity() - sizes.ringLength();
    }

    @Override
    public long append(DirectBuffer payload, int offset, int length) {
        long position = getEndPosition();
        // One input can derive more than the cache holds. Blocking on the disk is then the only bounded choice.
        while (position + LogRecord.HEADER_LENGTH + length - submittedPosition > maxBacklog) {
            int batchLength = getCachedBatchLength(submittedPosition, position, writeLength);
            getChunk(submittedPosition).store(getLoopFiles(), getCacheOffset(submittedPosition), batchLength);
            submittedPosition += batchLength;
            pacer.recordUnpacedWrite(submittedPosition);
            writtenPosition = writing ? getWrittenPosition() : submittedPosition;
        }
        int cacheOffset = getCacheOffset(position);
        RecordBuffer chunk = cache.claimChunk(position, getWrittenPosition());
        chunk.getBuffer().putBytes(cacheOffset + LogRecord.HEADER_LENGTH, payload, offset, length);
        advanceEndPosition(sealRecord(chunk, cacheOffset, length, position, epochs));
        return position;
    }

    @Override
    public void onEntry(LogRecord entry) {
        if (epochs.isNewEpoch(entry)) {
            setEpochs(epochs.addEpoch(entry, getEndPosition()));
        }
    }

    public OutputEpochs getEpochs() {
        return epochs;
    }

    /** Writes the header for the payload that already follows {@code offset}, and returns the record's length. */
    static int sealRecord(RecordBuffer records, int offset, int payloadLength, long position, OutputEpochs epochs) {
        return records.seal(offset, FORMAT_VERSION, payloadLength, position, epochs.getLastId(), 0, 0)
                .getLength();
    }

    @Override
    public long getWrittenPosition() {
        return writtenPosition;
    }

    @Override
    public long getUnwrittenEndPosition() {
        return getEndPosition();
    }

    @Override
    boolean tryReadUnwritten(ByteBuffer destination, long position) {
        if (position < writtenPosition) {
            return false;
        }
        cache.copyRecords(position, destination);
        return true;
    }

    /** Returns the memory of the cache, in bytes. */
    long getCacheMemoryLength() {
        return cache.getAllocatedLength();
    }

    public OutputPacer getPacer() {
        return pacer;
    }

    /** Returns whether to apply no more entries for now, so that {@link #append} has room without blocking. */
    public boolean isBacklogFull() {
        return getEndPosition() - getWrittenPosition() > fullBacklog;
    }

    /**
     * Returns the unwritten length as a fraction of that at which {@link #isBacklogFull} holds, both less the budget of
     * a surge.
     */
    public double getBacklogRatio() {
        long deferredLength = getSizes().deferredOutputLength();
        return (double) Math.max(0, getEndPosition() - getWrittenPosition() - deferredLength)
                / (fullBacklog - deferredLength);
    }

    /** Returns whether the backlog is full, and one write has taken longer than any may be postponed. */
    public boolean isStalled(long nowNs) {
        return isBacklogFull() && writing && nowNs - lastWriteNs > MAX_WRITE_DELAY_NS;
    }

    /**
     * Syncs the written records while writing continues. A failure stops the replica: the page cache would hide which
     * ones are lost.
     */
    public void syncInBackground(Runnable onComplete) {
        long startPosition = syncStartPosition;
        long endPosition = getWrittenPosition();
        syncStartPosition = endPosition;
        Runnable task = () -> {
            try (SegmentFiles files = openFiles()) {
                files.syncAppended(startPosition, endPosition);
            }
        };
        syncWorker.execute(task, onComplete);
    }

    /** Ends the deferral of the present records, because the caller waits for them to be written. */
    public void requestWrite() {
        awaitedPosition = getEndPosition();
    }

    /** Starts a background write if one is due. */
    public void poll(long nowNs) {
        long backlog = getEndPosition() - submittedPosition;
        cache.resize(getIoWorker(), getEndPosition(), getWrittenPosition());
        boolean isDue = backlog >= writeLength / 8 || (backlog > 0 && nowNs - lastWriteNs > MAX_WRITE_DELAY_NS);
        boolean isUrgent = backlog > maxDeferredBacklog || submittedPosition < awaitedPosition;
        if (!writing && isDue && (pacer.mayWrite(nowNs, submittedPosition, getEndPosition()) || isUrgent)) {
            int length = getCachedBatchLength(submittedPosition, getEndPosition(), writeLength);
            writeBuffer
                    .getBuffer()
                    .putBytes(0, getChunk(submittedPosition).getBuffer(), getCacheOffset(submittedPosition), length);
            submittedPosition += length;
            if (isUrgent) {
                pacer.recordUnpacedWrite(submittedPosition);
            }
            lastWriteNs = nowNs;
            writing = true;
            writeWorker.execute(() -> writeBuffer.store(writeFiles, 0, length), this::onWritten);
            evictDuringSurge(nowNs);
        }
    }

    /** Continues from a snapshot. Records before {@code position} may be missing until they are repaired. */
    public void skipTo(long position, OutputEpochs laterEpochs) {
        setEpochs(laterEpochs);
        resetEndPosition(position);
        cache.reset(position);
        submittedPosition = position;
        writtenPosition = writing ? getWrittenPosition() : position;
        pacer.recordUnpacedWrite(position);
        syncStartPosition = position;
    }

    @Override
    public void close() {
        writeFiles.close();
        super.close();
    }

    private void setEpochs(OutputEpochs newEpochs) {
        epochs = newEpochs;
        getDirectory().setEpochs(newEpochs.toEpochs(Long.MAX_VALUE));
    }

    private void onWritten() {
        writing = false;
        writtenPosition = submittedPosition;
    }

    /** At lower rates, compression deletes the raw files soon enough to keep the page cache from growing. */
    private void evictDuringSurge(long nowNs) {
        if (submittedPosition - evictionPosition < EVICTION_INTERVAL_BYTES) {
            return;
        }
        if (nowNs - evictionNs < MAX_EVICTION_INTERVAL_NS) {
            // An eviction skips dirty pages, so the end of the previous segment needs another.
            writeWorker.execute(
                    new Eviction(Math.max(0, evictionPosition - 2 * EVICTION_INTERVAL_BYTES), submittedPosition));
        }
        evictionPosition = submittedPosition;
        evictionNs = nowNs;
    }

    /** Evicts the segments of two positions. A lambda would be linked on the loop, at the start of a surge. */
    private final class Eviction implements Runnable {
        private final String firstName;
        private final String lastName;

        Eviction(long firstPosition, long lastPosition) {
            firstName = getDirectory().getRawName(firstPosition);
            lastName = getDirectory().getRawName(lastPosition);
        }

        @Override
        public void run() {
            getDirectory().getDisk().evictFromCache(firstName);
            if (!lastName.equals(firstName)) {
                getDirectory().getDisk().evictFromCache(lastName);
            }
        }
    }
}
