package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.PeerStatusDecoder;
import com.wakefield.wex.protocol.codec.PeerStatusEncoder;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.ValueFile;
import com.wakefield.wex.transport.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Halts a set that lacks an entry which a gateway or publisher has seen as saved. Only a primary can tell that, and
 * such a consumer may never connect to it. So each replica keeps the entries that it cannot confirm, and passes them
 * on.
 */
final class RollbackDetector {
    static final String RECOVERY_FILE_NAME = "recovery-number";

    private final ReplicaState state;
    private final Storage<?> storage;
    private final Consumer<String> haltAction;
    private final List<Evidence> unconfirmed = new ArrayList<>();

    /**
     * An entry that was saved.
     *
     * @param end with position 0, it shows only that the recovery of its epoch has taken place
     * @param arrivalEpoch this replica's epoch when it learned of the entry
     */
    private record Evidence(JournalEnd end, int epochChecksum, long arrivalEpoch) {
        boolean includes(Evidence other) {
            return end.lastEpoch() == other.end.lastEpoch()
                    && epochChecksum == other.epochChecksum
                    && end.position() >= other.end.position();
        }

        int getRecoveryNumber() {
            return Recoveries.getRecoveryNumber(end.lastEpoch());
        }
    }

    RollbackDetector(Disk disk, ReplicaState state, Storage<?> storage, Consumer<String> haltAction) {
        this.state = state;
        this.storage = storage;
        this.haltAction = haltAction;
        int recoveryNumber = Math.max(
                storage.getStartRecord().getRecoveryNumber(), (int) ValueFile.read(disk, RECOVERY_FILE_NAME, 1)[0]);
        long recoveryEpoch = Recoveries.moveCounter(0, recoveryNumber);
        addSeenEntry(new JournalEnd(recoveryEpoch, 0), JournalIndex.UNKNOWN_CHECKSUM);
        SavedEntry recorded = storage.getExternalSavedEnd().getInitialEntry();
        if (storage.isOutdated()) {
            addSeenEntry(recorded.end(), recorded.epochChecksum());
        }
    }

    void addSeenEntry(JournalEnd end, int epochChecksum) {
        Evidence added = new Evidence(end, epochChecksum, state.getEpoch());
        if (end.lastEpoch() > 0 && unconfirmed.stream().noneMatch(evidence -> evidence.includes(added))) {
            unconfirmed.removeIf(added::includes);
            unconfirmed.add(added);
            checkSeenEntries();
        }
    }

    /** Returns the number of a recovery that is known to have begun and that this journal lacks, or 0. */
    int findMissingRecovery() {
        int ownNumber = Recoveries.getRecoveryNumber(storage.getJournalEnd().lastEpoch());
        return unconfirmed.stream()
                .mapToInt(Evidence::getRecoveryNumber)
                .filter(number -> number > ownNumber)
                .max()
                .orElse(0);
    }

    void onStatus(PeerStatusDecoder status) {
        if (status.seenEpoch() > 0) {
            addSeenEntry(new JournalEnd(status.seenEpoch(), status.seenPosition()), status.seenEpochChecksum());
        }
    }

    void fillStatus(PeerStatusEncoder status) {
        if (unconfirmed.isEmpty()) {
            status.seenEpoch(0).seenPosition(0).seenEpochChecksum(JournalIndex.UNKNOWN_CHECKSUM);
        } else {
            Evidence first = unconfirmed.get(0);
            status.seenEpoch(first.end().lastEpoch())
                    .seenPosition(first.end().position())
                    .seenEpochChecksum(first.epochChecksum());
        }
    }

    /** Call this before a primary applies the entries that it has found to be saved. */
    void checkSeenEntries() {
        if (!unconfirmed.isEmpty()) {
            unconfirmed.removeIf(evidence -> isVoid(evidence)
                    || (isInJournal(evidence) && evidence.end().position() <= state.getSavedPosition()));
            unconfirmed.forEach(this::checkSeenEntry);
        }
    }

    private void checkSeenEntry(Evidence evidence) {
        if (!state.isPrimary() || isInJournal(evidence)) {
            return;
        }
        JournalEnd end = evidence.end();
        String subject = "the primary of epoch " + state.getEpoch();
        if (evidence.getRecoveryNumber() > getOwnRecoveryNumber()) {
            haltAction.accept(subject + " lacks recovery " + evidence.getRecoveryNumber()
                    + "; more than one replica has lost data");
        } else if (end.lastEpoch() > state.getEpoch()) {
            // A deposed primary rightly lacks the entries of later epochs. If they are lost, its successor halts.
            state.adoptEpoch(end.lastEpoch());
        } else if (!mayBeSavedBySuccessor(evidence)) {
            haltAction.accept(subject + " lacks " + new SavedEntry(end, evidence.epochChecksum())
                    + "; more than one replica has lost data");
        }
    }

    /** A primary that is deposed before its first entry is saved can lack older entries that its successor saves. */
    private boolean mayBeSavedBySuccessor(Evidence evidence) {
        return evidence.end().lastEpoch() < state.getEpoch()
                && evidence.arrivalEpoch() == state.getEpoch()
                && !storage.getJournal().getIndex().isInLastEpoch(state.getEpoch(), state.getSavedPosition());
    }

    /** An operator's recovery gives up saved entries. */
    private boolean isVoid(Evidence evidence) {
        return evidence.getRecoveryNumber() < getOwnRecoveryNumber();
    }

    private boolean isInJournal(Evidence evidence) {
        JournalIndex index = storage.getJournal().getIndex();
        return evidence.end().position() == 0
                ? evidence.getRecoveryNumber() == getOwnRecoveryNumber()
                : index.contains(evidence.end())
                        && index.matchesFirstChecksum(evidence.end().lastEpoch(), evidence.epochChecksum());
    }

    private int getOwnRecoveryNumber() {
        return Recoveries.getRecoveryNumber(state.getEpoch());
    }
}
