package com.wakefield.wex.replication.storage;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.log.JournalCopier;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.log.JournalSyncer;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.FirstRecoveryFile;
import com.wakefield.wex.replication.metadata.ForeignDataException;
import com.wakefield.wex.replication.metadata.ForkTimeFile;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.replication.segment.SegmentIdentities;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskTree;
import java.util.List;
import java.util.Optional;
import org.agrona.DirectBuffer;

/**
 * Decides whose data a node's directory holds, before the node uses any of it. docs/storage.md has the rules. Every
 * method can be repeated after a crash or power loss at any step.
 *
 * @param dataRoot the parent of the directories to which other data is moved
 */
public record DataDirectory(DiskTree directory, DiskTree dataRoot, String nodeName, LogSizes sizes) {
    public static final String RECOVERY_FILE_NAME = "recovery-number";

    public static final String LOCK_FILE_NAME = "node.lock";

    /** Exists once a publisher has stored the day's whole ITCH session. */
    public static final String ITCH_END_FILE_NAME = "itch-end";

    /** The subdirectory that keeps earlier data if {@code dataRoot} cannot. */
    public static final String FALLBACK_ROOT_NAME = "past-days";

    private static final String UNIDENTIFIED_GROUP_NAME = "unidentified";
    private static final String FOREIGN_GROUP_NAME = "foreign";
    private static final String VOID_GROUP_NAME = "void";

    /**
     * Returns the identity of a replica's data: from its file, else from a segment or snapshot, else from the journal's
     * inputs. Those name no cluster, so data of the first release is attributed to {@code clusterId}.
     */
    public static Optional<DataIdentity> findIdentity(
            Disk disk, LogSizes sizes, long clusterId, JournalOrigin.Reader originReader) {
        return IdentityFile.read(disk)
                .or(() -> new SegmentIdentities(disk, sizes)
                        .readLocalIdentities().values().stream().findFirst())
                .or(() -> SnapshotStore.readHeaders(disk)
                        .flatMap(header -> header.identity().stream())
                        .findFirst())
                .or(() -> disk.exists(IdentityFile.NAME) || !LogVerifier.hasJournal(disk, sizes)
                        ? Optional.empty()
                        : originReader
                                .findOrigin(disk, sizes)
                                .map(origin -> new DataIdentity(
                                        ClusterDay.fromDate(clusterId, origin.tradingDay()), origin.replicaSetName())));
    }

    /**
     * Moves an earlier day's data aside.
     *
     * @throws ForeignDataException for any other data that is not that of {@code expected}
     */
    public void prepareForReplica(DataIdentity expected, JournalOrigin.Reader originReader) {
        DataRollover rollover = createRollover();
        rollover.finishMove();
        DataIdentity stored = findIdentity(directory, sizes, expected.day().clusterId(), originReader)
                .orElse(null);
        if (stored == null) {
            if (LogVerifier.hasJournal(directory, sizes)) {
                requireNoDamagedVersion1Journal();
                rollover.moveFiles(UNIDENTIFIED_GROUP_NAME);
            }
        } else if (stored.day().precedes(expected.day())) {
            moveEndedDay(stored.day());
        } else {
            stored.requireEqualTo(expected, "the data in " + directory);
        }
    }

    /** Moves aside any data that is not that of {@code expected}, for a node that can recompute all of its own. */
    public void prepareForDerivedData(DataIdentity expected) {
        moveEarlierDay(expected.day());
        IdentityFile.read(directory)
                .filter(stored -> !stored.equals(expected))
                .ifPresent(stored -> createRollover().moveFiles(FOREIGN_GROUP_NAME));
        IdentityFile.writeReleaseGuard(directory);
        IdentityFile.write(directory, expected);
    }

    /** Moves aside the data of a day that only a lost cluster began, unless that is earlier than {@code day}. */
    public void moveLostDay(ClusterDay day, LostHistories lostHistories) {
        createRollover().finishMove();
        IdentityFile.read(directory)
                .map(DataIdentity::day)
                .filter(stored -> stored.clusterId() == day.clusterId() && !stored.precedes(day))
                .filter(stored -> new ForkTimeFile(directory).isOfLostDay(stored, lostHistories))
                .ifPresent(stored -> moveVoidData());
    }

    /** Moves aside data that a restore or promotion has made void. */
    public void moveVoidData() {
        createRollover().moveFiles(VOID_GROUP_NAME);
    }

    /**
     * Replaces the data with that of {@code replacementName}, and keeps it as {@code keptName}. Both are in the data
     * root.
     *
     * @param keepsArchiveLink requires that the archive is a symbolic link; the new data then uses a subdirectory of it
     */
    public void replaceData(String replacementName, String keptName, boolean keepsArchiveLink) {
        new DataRollover(directory, dataRoot, keptName).replaceFiles(replacementName, keepsArchiveLink);
    }

    /** Keeps the replica from starting, and so from changing its data, until {@link #replaceData} has finished. */
    public void beginReplacement() {
        if (!directory.exists(HaltMarker.FILE_NAME)) {
            HaltMarker.write(directory, DataRollover.INTERRUPTION_CAUSE);
        }
    }

    /** Finishes a {@link #replaceData} that was interrupted after it had removed the replacement. */
    public void finishReplacement(String keptName) {
        new DataRollover(directory, dataRoot, keptName).finishReplacement();
    }

    /** Makes a replica on {@code disk} keep its set from resuming without the recovery {@code recoveryNumber}. */
    public static void requireRecovery(Disk disk, int recoveryNumber) {
        try (ValueFile file = new ValueFile(disk, RECOVERY_FILE_NAME)) {
            file.write(recoveryNumber);
            file.sync();
        }
    }

