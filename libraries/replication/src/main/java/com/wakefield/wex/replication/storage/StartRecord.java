package com.wakefield.wex.replication.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.ForeignDataException;
import com.wakefield.wex.replication.metadata.ForkTimeFile;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A file outside the data directory that names the last day on which the replica's set has saved an entry. It tells
 * three lost data directories from a day that has not begun, and keeps the number of that day's last recovery. A
 * replica serves nothing until the file is synced.
 */
public final class StartRecord {
    private static final long MAX_WRITE_DURATION_NS = SECONDS.toNanos(1);

    private final Disk disk;
    private final String fileName;
    private final ClusterDay day;
    private final int generation;
    private final Worker worker;
    private final boolean hadStarted;
    private final boolean newGeneration;
    private LastRecovery recovery;
    private int writtenJournalNumber;
    private boolean writeStarted;
    private boolean durable;
    private long writeStartNs;

    private record Content(ClusterDay day, LastRecovery recovery, int generation) {
        static Content read(Disk disk, String fileName) {
            long[] values = ValueFile.read(disk, fileName, 5 + LastRecovery.MAX_VALUE_COUNT);
            return new Content(
                    new ClusterDay(values[0], (int) values[1], (int) values[2]),
                    LastRecovery.decodeEntries((int) values[3], values, 5),
                    (int) values[4]);
        }

        boolean isOfDay(ClusterDay other) {
            return day.clusterId() == other.clusterId() && day.dayCounter() == other.dayCounter();
        }

        LastRecovery getRecovery(ClusterDay currentDay) {
            return isOfDay(currentDay) ? recovery : LastRecovery.NONE;
        }
    }

    StartRecord(Disk disk, ReplicaOptions options, Worker worker) {
        this.disk = disk;
        this.fileName = getFileName(options.setName(), options.index());
        this.generation = options.getOwnGeneration();
        this.day = options.day();
        this.worker = worker;
        Content content = Content.read(disk, fileName);
        ClusterDay recordedDay = content.day();
        if (day.precedes(recordedDay)) {
            throw new ForeignDataException(this + " says that " + options.setName() + " has begun " + recordedDay
                    + ", but the cluster file names " + day + "; restore the current cluster file");
        }
        hadStarted = content.isOfDay(day);
        recovery = content.getRecovery(day);
        newGeneration = generation > Math.max(1, content.generation());
    }

    /** Returns the last recovery after which any replica with a record on {@code disk} has served. */
    public static LastRecovery readLastRecovery(Disk disk, DataIdentity identity) {
        return IntStream.range(0, ReplicaOptions.REPLICA_COUNT)
                .mapToObj(index ->
                        Content.read(disk, getFileName(identity.owner(), index)).getRecovery(identity.day()))
                .reduce(LastRecovery.NONE, LastRecovery::selectLater);
    }

    /** Returns whether any replica with a record on {@code disk} has seen an entry of {@code identity} saved. */
    public static boolean hasDayBegun(Disk disk, DataIdentity identity) {
        return IntStream.range(0, ReplicaOptions.REPLICA_COUNT)
                .anyMatch(index ->
                        Content.read(disk, getFileName(identity.owner(), index)).isOfDay(identity.day()));
    }

    /**
     * Records on {@code disk} that the day of {@code identity} has begun, so that empty journals cannot begin it again.
     */
    public static void markAsStarted(Disk disk, DataIdentity identity) {
        for (int index = 0; index < ReplicaOptions.REPLICA_COUNT; index++) {
            resetRecords(disk, identity.owner(), index, identity.day());
        }
    }

    /**
     * Call this before the constructor. If the replica's records are of a day that only a lost cluster began, they are
     * replaced with those of the day that was forked.
     */
    public static void discardLostDay(Disk disk, ReplicaOptions options, LostHistories lostHistories) {
        String fileName = getFileName(options.setName(), options.index());
        ForkTimeFile forkTimeFile = new ForkTimeFile(disk, fileName + "." + ForkTimeFile.NAME);
        ClusterDay day = Content.read(disk, fileName).day();
        if (day.clusterId() == options.day().clusterId() && forkTimeFile.isOfLostDay(day, lostHistories)) {
            int forkedCounter =
                    lostHistories.rows().get(lostHistories.rows().size() - 1).dayCounter();
            resetRecords(
                    disk,
                    options.setName(),
                    options.index(),
                    new ClusterDay(day.clusterId(), forkedCounter, options.day().tradingDay()));
        }
        forkTimeFile.writeTime(lostHistories);
    }

    public int getRecoveryNumber() {
        return recovery.number();
    }

    /** Returns whether this replica, or a machine that it replaces, may have counted as a copy before this process. */
    public boolean mayHaveBeenCopy() {
        return hadStarted || newGeneration;
    }

    /** Returns whether the set is known to have saved an entry on this day. */
    public boolean hasStarted() {
        return hadStarted || writeStarted;
    }

    boolean isStalled(long nowNs) {
        return writeStarted && !durable && nowNs - writeStartNs > MAX_WRITE_DURATION_NS;
    }

    public boolean isDurable() {
        return durable;
    }

    /**
     * Call this once an entry is saved. Each process writes the file, since its predecessor may have failed to sync it.
     */
    void onEntrySaved(long nowNs, int currentRecoveryNumber, JournalIndex index) {
        int journalNumber = Recoveries.getRecoveryNumber(index.getLastEpoch());
        if (!writeStarted || journalNumber > writtenJournalNumber || currentRecoveryNumber > recovery.number()) {
            writeStarted = true;
            durable = false;
            writeStartNs = nowNs;
            // A replica that is catching up may not have reached the recovery's entry. It writes again then.
            LastRecovery written =
                    LastRecovery.selectLater(recovery, LastRecovery.findInJournal(currentRecoveryNumber, index));
            recovery = written;
            writtenJournalNumber = journalNumber;
            worker.execute(() -> writeFile(written), () -> durable = written.equals(recovery));
        }
    }

    @Override
    public String toString() {
        return fileName + " in " + disk;
    }

    static String getFileName(String setName, int replicaIndex) {
        return setName + "." + replicaIndex;
    }

    private void writeFile(LastRecovery written) {
        writeValues(
                disk,
                fileName,
                LongStream.concat(
                                LongStream.of(
                                        day.clusterId(),
                                        day.dayCounter(),
                                        day.tradingDay(),
                                        written.number(),
                                        generation),
                                written.encodeEntries())
                        .toArray());
    }

    /** The saved end is overwritten, not deleted, so that a copy of {@code disk} replaces that of another host. */
    private static void resetRecords(Disk disk, String setName, int replicaIndex, ClusterDay day) {
        writeValues(disk, ExternalSavedEnd.getFileName(setName, replicaIndex));
        writeValues(disk, getFileName(setName, replicaIndex), day.clusterId(), day.dayCounter(), day.tradingDay());
    }

    private static void writeValues(Disk disk, String fileName, long... values) {
        try (ValueFile file = new ValueFile(disk, fileName)) {
            file.write(values);
            file.sync();
        }
    }
}
