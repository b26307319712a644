package com.wakefield.wex.replication;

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

    private final Disk disk;
    private final ValueFile file;
    private final Worker worker;
    private final RecordWriter writer;
    private long position;
    private long coldEpoch;

    SavedEndRecord(Disk disk, Worker worker) {
        this.disk = disk;
        this.position = readPositions(disk)[0];
        this.file = new ValueFile(disk, FILE_NAME);
        this.worker = worker;
        this.writer = new RecordWriter(worker::execute, file::sync);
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

    /**
     * Records no further position before {@code epoch}. A cold election that lacks saved entries can save an unsaved
     * tail, which an operator's recovery must not take as saved before the loss.
     */
    void onColdStart(long epoch) {
        coldEpoch = epoch;
    }

    void requireLinked() {
        file.requireLinked();
    }

    void poll(long nowNs, JournalIndex index, long savedAndSyncedPosition) {
        writer.poll(nowNs);
        if (savedAndSyncedPosition > position && writer.canWrite(nowNs)) {
            long epoch = index.getEndAt(savedAndSyncedPosition).lastEpoch();
            if (epoch < coldEpoch) {
                return;
            }
            if (epoch != index.getEndAt(position).lastEpoch()) {
                long earlierPosition = position;
                worker.execute(() -> storeEarlierPosition(earlierPosition));
            }
            position = savedAndSyncedPosition;
            writer.submitWrite(nowNs, () -> file.write(savedAndSyncedPosition));
        }
    }

    @Override
    public void close() {
        file.close();
    }

    private void storeEarlierPosition(long earlierPosition) {
        try (ValueFile earlierFile = new ValueFile(disk, EARLIER_EPOCH_FILE_NAME)) {
            earlierFile.write(earlierPosition);
            earlierFile.sync();
        }
    }
}
