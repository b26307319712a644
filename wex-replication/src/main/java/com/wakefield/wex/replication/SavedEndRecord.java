package com.wakefield.wex.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.replication.log.ValueFile;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.Worker;

/**
 * A file in the data directory with a position up to which the journal is both saved and synced. It is a lower bound,
 * so it is written only now and then, and left to the kernel to sync.
 */
final class SavedEndRecord implements AutoCloseable {
    static final String FILE_NAME = "saved-end";

    private static final long WRITE_INTERVAL_NS = MILLISECONDS.toNanos(100);

    private final ValueFile file;
    private final Worker worker;
    private long position;
    private long nextWriteNs;

    SavedEndRecord(Disk disk, Worker worker) {
        this.position = ValueFile.read(disk, FILE_NAME, 1)[0];
        this.file = new ValueFile(disk, FILE_NAME);
        this.worker = worker;
        // This repairs a damaged file.
        file.write(position);
    }

    long getPosition() {
        return position;
    }

    void poll(long nowNs, long savedAndSyncedPosition) {
        if (savedAndSyncedPosition > position && nowNs >= nextWriteNs) {
            position = savedAndSyncedPosition;
            nextWriteNs = Long.MAX_VALUE;
            worker.execute(() -> file.write(savedAndSyncedPosition), () -> nextWriteNs = nowNs + WRITE_INTERVAL_NS);
        }
    }

    @Override
    public void close() {
        file.close();
    }
}
