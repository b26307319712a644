package com.wakefield.wex.cli.load;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.checker.history.HistoryWriter;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Passes one sending thread's messages to its history. Compressing them is almost half of that thread's work per
 * message, so at high rates they go through a queue to a second thread.
 */
final class HistoryRecorder implements AutoCloseable {
    private static final int QUEUE_LENGTH = 16 << 20;
    private static final int MAX_BATCH_SIZE = 1_024;
    private static final long PARK_NS = MICROSECONDS.toNanos(100);
    private static final int REQUEST = 1;
    private static final int REPORT = 2;
    private static final int STREAM_OPENED = 3;
    private static final int TIME_OFFSET = 0;
    private static final int SESSION_OFFSET = 8;
    private static final int BODY_OFFSET = 16;

    private final HistoryWriter writer;
    private final @Nullable BackgroundWriter background;

    HistoryRecorder(HistoryWriter writer, boolean inBackground) {
        this.writer = writer;
        this.background = inBackground ? new BackgroundWriter(writer) : null;
    }

    void recordRequest(int session, RequestDecoder request, long timeNs) {
        if (background == null) {
            writer.recordRequest(session, request, timeNs);
        } else {
            background.enqueueRecord(
                    REQUEST, session, timeNs, request.buffer(), request.offset(), RequestDecoder.ENCODED_LENGTH);
        }
    }

    void recordReport(int session, ReportDecoder report, long timeNs) {
        if (background == null) {
            writer.recordReport(session, report, timeNs);
        } else {
            background.enqueueRecord(
                    REPORT, session, timeNs, report.buffer(), report.offset(), ReportDecoder.BLOCK_LENGTH);
        }
    }

    void recordStreamOpened(int session, StreamOpenedDecoder stream, long timeNs) {
        if (background == null) {
            writer.recordStreamOpened(session, stream, timeNs);
        } else {
            background.enqueueRecord(
                    STREAM_OPENED, session, timeNs, stream.buffer(), stream.offset(), StreamOpenedDecoder.BLOCK_LENGTH);
        }
    }

    @Override
    public void close() {
        if (background == null) {
            writer.close();
        } else {
            background.close();
        }
    }

    private static final class BackgroundWriter {
        private final RingBuffer queue = new OneToOneRingBuffer(
                new UnsafeBuffer(ByteBuffer.allocateDirect(QUEUE_LENGTH + RingBufferDescriptor.TRAILER_LENGTH)));
        private final HistoryWriter writer;
        private final RequestDecoder request = new RequestDecoder();
        private final ReportDecoder report = new ReportDecoder();
        private final StreamOpenedDecoder stream = new StreamOpenedDecoder();
        private final BackgroundTask task;
        private volatile boolean closed;

        BackgroundWriter(HistoryWriter writer) {
            this.writer = writer;
            this.task = BackgroundTask.start("history-compressor", this::drainQueue);
        }

        void enqueueRecord(int type, int session, long timeNs, DirectBuffer body, int bodyOffset, int bodyLength) {
            int offset;
            while ((offset = queue.tryClaim(type, BODY_OFFSET + bodyLength)) < 0) {
                task.throwIfFailed();
                LockSupport.parkNanos(PARK_NS);
            }
            queue.buffer().putLong(offset + TIME_OFFSET, timeNs);
            queue.buffer().putInt(offset + SESSION_OFFSET, session);
            queue.buffer().putBytes(offset + BODY_OFFSET, body, bodyOffset, bodyLength);
            queue.commit(offset);
        }

        void close() {
            closed = true;
            BackgroundTask.awaitAll(List.of(task));
        }

        private void drainQueue() {
            MessageHandler handler = (type, buffer, offset, length) -> writeRecord(type, buffer, offset);
            try (writer) {
                while (!closed || queue.size() > 0) {
                    // Staying behind keeps this thread off the cache lines that the sender is writing.
                    if (queue.read(handler, MAX_BATCH_SIZE) < MAX_BATCH_SIZE) {
                        LockSupport.parkNanos(PARK_NS);
                    }
                }
            }
        }

        private void writeRecord(int type, DirectBuffer buffer, int offset) {
            long timeNs = buffer.getLong(offset + TIME_OFFSET);
            int session = buffer.getInt(offset + SESSION_OFFSET);
            int bodyOffset = offset + BODY_OFFSET;
            switch (type) {
                case REQUEST -> writer.recordRequest(session, request.wrap(buffer, bodyOffset), timeNs);
                case REPORT ->
                    writer.recordReport(
                            session,
                            report.wrap(buffer, bodyOffset, ReportDecoder.BLOCK_LENGTH, ReportDecoder.SCHEMA_VERSION),
                            timeNs);
                default ->
                    writer.recordStreamOpened(
                            session,
                            stream.wrap(
                                    buffer,
                                    bodyOffset,
                                    StreamOpenedDecoder.BLOCK_LENGTH,
                                    StreamOpenedDecoder.SCHEMA_VERSION),
                            timeNs);
            }
        }
    }
}
