package com.wakefield.wex.replication.recovery;

import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.protocol.history.HistoryChain;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.storage.LastRecovery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Decides how much of a journal an operator's recovery keeps. A journal can end in entries that were never saved. A
 * later primary has then answered their orders differently, and has used their numbers for other events.
 *
 * @param journals those of the set that are on this host
 * @param seenEntries what running gateways and publishers have seen, and what this host's replicas have recorded as
 *     saved
 * @param recordedRecovery from the start records of this host
 */
public record RecoveryEvidence(
        List<JournalSummary> journals, List<SavedEntry> seenEntries, LastRecovery recordedRecovery) {
    public long getHighestEpoch() {
        return LongStream.concat(
                        journals.stream().mapToLong(JournalSummary::highestEpoch),
                        listSavedEntries().mapToLong(entry -> entry.end().lastEpoch()))
                .max()
                .orElse(0);
    }

    /** Returns the end of the intact entries of {@code journal} that are known to be saved. */
    public long findSavedPosition(JournalSummary journal) {
        return findSavedPosition(journal, false);
    }

    /**
     * Returns the end of the entries that only an operator can decide to keep: those that the lost replicas may have
     * saved, or else those that the set saved after a fork. A FIX shard beyond the fork rules out the latter, since its
     * members would get an ExecID twice.
     */
    public long findTailEndPosition(JournalSummary journal) {
        if (listShardForks(journal).findAny().isPresent()) {
            return findSavedPosition(journal);
        }
        return showsLaterEpoch(journal) ? findSavedPosition(journal, true) : findValidPosition(journal);
    }

    private long findSavedPosition(JournalSummary journal, boolean includesFork) {
        JournalIndex index = journal.intactEntries();
        long intactPosition = journal.getIntactPosition();
        List<Long> positions = new ArrayList<>(journal.savedPositions());
        positions.add(findSecondCopyPosition(journal));

        // Without a record, up to the whole epoch would be given up, although nothing suggests a later primary.
        if (!journal.hasSavedEndRecord() && !showsLaterEpoch(journal)) {
            positions.add(intactPosition);
        }
        listCurrentEntries(journal)
                .filter(entry -> entry.hasEpochIn(index))
                .forEach(entry -> positions.add(Math.min(
                        index.getEndOfEpoch(entry.end().lastEpoch()).position(),
                        entry.end().position())));
        // Entries after a fork were written by a primary that lacked saved ones, and so prove nothing.
        long limitPosition = findFork(journal)
                .filter(fork -> !includesFork)
                .map(History::startPosition)
                .orElse(intactPosition);
        long validPosition = findValidPosition(journal);
        return positions.stream()
                .mapToLong(position -> Math.min(position, validPosition))
                .filter(position -> position <= limitPosition)
                .max()
                .orElse(0);
    }

    /** Returns the first history that {@code journal} has started without an entry or a report that was saved. */
    public Optional<History> findFork(JournalSummary journal) {
        HistoryChain chain = journal.intactEntries().getHistoryChain();
        Stream<History> entryForks = listCurrentEntries(journal)
                .filter(entry -> entry.end().position() > 0 && !entry.isInJournal(journal.intactEntries()))
                .flatMap(entry -> chain.findFork(entry.historyIds()).stream());
        return Stream.concat(entryForks, listShardForks(journal)).min(Comparator.comparing(History::startPosition));
    }

    /** Returns the end of the intact entries of {@code journal} that no later recovery may have declared void. */
    public long findValidPosition(JournalSummary journal) {
        LastRecovery last = Stream.concat(
                        journals.stream()
                                .filter(JournalSummary::hasSavedEndRecord)
                                .map(other -> LastRecovery.findInJournal(
                                        Recoveries.getRecoveryNumber(other.getLastEpoch()), other.intactEntries())),
                        // Position 0 is from a checkpoint that no replica has verified.
                        listSavedEntries()
                                .filter(entry -> entry.end().position() > 0)
                                .map(entry -> new LastRecovery(entry.getRecoveryNumber(), List.of())))
                .reduce(recordedRecovery, LastRecovery::selectLater);
        return Recoveries.getRecoveryNumber(journal.getLastEpoch()) < last.number()
                ? last.findKeptPosition(journal.intactEntries())
                : journal.getIntactPosition();
    }

    /** Returns whether another primary is known to have followed, or replaced, the last one of {@code journal}. */
    public boolean showsLaterEpoch(JournalSummary journal) {
        return getHighestEpoch() > journal.getLastEpoch()
                || findFork(journal).isPresent()
                || listCurrentEntries(journal).anyMatch(entry -> !entry.hasEpochIn(journal.intactEntries()));
    }

    private Stream<History> listShardForks(JournalSummary journal) {
        return journal.intactEntries().getHistoryChain().histories().stream()
                .filter(history -> journals.stream()
                        .anyMatch(halted -> halted.findShardForkId().equals(OptionalLong.of(history.id()))));
    }

    /** Returns the saved entries that no recovery in {@code journal} has given up. */
    private Stream<SavedEntry> listCurrentEntries(JournalSummary journal) {
        return listSavedEntries()
                .filter(entry -> entry.getRecoveryNumber() >= Recoveries.getRecoveryNumber(journal.getLastEpoch()));
    }

    private Stream<SavedEntry> listSavedEntries() {
        return Stream.concat(seenEntries.stream(), listLostEntries())
                .filter(entry -> entry.end().lastEpoch() > 0);
    }

    private Stream<SavedEntry> listLostEntries() {
        return journals.stream().flatMap(journal -> journal.findLostEntry().stream());
    }

    /** An entry is saved if two replicas have stored it during its own epoch. */
    private long findSecondCopyPosition(JournalSummary journal) {
        long epoch = journal.getLastEpoch();
        int epochChecksum = journal.intactEntries().getFirstChecksum(epoch);
        return journals.stream()
                .filter(copy ->
                        copy.highestEpoch() == epoch && copy.intactEntries().getFirstChecksum(epoch) == epochChecksum)
                .map(JournalSummary::getIntactPosition)
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(0L);
    }
}
