package com.wakefield.wex.replication.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.metrics.StageLatencies;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Starts the {@link JournalWriter} when there is something to sync, and records its progress in a separate file. The
 * file has two lower bounds: the most advanced end that was ever synced, so that a shorter journal is known to be
 * damaged; and the end of the last successful sync, after which a start does not trust the page cache.
 */
public final class JournalSyncer implements AutoCloseable {
    public static final String FILE_NAME = "synced-end";

    /** Between writes of the record, and between syncs of the journal unless they precede acknowledgements. */
    private static final long INTERVAL_NS = MILLISECONDS.toNanos(9);

    private static final long RECORD_SYNC_INTERVAL_NS = MILLISECONDS.toNanos(500);
    private static final long SYNC_TIMEOUT_SECONDS = 20;

    private final Disk disk;
    private final StageLatencies latencies;
    private final Journal journal;
    private final OutputPacer outputPacer;
    private final JournalWriter writer;
    private final boolean syncBeforeAck;
    private final Worker recordWorker;
    private final ValueFile recordFile;
    private JournalEnd syncedEnd;
    private long syncedPosition;
    private long recordedPosition;
    private long polledEndPosition;
    private long timedPosition;
    private long timedStartNs;
    private long lastProgressNs;
    private long lastStartNs;
    private long lastPollNs;
    private long lastRecordWriteNs;
    private long lastRecordSyncNs;
    private boolean recordDirty;
    private boolean recording;

    public JournalSyncer(EventLoop loop, Disk disk, Journal journal, OutputPacer outputPacer) {
        this.outputPacer = outputPacer;
        this.disk = disk;
        this.latencies = loop.getStageLatencies();
        this.journal = journal;
        this.writer = journal.getWriter();
        this.syncBeforeAck = journal.isSyncedBeforeAck();
        this.recordWorker = loop.createWorker("journal-record");
        this.recordFile = new ValueFile(disk, FILE_NAME);
        this.syncedEnd = readSyncedEnd(disk);
        this.syncedPosition = writer.getSyncedPosition();
        this.recordedPosition = syncedPosition;
        if (readLastSyncPosition(disk) > journal.getEndPosition()) {
            storeRecord();
        }
    }

    /** Returns a lower bound of what the journal on {@code disk} holds unless it is damaged. */
    public static JournalEnd readSyncedEnd(Disk disk) {
        long[] values = ValueFile.read(disk, FILE_NAME, 2);
        return new JournalEnd(values[0], values[1]);
    }

    /** Returns a lower bound of the end of the last successful sync of the journal on {@code disk}. */
    static long readLastSyncPosition(Disk disk) {
        long[] values = ValueFile.read(disk, FILE_NAME, 3);
        return values[1] - values[2];
    }

    /** Returns the most advanced end that was ever synced and not deliberately truncated. */
    public JournalEnd getSyncedEnd() {
        JournalEnd end = journal.getIndex().getEndAt(getSyncedPosition());
        if (end.isAfter(syncedEnd)) {
            syncedEnd = end;
        }
        return syncedEnd;
    }

    public long getSyncedPosition() {
        return writer.getSyncedPosition();
    }

    /** Returns the position up to which this journal counts as a copy. */
    public long getStoredPosition() {
        return syncBeforeAck ? getSyncedPosition() : journal.getWrittenPosition();
    }

    /** Returns whether the whole journal is synced and no thread uses its end. Only then may the end be moved. */
    public boolean isIdle() {
        return !writer.isRunning() && !recording && getSyncedPosition() == journal.getEndPosition();
    }

    /** See {@link ValueFile#requireLinked}. */
    public void requireLinked() {
        recordFile.requireLinked();
    }

    /** Starts a sync if one is due. */
    public void poll(long nowNs) {
        boolean running = writer.isRunning();
        long position = getSyncedPosition();
        // A gap between polls means that the whole process was paused, which says nothing about the disk.
        if (!running || position != syncedPosition || nowNs - lastPollNs > SECONDS.toNanos(1)) {
            lastProgressNs = nowNs;
        } else if (nowNs - lastProgressNs > SECONDS.toNanos(SYNC_TIMEOUT_SECONDS)) {
            throw new UncheckedIOException(new IOException(
                    "the disk of " + disk + " is too slow: a sync has taken more than " + SYNC_TIMEOUT_SECONDS + " s"));
        }
        syncedPosition = position;
        lastPollNs = nowNs;
        sampleLatency(nowNs);
        if (!running && position < journal.getEndPosition() && (syncBeforeAck || nowNs - lastStartNs >= INTERVAL_NS)) {
            lastStartNs = nowNs;
            writer.start();
        }
        if (!recording) {
            updateRecord(nowNs);
        }
    }

    /**
     * Removes the entries from {@code position}. The record is lowered first, or a crash in between would leave a
     * journal that counts as damaged. Requires {@link #isIdle}. This blocks on the disk.
     */
    public void truncateJournal(long position) {
        syncedEnd = journal.getIndex().getEndAt(position);
        syncedPosition = position;
        timedPosition = 0;
        storeRecord();
        journal.truncate(position);
    }

    @Override
    public void close() {
        recordFile.close();
    }

    private void sampleLatency(long nowNs) {
        if (timedPosition > 0 && timedPosition <= syncedPosition) {
            timedPosition = 0;
            latencies.record(Stage.SYNC, nowNs - timedStartNs);
            if (syncBeforeAck) {
                outputPacer.recordSync(nowNs - timedStartNs);
            }
        } else if (timedPosition == 0 && journal.getEndPosition() > Math.max(polledEndPosition, syncedPosition)) {
            timedPosition = journal.getEndPosition();
            timedStartNs = nowNs;
        }
        polledEndPosition = journal.getEndPosition();
    }

    private void updateRecord(long nowNs) {
        if (recordDirty && nowNs - lastRecordSyncNs >= RECORD_SYNC_INTERVAL_NS) {
            recordDirty = false;
            lastRecordSyncNs = nowNs;
            submitRecordTask(recordFile::sync);
        } else if (recordedPosition != syncedPosition && nowNs - lastRecordWriteNs >= INTERVAL_NS) {
            JournalEnd end = getSyncedEnd();
            long position = syncedPosition;
            recordedPosition = position;
            recordDirty = true;
            lastRecordWriteNs = nowNs;
            submitRecordTask(() -> writeRecord(end, position));
        }
    }

    private void submitRecordTask(Runnable task) {
        recording = true;
        recordWorker.execute(task, () -> recording = false);
    }

    private void storeRecord() {
        recordedPosition = syncedPosition;
        writeRecord(syncedEnd, recordedPosition);
        recordFile.sync();
    }

    /** The last sync is behind {@code end} only while a damaged journal is repaired, so it is stored as a distance. */
    private void writeRecord(JournalEnd end, long lastSyncPosition) {
        recordFile.write(end.lastEpoch(), end.position(), end.position() - lastSyncPosition);
    }
}
