package com.wakefield.wex.replication.consensus;

import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.ReplicaStoppedException;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.DirectoryIds;
import com.wakefield.wex.transport.disk.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The protocol variables that all parts of a replica share. The epoch and the generations are stored in a file. */
public final class ReplicaState implements AutoCloseable {
    public static final String FILE_NAME = "epoch";

    /** Nearly all that fit the file's one sector. */
    private static final int MAX_PARENT_COUNT = 48;

    private final ReplicaOptions options;

    private final Worker worker;
    private final Clock clock;
    private final List<Runnable> storeListeners = new ArrayList<>();
    private final ValueFile file;
    private final Runnable onEpochChange;
    private final int[] generations = new int[ReplicaOptions.REPLICA_COUNT];
    private final long directoryId;
    private long recoveredDirectoryId;
    private long knownCopyBits;
    private long externalEpoch;
    private long votedHistoryId;
    private List<Long> parentHistoryIds = List.of();
    private long epoch;
    private long fileEpoch;
    private long storeDurationNs;
    private int pendingStoreCount;
    private long savedPosition;
    private boolean journalLost;
    private boolean clearingJournalLost;

    // Each start derives this from the external record, so it is not stored.
    private boolean outdated;

    // A disk may be empty, old or short of its tail, and a replica cannot tell. So every start is a recovery.
    private ReplicaRole role = ReplicaRole.RECOVERING;

    ReplicaState(EventLoop loop, Disk disk, ReplicaOptions options, Storage<?> storage, Runnable onEpochChange) {
        this.options = options;

        this.worker = loop.createWorker("epoch-writer");
        this.clock = loop.getClock();
        this.onEpochChange = onEpochChange;
        long[] stored = ValueFile.read(disk, FILE_NAME, 6 + generations.length + MAX_PARENT_COUNT);
        epoch = Math.max(stored[0], storage.getJournalEnd().lastEpoch());
        // In a directory that has survived, an empty journal is unsynced, unreadable or damaged. The last two can be
        // undone without a recovery, and synced-end shows them.
        boolean isNewDirectory = stored[2 + generations.length] == 0;
        journalLost = stored[1 + generations.length] != 0
                || (isNewDirectory
                        && storage.getJournalEnd().position() == 0
                        && storage.getStartRecord().mayHaveBeenCopy());
        outdated = storage.isOutdated();
        directoryId = DirectoryIds.readId(disk);
        recoveredDirectoryId = isNewDirectory ? directoryId : stored[2 + generations.length];
        // Files that were copied to a machine without this day's records may be a backup of any age.
        // The second release stored no ID. The first wrote neither saved-end nor a start record.
        boolean mayBeBackup = isNewDirectory
                ? stored[0] > 0 && storage.getSavedEndRecord().getPosition() > 0
                : hasCopiedData() && stored[4 + generations.length] > 0;
        journalLost |= mayBeBackup && !storage.getStartRecord().hasStarted();
        long recordedEpoch =
                storage.getExternalSavedEnd().getInitialEntry().end().lastEpoch();
        externalEpoch = Math.min(stored[4 + generations.length], recordedEpoch);
        votedHistoryId = stored[5 + generations.length];
        parentHistoryIds = Arrays.stream(stored, 6 + generations.length, stored.length)
                .filter(id -> id != History.NO_ID)
                .boxed()
                .toList();
        knownCopyBits = stored[3 + generations.length];
        Arrays.setAll(
                generations,
                index -> Math.max((int) stored[1 + index], options.generations().get(index)));
        checkOwnGeneration();
        file = new ValueFile(disk, FILE_NAME);
        // This repairs a damaged file, and records the generations of the cluster file.
        fileEpoch = epoch;
        store();
    }

    /**
     * Returns whether the stopped replica on {@code disk} has recovered since its directory was created, emptied or
     * copied. Otherwise its journal may lack entries that it has acknowledged.
     */
    public static boolean hasRecoveredIn(Disk disk) {
        long[] stored = ValueFile.read(disk, FILE_NAME, 3 + ReplicaOptions.REPLICA_COUNT);
        long recoveredDirectoryId = stored[2 + ReplicaOptions.REPLICA_COUNT];
        return stored[1 + ReplicaOptions.REPLICA_COUNT] == 0
                && recoveredDirectoryId != 0
                && recoveredDirectoryId == DirectoryIds.readId(disk);
    }

    long getEpoch() {
        return epoch;
    }

    ReplicaRole getRole() {
        return role;
    }

    void setRole(ReplicaRole role) {
        this.role = role;
        outdated &= isRecovering();
        if ((journalLost || hasCopiedData()) && !isRecovering()) {
            journalLost = false;
            recoveredDirectoryId = directoryId;
            store();
        }
    }

    /**
     * Returns whether this replica has started without a journal that it may once have had, and not recovered since.
     */
    boolean hasLostJournal() {
        return journalLost;
    }

    /** Returns whether this replica has started with a backup of its journal, and not recovered since. */
    boolean hasOutdatedJournal() {
        return outdated;
    }

