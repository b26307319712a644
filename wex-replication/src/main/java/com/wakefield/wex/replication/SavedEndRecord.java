package com.wakefield.wex.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.log.ValueFile;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.Worker;

/**
 * A file in the data directory with a position up to which the journal is both saved and synced. It is a lower bound,
 * so no acknowledgement waits for it. An operator's recovery gives up the entries after it, so it follows closely.
 *
 * <p>A second file has the last position that was recorded in an earlier epoch. It still holds if the newest epoch's
 * primary was elected by replicas that had lost data.
 */
final class SavedEndRecord implements AutoCloseable {
    static final String FILE_NAME = LogVerifier.SAVED_END_FILE_NAME;

    private static final String EARLIER_EPOCH_FILE_NAME = "earlier-saved-end";
    private static final long WRITE_INTERVAL_NS = MILLISECONDS.toNanos(10);
    private static final long SYNC_INTERVAL_NS = MILLISECONDS.toNanos(500);

    private final Disk disk;
    private final ValueFile file;
    private final Worker worker;
    private long position;

    private long nextWriteNs;
    private long nextSyncNs;
    private boolean dirty;

    SavedEndRecord(Disk disk, Worker worker) {
        this.disk = disk;
        this.position = readPositions(disk)[0];
        this.file = new ValueFile(disk, FILE_NAME);
        this.worker = worker;
        // This repairs a damaged file.
        file.write(position);
    }

    /** Returns the positions of both files. Each is 0 if it is unknown. */
    static long[] readPositions(Disk disk) {
        return new long[] {ValueFile.read(disk, FILE_NAME, 1)[0], ValueFile.read(disk, EARLIER_EPOCH_FILE_NAME, 1)[0]};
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
                long earlierPosition = position;
                worker.execute(() -> storeEarlierPosition(earlierPosition));
            }
            position = savedAndSyncedPosition;
            if (!dirty) {
                dirty = true;
                nextSyncNs = nowNs + SYNC_INTERVAL_NS;
            }
            submitTask(nowNs, () -> file.write(savedAndSyncedPosition));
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

    private void storeEarlierPosition(long earlierPosition) {
        try (ValueFile earlierFile = new ValueFile(disk, EARLIER_EPOCH_FILE_NAME)) {
            earlierFile.write(earlierPosition);
            earlierFile.sync();
        }
    }
}
