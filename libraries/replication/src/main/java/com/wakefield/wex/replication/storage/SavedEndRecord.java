package com.wakefield.wex.replication.storage;

import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;

/**
 * A file in the data directory with a position up to which the journal is both saved and synced. It is a lower bound,
 * so no acknowledgement waits for it. An operator's recovery gives up the entries after it, so it follows closely.
 */
public final class SavedEndRecord implements AutoCloseable {
    public static final String FILE_NAME = LogVerifier.SAVED_END_FILE_NAME;

    private final ValueFile file;

    private final RecordWriter writer;
    private long position;
    private long coldEpoch;

    SavedEndRecord(Disk disk, Worker worker) {

        this.position = readPosition(disk);
        this.file = new ValueFile(disk, FILE_NAME);

        this.writer = new RecordWriter(worker::execute, file::sync);
        // This repairs a damaged file.
        file.write(position);
    }

    /** Returns 0 if the position is unknown. */
    public static long readPosition(Disk disk) {
        return ValueFile.read(disk, FILE_NAME, 1)[0];
    }

    public long getPosition() {
        return position;
    }

    /**
     * Records no further position before {@code epoch}. A cold election that lacks saved entries can save an unsaved
     * tail, which an operator's recovery must not take as saved before the loss.
     */
    public void onColdStart(long epoch) {
        coldEpoch = epoch;
    }

    public void requireLinked() {
        file.requireLinked();
    }

    void poll(long nowNs, JournalIndex index, long savedAndSyncedPosition) {
        writer.poll(nowNs);
        if (savedAndSyncedPosition > position
                && writer.canWrite(nowNs)
                && index.getEndAt(savedAndSyncedPosition).lastEpoch() >= coldEpoch) {
            position = savedAndSyncedPosition;
            writer.submitWrite(nowNs, () -> file.write(savedAndSyncedPosition));
        }
    }

    @Override
    public void close() {
        file.close();
    }
}
