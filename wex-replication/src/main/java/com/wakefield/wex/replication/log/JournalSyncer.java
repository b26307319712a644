package com.wakefield.wex.replication.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Syncs the journal continuously, outside the event loop, and records in a separate file how far it has synced. A
 * journal that is later shorter than that record is known to be damaged.
 */
public final class JournalSyncer implements AutoCloseable {
    public static final String FILE_NAME = "synced-end";

    private static final long SYNC_INTERVAL_NS = MILLISECONDS.toNanos(9);
    private static final long SYNC_TIMEOUT_SECONDS = 20;

    private final Disk disk;
    private final Journal journal;
    private final boolean syncBeforeAck;
    private final Worker worker;
    private final SegmentFiles files;
    private final ValueFile syncedEndFile;
    private JournalEnd syncedEnd;
    private long syncedPosition;
    private long syncingPosition;
    private long syncStartNs;
    private long lastPollNs;
    private boolean syncing;

    /** Creates a syncer for a journal that is known to be durable up to {@code syncedPosition}. */
    public JournalSyncer(Worker worker, Disk disk, Journal journal, long syncedPosition, boolean syncBeforeAck) {
        this.worker = worker;
        this.disk = disk;
        this.journal = journal;
        this.syncedPosition = syncedPosition;
        this.syncBeforeAck = syncBeforeAck;
        this.files = journal.openFiles();
        this.syncedEnd = readSyncedEnd(disk);
        this.syncedEndFile = new ValueFile(disk, FILE_NAME);
    }

    /** Returns a lower bound of what the journal on {@code disk} holds unless it is damaged. */
    public static JournalEnd readSyncedEnd(Disk disk) {
        long[] values = ValueFile.read(disk, FILE_NAME, 2);
        return new JournalEnd(values[0], values[1]);
    }

    /** Returns the most advanced end that was ever synced and not deliberately truncated. */
    public JournalEnd getSyncedEnd() {
        return syncedEnd;
    }

    /** Returns the position up to which this journal counts as a copy. */
    public long getStoredPosition() {
        return syncBeforeAck ? syncedPosition : journal.getEndPosition();
    }

    /** Starts a sync if one is due. */
    public void poll(long nowNs) {
        if (syncing) {
            // A gap between polls means that the whole process was paused, which says nothing about the disk.
            if (nowNs - lastPollNs > SECONDS.toNanos(1)) {
                syncStartNs = nowNs;
            } else if (nowNs - syncStartNs > SECONDS.toNanos(SYNC_TIMEOUT_SECONDS)) {
                throw new UncheckedIOException(new IOException("the disk of " + disk
                        + " is too slow: a sync has taken more than " + SYNC_TIMEOUT_SECONDS + " s"));
            }
        } else if (syncedPosition < journal.getEndPosition()
                && (syncBeforeAck || nowNs - syncStartNs >= SYNC_INTERVAL_NS)) {
            syncStartNs = nowNs;
            startSync(syncedPosition, journal.getIndex().getEnd());
        }
        lastPollNs = nowNs;
    }

    /** Call this after truncating the journal. */
    public void onJournalTruncated() {
        syncedPosition = Math.min(syncedPosition, journal.getEndPosition());
        syncingPosition = syncedPosition;
        syncedEnd = JournalEnd.EMPTY;
        worker.execute(() -> {
            syncedEndFile.write(0, 0);
            syncedEndFile.sync();
        });
    }

    @Override
    public void close() {
        files.close();
        syncedEndFile.close();
    }

    private void startSync(long startPosition, JournalEnd end) {
        boolean extendsRecord = end.isAfter(syncedEnd);
        syncing = true;
        syncingPosition = end.position();
        worker.execute(
                () -> {
                    files.sync(startPosition, end.position());
                    if (extendsRecord) {
                        syncedEndFile.write(end.lastEpoch(), end.position());
                    }
                },
                () -> {
                    syncing = false;
                    if (extendsRecord && syncingPosition == end.position()) {
                        syncedEnd = end;
                    }
                    syncedPosition = syncingPosition;
                });
    }
}