    /**
     * Makes the journal on {@code disk} the source of recovery {@code recoveryNumber}: appends an entry with
     * {@code inputs} in that recovery's first epoch. The next cold election starts a history there. This reads only the
     * entries after the newest snapshot.
     */
    public static void startOperatorHistory(
            Disk disk, LogSizes sizes, int recoveryNumber, long wallClockNs, DirectBuffer inputs) {
        JournalIndex index = readJournalIndex(disk, sizes);
        if (recoveryNumber <= Recoveries.getRecoveryNumber(index.getLastEpoch())) {
            throw new IllegalArgumentException("recoveryNumber " + recoveryNumber + " is not above that of epoch "
                    + index.getLastEpoch() + " in " + disk);
        }
        requireRecovery(disk, recoveryNumber);
        try (JournalCopier copier = new JournalCopier(disk, sizes, index)) {
            copier.appendEntry(Recoveries.moveCounter(index.getLastEpoch(), recoveryNumber), wallClockNs, inputs);
        }
    }

    /** Returns the index of the intact journal on {@code disk}, from its newest snapshot and the entries after that. */
    public static JournalIndex readJournalIndex(Disk disk, LogSizes sizes) {
        JournalIndex index = SnapshotStore.readHeaders(disk)
                .map(SnapshotStore.Header::journalIndex)
                .findFirst()
                .orElseGet(JournalIndex::new);
        try (JournalReader reader = new JournalReader(new SegmentFiles(disk, LogKind.JOURNAL, sizes), index)) {
            while (reader.readEntry() != null) {
                // The reader extends index.
            }
        }
        return index;
    }

    /**
     * Returns the number of the last recovery, restore or promotion in the synced journal on {@code disk}, the day's
     * first included. For a publisher's directory, it is the number that its configuration showed.
     */
    public static int readRecoveryNumber(Disk disk) {
        return FirstRecoveryFile.readNumber(disk).orElse(0)
                + Recoveries.getRecoveryNumber(JournalSyncer.readSyncedEnd(disk).lastEpoch());
    }

    /** Returns whether {@code disk} has a day as it was before one of {@code lostHistories} replaced it. */
    public static boolean isVoid(Disk disk, LostHistories lostHistories) {
        ForkTimeFile forkTime = new ForkTimeFile(disk);
        return IdentityFile.read(disk)
                .map(DataIdentity::day)
                .filter(day -> forkTime.isOfLostDay(day, lostHistories)
                        || forkTime.isOfUndoneFork(lostHistories)
                        || readRecoveryNumber(disk) < lostHistories.findMinRecoveryNumber(day))
                .isPresent();
    }

    /** Moves the data aside if its identity file names a day before {@code day}. */
    public void moveEarlierDay(ClusterDay day) {
        createRollover().finishMove();
        IdentityFile.read(directory)
                .filter(stored -> stored.day().precedes(day))
                .ifPresent(stored -> moveEndedDay(stored.day()));
    }

    /**
     * Writes {@code identity} to a replica's directory and to its segments where it is missing, which migrates data of
     * the first release.
     *
     * @throws ForeignDataException if one of them has another identity
     */
    public static void assignIdentity(Disk disk, DataIdentity identity, LogSizes sizes) {
        SegmentIdentities segments = new SegmentIdentities(disk, sizes);
        IdentityFile.read(disk).ifPresent(stored -> stored.requireEqualTo(identity, "the data in " + disk));
        segments.requireIdentity(identity);
        IdentityFile.writeReleaseGuard(disk);
        if (disk.exists(IdentityFile.NAME)) {
            segments.repairHeaders(identity);
        } else {
            segments.insertHeaders(identity);
        }
        IdentityFile.write(disk, identity);
    }

    private void moveEndedDay(ClusterDay day) {
        createRollover().moveFiles(Integer.toString(day.tradingDay()), this::supersedesOccupant);
    }

    /**
     * Readers use the directory with the node's name, so that must be the date's latest history. Day counters compare
     * only within one history, and therefore after the recovery numbers.
     */
    private boolean supersedesOccupant(Disk occupant) {
        ClusterDay day = IdentityFile.read(directory).map(DataIdentity::day).orElse(null);
        ClusterDay occupantDay =
                IdentityFile.read(occupant).map(DataIdentity::day).orElse(null);
        if (day == null || occupantDay == null || day.clusterId() != occupantDay.clusterId()) {
            return false;
        }
        int numberDifference = readRecoveryNumber(directory) - readRecoveryNumber(occupant);
        if (numberDifference != 0) {
            return numberDifference > 0;
        }
        if (!day.equals(occupantDay)) {
            return occupantDay.precedes(day);
        }
        // One of the two is from copied files. A day that was resumed from them has started another history.
        return occupant.exists(JournalSyncer.FILE_NAME)
                ? !readHistoryIds(occupant).containsAll(readHistoryIds(directory))
                : directory.exists(ITCH_END_FILE_NAME) || !occupant.exists(ITCH_END_FILE_NAME);
    }

    private List<Long> readHistoryIds(Disk disk) {
        return readJournalIndex(disk, sizes).getHistoryChain().listIds(Long.MAX_VALUE);
    }

    private DataRollover createRollover() {
        return new DataRollover(directory, dataRoot, nodeName);
    }

    /**
     * Moving such data aside on all three replicas would begin the day again, since the first release has no start
     * record.
     */
    private void requireNoDamagedVersion1Journal() {
        if (!directory.exists(IdentityFile.NAME)
                && LogVerifier.verifyJournal(directory, sizes, Long.MAX_VALUE, entry -> {})
                        .isDamaged()) {
            throw new ForeignDataException(
                    "the first entries of the journal in " + directory
                            + " are damaged, so its trading day is unknown; if both other replicas are intact, move that data away");
        }
    }
}
