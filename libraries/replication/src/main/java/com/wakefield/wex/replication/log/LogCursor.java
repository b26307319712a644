package com.wakefield.wex.replication.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.EventLoop;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log forward without blocking the event loop: from memory when it keeps up, and through the I/O thread when it
 * lags. It waits at a damaged record until that is repaired.
 */
public final class LogCursor {
    private static final long DAMAGE_RETRY_DELAY_NS = MILLISECONDS.toNanos(5);
    private static final int READ_ERROR = -1;
    private static final int MISALIGNED = -2;

    /** Consumes whole, consecutive records. */
    @FunctionalInterface
    public interface BatchHandler {
        void onRecords(DirectBuffer buffer, int offset, int length);
    }

    private final EventLoop loop;
    private final CachedLog log;
    private final BatchHandler handler;
    private @Nullable RecordBuffer loaded;
    private int loadedLength;
    private long loadedEndPosition;
    private int loadedChecksum;
    private long nextLoadNs;
    private long position;
    private long unverifiedPosition;
    private boolean misaligned;

    public LogCursor(EventLoop loop, CachedLog log, long position, BatchHandler handler) {
        this.loop = loop;
        this.log = log;
        this.position = position;
        this.handler = handler;
    }

    public long getPosition() {
        return position;
    }

    /**
     * If the present position is inside an intact record, that makes it {@link #isMisaligned}, and does not count as
     * damage.
     */
    public void markPositionUnverified() {
        unverifiedPosition = position;
    }

    /** Returns whether {@link #poll} found that the position, which a peer chose, is in the middle of a record. */
    public boolean isMisaligned() {
        return misaligned;
    }

    /**
     * Passes the next batch to the handler if one is available, and returns its length.
     *
     * @param limitPosition the end of a record; it must not decrease between calls
     */
    public int poll(long limitPosition) {
        return poll(limitPosition, RecordBuffer.BATCH_LENGTH);
    }

    /** Like {@link #poll(long)}, but a batch from memory has one record, or at most {@code maxCachedLength} bytes. */
    public int poll(long limitPosition, int maxCachedLength) {
        if (position >= limitPosition || loop.getNowNs() < nextLoadNs) {
            return 0;
        }
        int length = loadedLength;
        if (length > 0) {
            loadedLength = 0;
            handler.onRecords(requireNonNull(loaded).getBuffer(), 0, length);
        } else if (log.isCached(position)) {
            length = log.getCachedBatchLength(position, limitPosition, maxCachedLength);
            misaligned = length == 0;
            if (!misaligned) {
                handler.onRecords(log.getChunk(position).getBuffer(), log.getCacheOffset(position), length);
            }
        } else if (position < log.getWrittenPosition()) {
            // After that position, a file can still hold valid records of an epoch that was never saved.
            startLoad(position, Math.min(limitPosition, log.getWrittenPosition()));
        }
        position += length;
        return length;
    }

    /** Returns a view of the next record if it starts before {@code limitPosition} and is in memory. */
    public @Nullable LogRecord peekCached(long limitPosition) {
        return position < limitPosition && nextLoadNs == 0 && loadedLength == 0 && log.isCached(position)
                ? log.getCachedRecord(position)
                : null;
    }

    /** Moves past {@code record}, which {@link #peekCached} has returned. */
    public void skipRecord(LogRecord record) {
        position = record.getEndPosition();
    }

    private void startLoad(long startPosition, long limitPosition) {
        if (loaded == null) {
            loaded = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
        }
        RecordBuffer destination = loaded;
        nextLoadNs = Long.MAX_VALUE;
        boolean isUnverified = startPosition == unverifiedPosition;
        int previousChecksum = startPosition == loadedEndPosition ? loadedChecksum : RecordBuffer.UNKNOWN_CHECKSUM;
        Function<SegmentFiles, Integer> task = files -> {
            int length = destination.loadChained(files, startPosition, limitPosition, previousChecksum);
            return length == 0 && isUnverified && destination.isInsideRecord(files, startPosition, limitPosition)
                    ? MISALIGNED
                    : length;
        };
        log.readFiles(task, READ_ERROR, this::onLoaded);
    }

    private void onLoaded(int length) {
        loadedLength = Math.max(0, length);
        nextLoadNs = 0;
        if (length > 0) {
            loadedEndPosition = position + length;
            loadedChecksum = requireNonNull(loaded).getLastChecksum(length);
        } else if (length == MISALIGNED) {
            misaligned = true;
        } else {
            log.reportDamage(
                    position, length == READ_ERROR && log.getDirectory().mayBeCompressed(position));
            nextLoadNs = loop.getNowNs() + DAMAGE_RETRY_DELAY_NS;
        }
    }
}
