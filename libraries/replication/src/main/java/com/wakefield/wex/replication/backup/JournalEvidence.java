package com.wakefield.wex.replication.backup;

import static java.util.Comparator.comparing;

import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.JournalIndex;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * What a fenced replica knows of its journal, and of the entries that its set has saved.
 *
 * @param encodedIndex see {@link #decodeIndex}
 * @param syncedEnd how far the journal once reached
 * @param mayBeRolledBack whether the directory is new, emptied or restored, and the replica has not recovered since
 * @param savedPosition up to which the replica has recorded its set's entries as saved
 * @param savedEntries those of its snapshot and of its host's records. One at position 0 stands for a recovery
 * @param highestRecoveryNumber the highest that it has heard of
 * @param haltCause empty unless the replica has halted its set
 */
public record JournalEvidence(
        int dayCounter,
        JournalCut cut,
        String encodedIndex,
        JournalEnd syncedEnd,
        boolean mayBeRolledBack,
        long savedPosition,
        List<SavedEntry> savedEntries,
        int highestRecoveryNumber,
        String haltCause) {
    /**
     * Returns why the most advanced journal of {@code replicas}, which are all three of a set that was active, may lack
     * a saved entry. It refuses whatever a cold election of that set would, and what a follower would then object to.
     *
     * @param followers the set's replicas at the other site
     */
    public static Optional<String> findPossibleLoss(
            Collection<JournalEvidence> replicas, Collection<JournalEvidence> followers) {
        JournalEvidence best = Collections.max(replicas, comparing(JournalEvidence::toJournalEnd));
        JournalIndex index = best.decodeIndex();
        Optional<String> haltCause = replicas.stream()
                .map(JournalEvidence::haltCause)
                .filter(cause -> !cause.isEmpty())
                .findFirst();
        if (haltCause.isPresent()) {
            return Optional.of("it has halted: " + haltCause.get());
        }
        long savedPosition =
                replicas.stream().mapToLong(JournalEvidence::savedPosition).reduce(0, Math::max);
        if (savedPosition > index.getEndPosition()) {
            return Optional.of("position " + savedPosition + " was saved, but no journal reaches it");
        }
        // A saved entry is in two journals, so both copies of one may be gone.
        long doubtfulCount = replicas.stream()
                .filter(replica ->
                        replica.syncedEnd.isAfter(index.getEnd()) || (savedPosition > 0 && replica.mayBeRolledBack))
                .count();
        if (doubtfulCount >= 2) {
            return Optional.of(doubtfulCount + " of its journals are damaged, emptied or restored");
        }
        List<JournalEvidence> others = new ArrayList<>(replicas);
        others.addAll(followers);
        Optional<SavedEntry> missingEntry = others.stream()
                .flatMap(replica -> replica.savedEntries.stream())
                .filter(entry -> isMissing(entry, index))
                .findFirst();
        if (missingEntry.isPresent()) {
            return Optional.of("no journal has " + missingEntry.get());
        }
        others.remove(best);
        long historyId = index.getHistoryChain().getLastId();
        boolean isKnownHistory = savedPosition == 0
                || others.stream()
                        .anyMatch(other -> other.decodeIndex().getHistoryChain().getLastId() == historyId);
        return isKnownHistory
                ? Optional.empty()
                : Optional.of("only one journal has history " + History.formatId(historyId));
    }

    static String encodeIndex(JournalIndex index) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            index.writeTo(new DataOutputStream(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }

    public JournalEnd toJournalEnd() {
        return cut.toJournalEnd();
    }

    /** Returns the position up to which this journal and {@code other} have the same entries. */
    public long findCommonPosition(JournalEvidence other) {
        JournalIndex index = decodeIndex();
        JournalIndex otherIndex = other.decodeIndex();
        for (JournalEnd end = index.getEnd(); end.lastEpoch() > 0; end = index.getEndOfEpoch(end.lastEpoch() - 1)) {
            long epoch = end.lastEpoch();
            JournalEnd otherEnd = otherIndex.getEndOfEpoch(epoch);
            if (otherEnd.lastEpoch() == epoch
                    && index.matchesFirstChecksum(epoch, otherIndex.getFirstChecksum(epoch))) {
                return Math.min(end.position(), otherEnd.position());
            }
        }
        return 0;
    }

    public boolean isPrefixOf(JournalEvidence other) {
        return findCommonPosition(other) == cut.endPosition();
    }

    /** Returns whether an operator's recovery in {@code other} has given up the last entries of this journal. */
    public boolean hasEntriesVoidedBy(JournalEvidence other) {
        return !isPrefixOf(other)
                && Recoveries.getRecoveryNumber(cut.lastEpoch()) < Recoveries.getRecoveryNumber(other.cut.lastEpoch());
    }

    /** An operator's recovery gives up the entries that it lacks. */
    private static boolean isMissing(SavedEntry entry, JournalIndex index) {
        int recoveryNumber = Recoveries.getRecoveryNumber(index.getLastEpoch());
        return entry.getRecoveryNumber() == recoveryNumber
                ? entry.end().position() > 0 && !entry.isInJournal(index)
                : entry.getRecoveryNumber() > recoveryNumber;
    }

    private JournalIndex decodeIndex() {
        try {
            return JournalIndex.readFrom(
                    new DataInputStream(
                            new ByteArrayInputStream(Base64.getDecoder().decode(encodedIndex))),
                    true,
                    true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
