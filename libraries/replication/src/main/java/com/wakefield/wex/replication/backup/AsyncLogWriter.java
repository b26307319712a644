package com.wakefield.wex.replication.backup;

import com.wakefield.wex.replication.log.LogWriter;
import com.wakefield.wex.transport.Worker;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Passes records from an event loop to a {@link LogWriter} on a worker. What arrives during a write is the next. */
final class AsyncLogWriter {
    /** Beyond this, the source is paused. It covers the compression of a segment at the peak rate. */
    private static final int MAX_PENDING_BYTES = 4 << 20;

    private final Worker worker;
    private final LogWriter writer;
    private final Consumer<Boolean> setReadEnabled;
    private ExpandableArrayBuffer pending = new ExpandableArrayBuffer();
    private ExpandableArrayBuffer spare = new ExpandableArrayBuffer();
    private int pendingLength;
    private boolean writing;

    /** {@code setReadEnabled} pauses and resumes the source. */
    AsyncLogWriter(Worker worker, LogWriter writer, Consumer<Boolean> setReadEnabled) {
        this.worker = worker;
        this.writer = writer;
        this.setReadEnabled = setReadEnabled;
    }

    void appendRecords(DirectBuffer records, int offset, int length) {
        pending.putBytes(pendingLength, records, offset, length);
        pendingLength += length;
        if (!writing) {
            startWrite();
        } else if (pendingLength > MAX_PENDING_BYTES) {
            setReadEnabled.accept(false);
        }
    }

    /** Runs {@code onDurable} once every record is. No more may be appended. */
    void close(Runnable onDurable) {
        submitPendingRecords(() -> {});
        worker.execute(writer::close, onDurable);
    }

    private void startWrite() {
        if (pendingLength > MAX_PENDING_BYTES) {
            setReadEnabled.accept(true);
        }
        writing = pendingLength > 0;
        submitPendingRecords(this::startWrite);
    }

    private void submitPendingRecords(Runnable onComplete) {
        if (pendingLength > 0) {
            ExpandableArrayBuffer batch = pending;
            int length = pendingLength;
            pending = spare;
            spare = batch;
            pendingLength = 0;
            worker.execute(() -> writer.appendRecords(batch.byteArray(), length), onComplete);
        }
    }
}
