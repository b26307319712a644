package com.wakefield.wex.replication.follower;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.SavedEntriesEncoder;
import com.wakefield.wex.replication.log.CachedLog;
import com.wakefield.wex.replication.log.LogCursor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Sends the records of one log to one follower, at that follower's own pace. */
public final class LogStream {
    private static final int MAX_PENDING_BYTES = 256 * 1024;

    /** Market data does not need a system call per entry on the matcher's thread. */
    private static final long SEND_INTERVAL_NS = MILLISECONDS.toNanos(1);

    /** A follower that asks for compression is far away, and each batch wakes another thread. */
    private static final long COMPRESSED_SEND_INTERVAL_NS = MILLISECONDS.toNanos(10);

    private final Connection connection;
    private final LongSupplier limitPosition;
    private final @Nullable Worker compressionWorker;
    private final LogCursor cursor;
    private final Timer pacingTimer;
    private final SavedEntriesEncoder encoder = new SavedEntriesEncoder();
    private boolean compressing;

    /**
     * Starts at {@code position}, which must be the start of a record unless {@link #markPositionUnverified} is called.
     *
     * @param limitPosition the end of the records that may be sent
     * @param compressionWorker null to send the records as they are
     */
    public LogStream(
            EventLoop loop,
            Connection connection,
            CachedLog log,
            long position,
            LongSupplier limitPosition,
            @Nullable Worker compressionWorker) {
        if (position < 0) {
            throw new ProtocolException("position " + position + " is negative");
        }
        this.connection = connection;
        this.limitPosition = limitPosition;
        this.compressionWorker = compressionWorker;
        this.pacingTimer = loop.createRateLimitTimer();
        this.cursor = new LogCursor(
                loop,
                log,
                position,
                compressionWorker == null ? this::sendRecords : createCompressingSender(compressionWorker));
    }

    /** See {@link LogCursor#markPositionUnverified}. */
    public void markPositionUnverified() {
        cursor.markPositionUnverified();
    }

    public int doWork() {
        if (compressing || pacingTimer.isScheduled() || connection.getPendingBytes() >= MAX_PENDING_BYTES) {
            return 0;
        }
        int length = cursor.poll(limitPosition.getAsLong());
        if (cursor.isMisaligned()) {
            connection.disconnect(
                    DisconnectReason.PROTOCOL_ERROR, "no entry starts at position " + cursor.getPosition());
        }
        if (length > 0 && cursor.getPosition() == limitPosition.getAsLong()) {
            pacingTimer.schedule(compressionWorker == null ? SEND_INTERVAL_NS : COMPRESSED_SEND_INTERVAL_NS);
        }
        return length;
    }

    private void sendRecords(DirectBuffer records, int offset, int length) {
        connection.append(encoder, records, offset, length).savedPosition(limitPosition.getAsLong());
    }

    private LogCursor.BatchHandler createCompressingSender(Worker worker) {
        BatchCompressor compressor = new BatchCompressor();
        return (records, offset, length) -> {
            compressing = true;
            long limitAtRead = limitPosition.getAsLong();
            compressor.copyBatch(records, offset, length);
            worker.submit(() -> compressor.compressBatch(length), compressedLength -> {
                compressing = false;
                compressor.sendBatch(connection, compressedLength, limitAtRead);
            });
        };
    }
}
