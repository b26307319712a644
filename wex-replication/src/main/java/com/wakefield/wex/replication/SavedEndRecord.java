package com.wakefield.wex.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.ValueFile;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.Worker;

/**
 * A file in the data directory with a position up to which the journal is both saved and synced. It is a lower bound,
 * so no acknowledgement waits for it. An operator's recovery gives up the entries after it, so it follows closely.
 *
 * <p>The second value is the last position that was recorded in an earlier epoch. It still holds if the newest epoch's
 * primary was elected by replicas that had lost data.
 */
final class SavedEndRecord implements AutoCloseable {
    static final String FILE_NAME = "saved-end";

    private static final long WRITE_INTERVAL_NS = MILLISECONDS.toNanos(10);
    private static final long SYNC_INTERVAL_NS = MILLISECONDS.toNanos(500);

    private final ValueFile file;
    private final Worker worker;
    private long position;
    private long earlierEpochPosition;
    private long nextWriteNs;
    private long nextSyncNs;
    private boolean dirty;

    SavedEndRecord(Disk disk, Worker worker) {
        long[] positions = readPositions(disk);
        this.position = positions[0];
        this.earlierEpochPosition = positions[1];
        this.file = new ValueFile(disk, FILE_NAME);
        this.worker = worker;
        // This repairs a damaged file.
        file.write(positions);
    }

    /** Returns both values. Each is 0 if it is unknown. */
    static long[] readPositions(Disk disk) {
        return ValueFile.read(disk, FILE_NAME, 2);
    }

    long getPosition() {
        return position;
    }

    void requireLinked() {
        file.requireLinked();
    }

    void poll(long nowNs, JournalIndex index, long savedAndSyncedPosition) {
        if (nowNs < nextWriteNs) {
            return;
        }
        if (dirty && nowNs >= nextSyncNs) {
            dirty = false;
            submitTask(nowNs, file::sync);
        } else if (savedAndSyncedPosition > position) {
            if (index.getEndAt(savedAndSyncedPosition).lastEpoch()
                    != index.getEndAt(position).lastEpoch()) {
                earlierEpochPosition = position;
            }
            position = savedAndSyncedPosition;
            if (!dirty) {
                dirty = true;
                nextSyncNs = nowNs + SYNC_INTERVAL_NS;
            }
            long[] positions = {position, earlierEpochPosition};
            submitTask(nowNs, () -> file.write(positions));
        }
    }

    @Override
    public void close() {
        file.close();
    }

    private void submitTask(long nowNs, Runnable task) {
        nextWriteNs = Long.MAX_VALUE;
        worker.execute(task, () -> nextWriteNs = nowNs + WRITE_INTERVAL_NS);
    }
}
