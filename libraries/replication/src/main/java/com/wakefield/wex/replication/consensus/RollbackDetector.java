package com.wakefield.wex.replication.consensus;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.UnconfirmedEntryDecoder;
import com.wakefield.wex.protocol.codec.UnconfirmedEntryEncoder;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.disk.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Halts a set that lacks an entry which a gateway or publisher has seen as saved. Only a primary can tell that, and
 * such a consumer may never connect to it. So each replica keeps the entries that it cannot confirm, and passes them
 * on.
 */
public final class RollbackDetector {
    private final ReplicaState state;
    private final Storage<?> storage;
    private final Consumer<String> haltAction;
    private final List<Evidence> unconfirmed = new ArrayList<>();

    /**
     * An entry that was saved.
     *
     * @param entry with position 0, it shows only that the recovery of its epoch has taken place
     * @param isFromFile whether it may have been copied from a copy of the cluster
     * @param arrivalEpoch this replica's epoch when it learned of the entry
     */
    private record Evidence(SavedEntry entry, boolean isFromFile, long arrivalEpoch) {
        JournalEnd end() {
            return entry.end();
        }

        boolean includes(Evidence other) {
            return end().lastEpoch() == other.end().lastEpoch()
                    && entry.getHistoryId() == other.entry.getHistoryId()
                    && end().position() >= other.end().position()
                    && (!isFromFile || other.isFromFile);
        }

        int getRecoveryNumber() {
            return entry.getRecoveryNumber();
        }
    }

    RollbackDetector(Disk disk, ReplicaState state, Storage<?> storage, Consumer<String> haltAction) {
        this.state = state;
        this.storage = storage;
        this.haltAction = haltAction;
        int recoveryNumber = Math.max(storage.getStartRecord().getRecoveryNumber(), (int)
                ValueFile.read(disk, DataDirectory.RECOVERY_FILE_NAME, 1)[0]);
        long recoveryEpoch = Recoveries.moveCounter(0, recoveryNumber);
        addObservedEntry(new SavedEntry(recoveryEpoch, 0, List.of()), false);
        if (storage.isOutdated()) {
            addObservedEntry(storage.getExternalSavedEnd().getInitialEntry(), false);
        }
    }

    void addObservedEntry(SavedEntry entry, boolean isFromFile) {
        Evidence added = new Evidence(entry, isFromFile, state.getEpoch());
        if (entry.end().lastEpoch() > 0 && unconfirmed.stream().noneMatch(evidence -> evidence.includes(added))) {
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

    void onUnconfirmedEntry(Frame frame) {
        UnconfirmedEntryDecoder message = frame.decode(new UnconfirmedEntryDecoder());
        addObservedEntry(
                new SavedEntry(message.epoch(), message.endPosition(), HistoryIds.decodePayload(frame, message)),
                Booleans.decode(message.fromFile()));
    }

    void sendUnconfirmedEntry(Connection connection) {
        if (!unconfirmed.isEmpty()) {
            Evidence first = unconfirmed.get(0);
            DirectBuffer ids = HistoryIds.encodePayload(first.entry().historyIds());
            connection
                    .append(new UnconfirmedEntryEncoder(), ids, 0, ids.capacity())
                    .epoch(first.end().lastEpoch())
                    .endPosition(first.end().position())
                    .fromFile(Booleans.encode(first.isFromFile()));
        }
    }

    /** Call this before a primary applies the entries that it has found to be saved. */
    void checkSeenEntries() {
        if (!unconfirmed.isEmpty()) {
            unconfirmed.removeIf(evidence -> isVoid(evidence)
                    || isFromCopy(evidence)
                    || (isInJournal(evidence) && evidence.end().position() <= state.getSavedPosition()));
            unconfirmed.forEach(this::checkObservedEntry);
        }
    }

    private void checkObservedEntry(Evidence evidence) {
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
            haltAction.accept(subject + " lacks " + evidence.entry() + "; more than one replica has lost data");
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

    /**
     * A set loses entries only at a cold election. If it has had none since the file's chain left its own, that was
     * elsewhere.
     */
    private boolean isFromCopy(Evidence evidence) {
        return evidence.isFromFile()
                && !state.isRecovering()
                && HistoryIds.isContinuedBy(
                        storage.getHistoryChain().listIds(Long.MAX_VALUE),
                        evidence.entry().historyIds());
    }

    private boolean isInJournal(Evidence evidence) {
        return evidence.end().position() == 0
                ? evidence.getRecoveryNumber() == getOwnRecoveryNumber()
                : evidence.entry().isInJournal(storage.getJournal().getIndex());
    }

    private int getOwnRecoveryNumber() {
        return Recoveries.getRecoveryNumber(state.getEpoch());
    }
}
