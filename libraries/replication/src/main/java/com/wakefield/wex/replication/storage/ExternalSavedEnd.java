package com.wakefield.wex.replication.storage;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.BackgroundFailures;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * A file beside the {@link StartRecord} that follows the {@link SavedEndRecord}. It is outside the data directory, so
 * it reveals a directory that was restored from a backup. It is a lower bound: nothing waits for it, and a failed write
 * does not stop the replica.
 */
public final class ExternalSavedEnd implements AutoCloseable {
    private static final int FIRST_ID_INDEX = 4;

    private final EventLoop loop;
    private final Worker worker;
    private final BackgroundFailures failures;
    private final Disk disk;
    private final String fileName;
    private final ClusterDay day;
    private final SavedEntry initialEntry;
    private final RecordWriter writer;
    private JournalEnd submittedEnd;
    private long polledPosition;
    private long retryNs;

    // Only the worker changes these.
    private @Nullable ValueFile file;
    private long writtenEpoch;
    private volatile long syncedEpoch;

    ExternalSavedEnd(
            EventLoop loop, Disk disk, ReplicaOptions options, StartRecord startRecord, BackgroundFailures failures) {
        this.loop = loop;
        this.worker = loop.createWorker("external-record");
        this.failures = failures;
        this.disk = disk;
        this.fileName = getFileName(options.setName(), options.index());
        this.day = options.day();
        // An operator deletes the start record to let a FIX shard begin the day again.
        initialEntry = startRecord.hasStarted() ? readEntry(disk, fileName, day) : SavedEntry.NONE;
        submittedEnd = initialEntry.end();
        writer = new RecordWriter(this::executeTask, this::syncFile);
    }

    /** Returns the last entry that each replica with a record on {@code disk} has recorded as saved. */
    public static List<SavedEntry> readEntries(Disk disk, DataIdentity identity) {
        return IntStream.range(0, ReplicaOptions.REPLICA_COUNT)
                .mapToObj(index -> readEntry(disk, getFileName(identity.owner(), index), identity.day()))
                .filter(entry -> !entry.equals(SavedEntry.NONE))
                .toList();
    }

    /** Returns the entry that earlier processes have recorded on this day. Without one, its end is empty. */
    public SavedEntry getInitialEntry() {
        return initialEntry;
    }

    /** Returns the epoch of the last entry that this process has synced to the file, or 0. */
    public long getSyncedEpoch() {
        return syncedEpoch;
    }

    void poll(long nowNs, JournalIndex index, long savedAndSyncedPosition) {
        writer.poll(nowNs);
        if (savedAndSyncedPosition > polledPosition && nowNs >= retryNs && writer.canWrite(nowNs)) {
            polledPosition = savedAndSyncedPosition;
            JournalEnd end = index.getEndAt(savedAndSyncedPosition);
            if (end.isAfter(submittedEnd)) {
                submittedEnd = end;
                SavedEntry entry = SavedEntry.findInJournal(index, savedAndSyncedPosition);
                writer.submitWrite(nowNs, () -> writeFile(entry));
            }
        }
    }

    @Override
    public void close() {
        CloseHelper.quietClose(file);
        file = null;
    }

    static String getFileName(String setName, int replicaIndex) {
        return StartRecord.getFileName(setName, replicaIndex) + "." + SavedEndRecord.FILE_NAME;
    }

    private static SavedEntry readEntry(Disk disk, String fileName, ClusterDay day) {
        long[] values = ValueFile.read(disk, fileName, FIRST_ID_INDEX + HistoryIds.MAX_COUNT);
        return values[0] == day.clusterId() && values[1] == day.dayCounter()
                ? new SavedEntry(
                        values[2],
                        values[3],
                        Arrays.stream(values)
                                .skip(FIRST_ID_INDEX)
                                .filter(id -> id >= History.MIN_ID)
                                .boxed()
                                .toList())
                : SavedEntry.NONE;
    }

    private void executeTask(Runnable task, Runnable onComplete) {
        failures.execute(BackgroundFailures.Job.RECORD, worker, task, onComplete, () -> {
            worker.execute(this::close);
            submittedEnd = initialEntry.end();
            polledPosition = 0;
            retryNs = loop.getNowNs() + BackgroundFailures.RETRY_DELAY_NS;
            onComplete.run();
        });
    }

    private void writeFile(SavedEntry entry) {
        JournalEnd end = entry.end();
        if (file == null) {
            file = new ValueFile(disk, fileName);
        }
        file.write(LongStream.concat(
                        LongStream.of(day.clusterId(), day.dayCounter(), end.lastEpoch(), end.position()),
                        entry.historyIds().stream().mapToLong(Long::longValue))
                .toArray());
        writtenEpoch = end.lastEpoch();
    }

    private void syncFile() {
        if (file != null) {
            file.sync();
            file.requireLinked();
            syncedEpoch = writtenEpoch;
        }
    }
}
