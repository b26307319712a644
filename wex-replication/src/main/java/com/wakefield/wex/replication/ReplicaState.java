package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.log.ValueFile;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.Worker;
import java.util.Arrays;

/** The protocol variables that all parts of a replica share. The epoch and the generations are stored in a file. */
final class ReplicaState implements AutoCloseable {
    static final String FILE_NAME = "epoch";

    private final ReplicaOptions options;
    private final Worker syncWorker;
    private final ValueFile file;
    private final Runnable onEpochChange;
    private final int[] generations = new int[ReplicaOptions.REPLICA_COUNT];
    private long epoch;
    private long savedPosition;

    // A disk may be empty, old or short of its tail, and a replica cannot tell. So every start is a recovery.
    private ReplicaRole role = ReplicaRole.RECOVERING;

    ReplicaState(Disk disk, ReplicaOptions options, Worker syncWorker, long lastJournalEpoch, Runnable onEpochChange) {
        this.options = options;
        this.syncWorker = syncWorker;
        this.onEpochChange = onEpochChange;
        long[] stored = ValueFile.read(disk, FILE_NAME, 1 + generations.length);
        epoch = Math.max(stored[0], lastJournalEpoch);
        Arrays.setAll(
                generations,
                index -> Math.max((int) stored[1 + index], options.generations().get(index)));
        checkOwnGeneration();
        file = new ValueFile(disk, FILE_NAME);
        // This repairs a damaged file, and records the generations of the cluster file.
        store();
    }

    long getEpoch() {
        return epoch;
    }

    ReplicaRole getRole() {
        return role;
    }

    void setRole(ReplicaRole role) {
        this.role = role;
    }

    boolean isPrimary() {
        return role == ReplicaRole.PRIMARY;
    }

    boolean isRecovering() {
        return role == ReplicaRole.RECOVERING;
    }

    /** Returns the end of the entries of the local journal that are known to be in two journals. */
    long getSavedPosition() {
        return savedPosition;
    }

    void advanceSavedPosition(long position) {
        savedPosition = Math.max(savedPosition, position);
    }

    /**
     * Moves to {@code seenEpoch} if it is higher. A replica votes only above its epoch, so this also records a vote.
     */
    void adoptEpoch(long seenEpoch) {
        if (seenEpoch > epoch) {
            // Consumers discard their state at the epoch of an operator's recovery, which restarts all three replicas.
            if (!isRecovering() && Recoveries.getRecoveryNumber(seenEpoch) > Recoveries.getRecoveryNumber(epoch)) {
                throw new ProtocolException(
                        "epoch " + seenEpoch + " is from a recovery, but this replica has not restarted");
            }
            epoch = seenEpoch;
            store();
            onEpochChange.run();
        }
    }

    int getGeneration(int replicaIndex) {
        return generations[replicaIndex];
    }

    /** Records that a replica's machine was replaced, and returns whether that is new information. */
    boolean adoptGeneration(int replicaIndex, int generation) {
        if (generation <= generations[replicaIndex]) {
            return false;
        }
        generations[replicaIndex] = generation;
        store();
        checkOwnGeneration();
        return true;
    }

    @Override
    public void close() {
        file.close();
    }

    private void checkOwnGeneration() {
        int configuredGeneration = options.generations().get(options.index());
        if (generations[options.index()] > configuredGeneration) {
            throw new ReplicaStoppedException("this replica has generation " + configuredGeneration
                    + " and has been replaced by generation " + generations[options.index()]);
        }
    }

    private void store() {
        file.write(epoch, generations[0], generations[1], generations[2]);
        if (options.syncBeforeAck()) {
            file.sync();
        } else {
            syncWorker.execute(file::sync);
        }
    }
}
