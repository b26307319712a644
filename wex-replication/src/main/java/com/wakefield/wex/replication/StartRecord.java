package com.wakefield.wex.replication;

import com.wakefield.wex.config.ClusterDay;
import com.wakefield.wex.replication.log.ForeignDataException;
import com.wakefield.wex.replication.log.ValueFile;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.Worker;

/**
 * A file outside the data directory that names the last day on which the replica's set has saved an entry. It tells
 * three lost data directories from a day that has not begun. A replica serves nothing until the file is synced.
 */
final class StartRecord {
    private final Disk disk;
    private final String fileName;
    private final ClusterDay day;
    private final Worker worker;
    private final boolean hadStarted;
    private boolean writeStarted;
    private boolean durable;

    StartRecord(Disk disk, ReplicaOptions options, Worker worker) {
        this.disk = disk;
        this.fileName = options.setName() + "." + options.index();
        this.day = options.day();
        this.worker = worker;
        long[] values = ValueFile.read(disk, fileName, 3);
        ClusterDay recordedDay = new ClusterDay(values[0], (int) values[1], (int) values[2]);
        if (day.precedes(recordedDay)) {
            throw new ForeignDataException(this + " says that " + options.setName() + " has begun " + recordedDay
                    + ", but the cluster file names " + day + "; restore the current cluster file");
        }
        hadStarted = recordedDay.clusterId() == day.clusterId() && recordedDay.dayCounter() == day.dayCounter();
    }

    /** Returns whether the set is known to have saved an entry on this day. */
    boolean hasStarted() {
        return hadStarted || writeStarted;
    }

    boolean isDurable() {
        return durable;
    }

    /**
     * Call this once an entry is saved. Each process writes the file, since its predecessor may have failed to sync it.
     */
    void onEntrySaved() {
        if (!writeStarted) {
            writeStarted = true;
            worker.execute(this::writeFile, () -> durable = true);
        }
    }

    @Override
    public String toString() {
        return fileName + " in " + disk;
    }

    private void writeFile() {
        try (ValueFile file = new ValueFile(disk, fileName)) {
            file.write(day.clusterId(), day.dayCounter(), day.tradingDay());
            file.sync();
        }
    }
}
