package com.wakefield.wex.replication.storage;

import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;

/**
 * A file in the data directory with a position up to which the journal is both saved and synced. It is a lower bound,
 * so no acknowledgement waits for it. An operator's recovery gives up the entries after it, so it follows closely.
 *
 * <p>A second position is how far the journal has followed another site's saved entries. A promotion may give those up,
 * so no election depends on it.
 */
public final class SavedEndRecord implements AutoCloseable {
    public static final String FILE_NAME = LogVerifier.SAVED_END_FILE_NAME;

    private final ValueFile file;

    private final RecordWriter writer;
    private long position;
    private long followedPosition;
    private long coldEpoch;

    SavedEndRecord(Disk disk, Worker worker) {
        long[] values = ValueFile.read(disk, FILE_NAME, 2);
        this.position = values[0];
        this.followedPosition = values[1];
        this.file = new ValueFile(disk, FILE_NAME);

        this.writer = new RecordWriter(worker::execute, file::sync);
        // This repairs a damaged file.
        file.write(position, followedPosition);
    }

    /** Returns 0 if the position is unknown. */
    public static long readPosition(Disk disk) {
        return ValueFile.read(disk, FILE_NAME, 1)[0];
    }

    public long getPosition() {
        return position;
    }

    public long getFollowedPosition() {
        return followedPosition;
    }

    /** Records, if that is due, that a standby's journal is synced and saved up to {@code newPosition}. */
    public void recordFollowedPosition(long nowNs, long newPosition) {
        writer.poll(nowNs);
        if (newPosition > followedPosition && writer.canWrite(nowNs)) {
            followedPosition = newPosition;
            submitWrite(nowNs);
        }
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
            submitWrite(nowNs);
        }
    }

    private void submitWrite(long nowNs) {
        long[] values = {position, followedPosition};
        writer.submitWrite(nowNs, () -> file.write(values));
    }

    @Override
    public void close() {
        file.close();
    }
}
