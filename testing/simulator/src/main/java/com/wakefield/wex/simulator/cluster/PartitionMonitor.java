package com.wakefield.wex.simulator.cluster;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.disk.Disk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the replication invariants of one replica set after every event loop iteration of a replica. It maintains the
 * <i>saved journal</i>: every entry that any replica has ever applied, which may only grow.
 */
public final class PartitionMonitor {
    private static final int REQUIRED_COPY_COUNT = 2;

    private final List<ClusterNode> replicas;
    private final LogSizes logSizes;
    private final boolean syncBeforeAck;
    private final JournalIndex savedJournal = new JournalIndex();
    private final ExpectedResults expectedResults = new ExpectedResults();
    private final Map<Long, ReplicaCheck> primariesByEpoch = new HashMap<>();
    private final Map<Long, Long> stateHashesByPosition = new HashMap<>();
    /** By replica, the journal's end at a clean stop that no later process has resumed or recovered from. */
    private final Map<String, Long> finalPositionsByName = new HashMap<>();

    private RecordBuffer entries = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
    private Runnable transitionListener = () -> {};

    PartitionMonitor(List<ClusterNode> replicas, LogSizes logSizes, boolean syncBeforeAck) {
        this.syncBeforeAck = syncBeforeAck;
        this.replicas = replicas;
        this.logSizes = logSizes;
    }

    public List<ClusterNode> getReplicas() {
        return replicas;
    }

    public ExpectedResults getExpectedResults() {
        return expectedResults;
    }

    public long getSavedPosition() {
        return savedJournal.getEndPosition();
    }

    /** Runs {@code listener} whenever a replica changes its role or epoch. */
    public void setTransitionListener(Runnable listener) {
        transitionListener = listener;
    }

    /** Returns the check to run after each iteration of {@code process}, and when it ends. */
    Runnable createCheck(SimulatedProcess process, Replica<?> replica, boolean continuesPreviousDay) {
        // A replica that enters the day for the first time has acknowledged nothing, so it has nothing to recover.
        return new ReplicaCheck(process, replica, continuesPreviousDay ? 0 : getSavedPosition());
    }

    /**
     * Adds the entries up to {@code end} to the saved journal. They must be in two journal files at this moment, and
     * synced in that mode.
     */
    private void extendSavedJournal(String applierName, JournalEnd end) {
        long startPosition = savedJournal.getEndPosition();
        if (entries.getBuffer().capacity() < end.position() - startPosition) {
            entries = new RecordBuffer(Math.toIntExact(end.position() - startPosition));
        }
        int copyCount = 0;
        for (ClusterNode replica : replicas) {
            if (replica.hasOwnData() && loadEntries(replica, startPosition, end)) {
                saveLoadedEntries(startPosition, end.position());
                copyCount++;
            } else if (replica.isDamaged()) {
                // It may have held the second copy when it was counted.
                copyCount++;
            }
        }
        if (copyCount < REQUIRED_COPY_COUNT) {
            throw new AssertionError(applierName + " applied entries that are not in two journals: from position "
                    + startPosition + " to " + end);
        }
    }

    private boolean loadEntries(ClusterNode replica, long startPosition, JournalEnd end) {
        Disk disk = syncBeforeAck ? replica.getDisk().createDurableView() : replica.getDisk();
        try (SegmentFiles files = new SegmentFiles(disk, LogKind.JOURNAL, logSizes)) {
            int length = entries.load(files, startPosition, end.position());
            long lastEpoch = 0;
            for (int offset = 0;
                    offset < length;
                    offset += entries.getRecord(offset).getLength()) {
                lastEpoch = entries.getRecord(offset).getEpoch();
            }
            return end.equals(new JournalEnd(lastEpoch, startPosition + length));
        }
    }

    private void saveLoadedEntries(long startPosition, long endPosition) {
        while (savedJournal.getEndPosition() < endPosition) {
            LogRecord entry = entries.getRecord((int) (savedJournal.getEndPosition() - startPosition));
            if (!savedJournal.add(entry)) {
                throw new AssertionError("saved entries were replaced before position " + entry.getPosition());
            }
            expectedResults.applyEntry(entry);
        }
    }

