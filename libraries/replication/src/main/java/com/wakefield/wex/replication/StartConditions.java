package com.wakefield.wex.replication;

import com.wakefield.wex.transport.disk.Disk;
import java.util.Optional;

/**
 * What a replica knows at its start, apart from its data directory.
 *
 * @param recordDisk holds the {@code StartRecord}; it must not be lost together with the data directory
 * @param recoveredAs what this process ran as on its previous trading day, if it was recovered when that day ended
 */
public record StartConditions(Disk recordDisk, Optional<ReplicaOptions> recoveredAs) {
    /** Returns the conditions of a new process that has only its data directory, as in a warm-up. */
    public static StartConditions withoutRecordDisk(Disk dataDisk) {
        return new StartConditions(dataDisk, Optional.empty());
    }

    /**
     * Returns whether the replica knows that it has never voted or appended on the day of {@code options}, and so has
     * nothing to recover. No earlier process can have reached that day, or this one could not have recovered before it.
     */
    public boolean startsRecovered(ReplicaOptions options) {
        return recoveredAs
                .filter(previous -> previous.day().precedes(options.day())
                        && previous.setName().equals(options.setName())
                        && previous.index() == options.index()
                        && previous.getOwnGeneration() == options.getOwnGeneration())
                .isPresent();
    }
}