    /**
     * Call this once the journal has every entry that it may have lost. Returns whether the file says so too. Until
     * then the replica must not count as recovered: after a crash, one more lost disk would count as the second.
     */
    boolean tryClearLostJournal() {
        if (journalLost) {
            journalLost = false;
            clearingJournalLost = true;
            store();
            runWhenStored(() -> clearingJournalLost = false);
        }
        return !clearingJournalLost;
    }

    /**
     * Returns whether the files may have been written in another directory, and this replica has not recovered since.
     */
    private boolean hasCopiedData() {
        return recoveredDirectoryId != directoryId;
    }

    /** Returns whether this directory has recorded that the replica {@code replicaIndex} had entries of this day. */
    boolean isKnownCopy(int replicaIndex) {
        return (knownCopyBits & (1L << replicaIndex)) != 0;
    }

    void recordKnownCopy(int replicaIndex) {
        if (!isKnownCopy(replicaIndex)) {
            knownCopyBits |= 1L << replicaIndex;
            writeWithoutSync();
        }
    }

    /** Records that this directory was in use when the {@code ExternalSavedEnd} was synced in {@code syncedEpoch}. */
    void recordExternalEpoch(long syncedEpoch) {
        if (syncedEpoch > externalEpoch) {
            externalEpoch = syncedEpoch;
            writeWithoutSync();
        }
    }

    void requireLinked() {
        file.requireLinked();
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
            storeEpoch(epoch);
            onEpochChange.run();
        }
    }

    /** Returns the ID of the last {@link History} that this replica has voted for. */
    long getVotedHistoryId() {
        return votedHistoryId;
    }

    /** Returns the last history of each journal that has had this replica's vote for a new one, newest first. */
    List<Long> getParentHistoryIds() {
        return parentHistoryIds;
    }

    /** Adopts {@code newEpoch} as a vote for a new history. {@link #isStored} then waits for a sync in any mode. */
    void voteForHistory(long newEpoch, long historyId, long parentId) {
        votedHistoryId = historyId;
        parentHistoryIds = Stream.concat(Stream.of(parentId), parentHistoryIds.stream())
                .filter(id -> id != History.NO_ID)
                .distinct()
                .limit(MAX_PARENT_COUNT)
                .toList();
        fileEpoch = Math.max(fileEpoch, newEpoch);
        store(true);
        adoptEpoch(newEpoch);
    }

    /** Starts to raise the epoch in the file. Doing so before {@link #adoptEpoch} takes the sync out of a handover. */
    void storeEpoch(long newEpoch) {
        if (newEpoch > fileEpoch) {
            fileEpoch = newEpoch;
            store();
        }
    }

    /** Undoes a {@link #storeEpoch} that was not adopted, and so is no vote. The next process would announce it. */
    void revertStoredEpoch() {
        if (fileEpoch > epoch) {
            fileEpoch = epoch;
            store();
        }
    }

    /**
     * Returns whether the file has the epoch and the generations. A vote, also a candidate's own, must wait for that.
     */
    boolean isStored() {
        return pendingStoreCount == 0;
    }

    /** Runs {@code listener} as soon as {@link #isStored} holds. */
    void runWhenStored(Runnable listener) {
        if (isStored()) {
            listener.run();
        } else {
            storeListeners.add(listener);
        }
    }

    /** Returns how long the last update of the file took. */
    long getStoreDurationNs() {
        return storeDurationNs;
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
        if (replicaIndex == options.index()) {
            // This replica is about to stop, and must not start again.
            file.write(getFileValues());
            checkOwnGeneration();
        }
        store();
        return true;
    }

    @Override
    public void close() {
        file.close();
    }

    private void checkOwnGeneration() {
        int configuredGeneration = options.getOwnGeneration();
        if (generations[options.index()] > configuredGeneration) {
            throw new ReplicaStoppedException("this replica has generation " + configuredGeneration
                    + " and has been replaced by generation " + generations[options.index()]);
        }
    }

    private long[] getFileValues() {
        long[] values = {
            fileEpoch,
            generations[0],
            generations[1],
            generations[2],
            journalLost ? 1 : 0,
            recoveredDirectoryId,
            knownCopyBits,
            externalEpoch,
            votedHistoryId
        };
        return LongStream.concat(
                        Arrays.stream(values), parentHistoryIds.stream().mapToLong(Long::longValue))
                .toArray();
    }

    /** A sync would delay this replica's next vote on a slow disk. */
    private void writeWithoutSync() {
        long[] values = getFileValues();
        worker.execute(() -> file.write(values));
    }

    private void store() {
        store(options.syncBeforeAck());
    }

    private void store(boolean waitsForSync) {
        long[] values = getFileValues();
        long startNs = clock.getMonotonicNs();
        pendingStoreCount++;
        worker.execute(
                () -> {
                    file.write(values);
                    if (waitsForSync) {
                        file.sync();
                    }
                },
                () -> onStored(startNs));
        if (!waitsForSync) {
            worker.execute(file::sync);
        }
    }

    private void onStored(long startNs) {
        storeDurationNs = clock.getMonotonicNs() - startNs;
        pendingStoreCount--;
        while (isStored() && !storeListeners.isEmpty()) {
            storeListeners.remove(0).run();
        }
    }
}