    /**
     * Returns the position of the first entry of {@code replica}, from {@code startPosition} on, that the saved journal
     * lacks, or {@code endPosition} if no such entry can be read before it.
     */
    private long findFirstUnsavedPosition(ClusterNode replica, long startPosition, long endPosition) {
        try (SegmentFiles files = new SegmentFiles(replica.getDisk(), LogKind.JOURNAL, logSizes)) {
            long position = startPosition;
            while (position < endPosition && entries.load(files, position, endPosition) > 0) {
                LogRecord entry = entries.getRecord(0);
                if (!savedJournal.contains(new JournalEnd(entry.getEpoch(), entry.getEndPosition()))) {
                    return position;
                }
                position = entry.getEndPosition();
            }
            return endPosition;
        }
    }

    /** The checks of one replica process. */
    private final class ReplicaCheck implements Runnable {
        private final SimulatedProcess process;
        private final String name;
        private final Replica<?> replica;
        private long savedPositionAtStart;
        private ReplicaRole role = ReplicaRole.RECOVERING;
        private long epoch;
        private long appliedPosition;

        ReplicaCheck(SimulatedProcess process, Replica<?> replica, long savedPositionAtStart) {
            this.savedPositionAtStart = savedPositionAtStart;
            this.process = process;
            this.name = process.getHost().getName();
            this.replica = replica;
        }

        @Override
        public void run() {
            if (replica.getAppliedPosition() != appliedPosition) {
                checkAppliedEntries();
            }
            // A crash can stop a primary between adopting a higher epoch and stepping down.
            if (replica.getRole() != role || (replica.getEpoch() != epoch && process.isAlive())) {
                boolean wasRecovering = role == ReplicaRole.RECOVERING;
                role = replica.getRole();
                epoch = replica.getEpoch();
                checkSinglePrimary();
                if (role == ReplicaRole.RECOVERING && !wasRecovering) {
                    finalPositionsByName.put(name, replica.getEndPosition());
                } else if (role != ReplicaRole.RECOVERING && finalPositionsByName.containsKey(name)) {
                    if (replica.hasResumed()) {
                        checkResumption(finalPositionsByName.get(name));
                    }
                    finalPositionsByName.remove(name);
                }
                checkRecovery();
                transitionListener.run();
            }
        }

        private void checkSinglePrimary() {
            if (role == ReplicaRole.PRIMARY) {
                ReplicaCheck other = primariesByEpoch.put(epoch, this);
                if (other != null) {
                    throw new AssertionError("epoch " + epoch + " has two primaries: " + other.name + " and " + name);
                }
                if (syncBeforeAck
                        && replicas.stream().filter(this::hasDurableVote).count() < REQUIRED_COPY_COUNT) {
                    throw new AssertionError(name + " won epoch " + epoch + " before two votes were synced");
                }
            }
        }

        private boolean hasDurableVote(ClusterNode voter) {
            return voter.isDamaged() || ValueFile.read(voter.getDisk().createDurableView(), "epoch", 1)[0] >= epoch;
        }

        /**
         * A replica that resumes may lag as a paused one does, but must have all that it had. A primary may later
         * remove its unsaved tail, so only the entries that it shares with the saved journal stay required.
         */
        private void checkResumption(long finalPosition) {
            if (replica.getEndPosition() < finalPosition) {
                throw new AssertionError(name + " resumed without the entries up to position " + finalPosition);
            }
            ClusterNode node = replicas.stream()
                    .filter(candidate -> candidate.getName().equals(name))
                    .findFirst()
                    .orElseThrow();
            savedPositionAtStart =
                    Math.min(savedPositionAtStart, findFirstUnsavedPosition(node, appliedPosition, finalPosition));
        }

        private void checkRecovery() {
            if (role != ReplicaRole.RECOVERING && replica.getEndPosition() < savedPositionAtStart) {
                throw new AssertionError(
                        name + " recovered without the entries saved up to position " + savedPositionAtStart);
            }
        }

        private void checkAppliedEntries() {
            JournalEnd appliedEnd = new JournalEnd(replica.getAppliedEpoch(), replica.getAppliedPosition());
            if (appliedEnd.position() < appliedPosition) {
                throw new AssertionError(name + " rolled back from position " + appliedPosition + " to " + appliedEnd);
            }
            appliedPosition = appliedEnd.position();
            if (appliedPosition > savedJournal.getEndPosition()) {
                extendSavedJournal(name, appliedEnd);
            }
            if (!savedJournal.contains(appliedEnd)) {
                throw new AssertionError(name + " applied other entries than the saved ones, up to " + appliedEnd);
            }
            long stateHash = replica.getStateMachine().getStateHash();
            if (stateHashesByPosition.computeIfAbsent(appliedPosition, position -> stateHash) != stateHash) {
                throw new AssertionError(name + " has a different state hash at " + appliedEnd);
            }
        }
    }
}
