package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.JournalIndex;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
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
     * Like {@link #findSavedPosition(JournalSummary)}, but includes what a set saved after it had lost seen entries.
     */
    public long findSavedPositionAfterFork(JournalSummary journal) {
        return findSavedPosition(journal, true);
    }

    private long findSavedPosition(JournalSummary journal, boolean includesFork) {
        JournalIndex index = journal.intactEntries();
        long intactPosition = journal.getIntactPosition();
        List<Long> positions = new ArrayList<>(journal.savedPositions());
        positions.add(findSecondCopyPosition(journal));
        listColdStarts(journal).forEach(start -> positions.add(start.savedPosition()));
        // Without a record, up to the whole epoch would be given up, although nothing suggests a later primary.
        if (!journal.hasSavedEndRecord() && !showsLaterEpoch(journal)) {
            positions.add(intactPosition);
        }
        // Entries after this position were written by a primary that lacked saved ones, and so prove nothing.
        long forkPosition = intactPosition;
        for (SavedEntry entry : listSavedEntries().toList()) {
            if (entry.getRecoveryNumber() < Recoveries.getRecoveryNumber(journal.getLastEpoch())) {
                continue;
            }
            long epoch = entry.end().lastEpoch();
            boolean hasEpoch = entry.hasEpochIn(index);
            long commonPosition =
                    index.getEndOfEpoch(hasEpoch ? epoch : epoch - 1).position();
            if (hasEpoch) {
                positions.add(Math.min(commonPosition, entry.end().position()));
            }
            if (!hasEpoch || commonPosition < entry.end().position()) {
                forkPosition = Math.min(forkPosition, commonPosition);
            }
        }
        List<ColdStart> forks = listPossibleForks(journal);
        if (!forks.isEmpty()) {
            forkPosition = Math.min(
                    forkPosition, index.getEndOfEpoch(forks.get(0).epoch() - 1).position());
        }
        forkPosition = Math.min(forkPosition, findForkAfterLostReport(journal).orElse(intactPosition));
        long limitPosition = includesFork ? intactPosition : forkPosition;
        long validPosition = findValidPosition(journal);
        return positions.stream()
                .mapToLong(position -> Math.min(position, validPosition))
                .filter(position -> position <= limitPosition)
                .max()
                .orElse(0);
    }

    /**
     * Returns the cold starts at which {@code journal} may have lost the whole epoch of a saved entry, newest first.
     * The set may have used the numbers of the lost epochs again, so that epoch's number is only an upper bound.
     */
    public List<ColdStart> listPossibleForks(JournalSummary journal) {
        // A journal that has missed the halt has the same fork if it has continued after that cold start.
        return Stream.concat(Stream.of(journal), journals.stream())
                .flatMap(other -> Stream.of(listOwnForks(other))
                        .filter(forks -> !forks.isEmpty() && hasColdStart(journal, other, forks.get(0))))
                .findFirst()
                .orElse(List.of());
    }

    /** Returns the cold starts of {@code journal}, newest first. Only its peers have those before a rebuild. */
    public List<ColdStart> listColdStarts(JournalSummary journal) {
        Map<Long, ColdStart> startsByEpoch = new TreeMap<>(Comparator.reverseOrder());
        Stream.concat(Stream.of(journal), journals.stream())
                .flatMap(other -> other.coldStarts().stream().filter(start -> hasColdStart(journal, other, start)))
                .forEach(start -> startsByEpoch.merge(
                        start.epoch(), start, BinaryOperator.maxBy(Comparator.comparing(ColdStart::savedPosition))));
        return List.copyOf(startsByEpoch.values());
    }

    /** Returns whether {@code journal} is {@code other}, or has the entry that follows {@code start} in it. */
    private static boolean hasColdStart(JournalSummary journal, JournalSummary other, ColdStart start) {
        JournalIndex index = other.intactEntries();
        JournalEnd end = index.getEndAt(index.getEndOfEpoch(start.epoch() - 1).position() + 1);
        return journal.equals(other)
                || (end.lastEpoch() >= start.epoch()
                        && new SavedEntry(end, index.getFirstChecksum(end.lastEpoch()))
                                .hasEpochIn(journal.intactEntries()));
    }

    private List<ColdStart> listOwnForks(JournalSummary journal) {
        JournalIndex index = journal.intactEntries();
        long savedEpoch = index.getEndAt(Math.min(
                        journal.getIntactPosition(),
                        journal.savedPositions().stream()
                                .max(Comparator.naturalOrder())
                                .orElse(0L)))
                .lastEpoch();
        // Without its own halt or a saved epoch that is at least as high, the journal may only be lagging.
        return Stream.concat(
                        journal.findLostEntry().stream(),
                        listSavedEntries()
                                .filter(entry -> entry.end().position() > 0
                                        && entry.end().lastEpoch() <= savedEpoch))
                .filter(entry -> entry.getRecoveryNumber() == Recoveries.getRecoveryNumber(journal.getLastEpoch())
                        && !entry.hasEpochIn(index))
                .map(entry -> index.getEndOfEpoch(entry.end().lastEpoch() - 1).position())
                .min(Comparator.naturalOrder())
                .map(maxPosition -> listColdStarts(journal).stream()
                        .filter(start -> index.getEndOfEpoch(start.epoch() - 1).position() <= maxPosition)
                        .toList())
                .orElse(List.of());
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
                || findForkAfterLostReport(journal).isPresent()
                || listSavedEntries()
                        .anyMatch(entry -> entry.getRecoveryNumber()
                                        == Recoveries.getRecoveryNumber(journal.getLastEpoch())
                                && (!entry.hasEpochIn(journal.intactEntries())
                                        || (entry.end().lastEpoch() < journal.getLastEpoch()
                                                && !journal.intactEntries().contains(entry.end()))));
    }

    /** Returns the end of the entries before the first cold start that has followed a lost report. */
    private OptionalLong findForkAfterLostReport(JournalSummary journal) {
        long lostReportNs = journals.stream()
                .flatMap(halted -> halted.findLostReport().stream())
                .filter(report -> Recoveries.getRecoveryNumber(report.reportSequence())
                        >= Recoveries.getRecoveryNumber(journal.getLastEpoch()))
                .mapToLong(LostReport::timestampNs)
                .min()
                .orElse(Long.MAX_VALUE);
        return listColdStarts(journal).stream()
                .filter(start -> start.timeNs() > lostReportNs)
                .mapToLong(start ->
                        journal.intactEntries().getEndOfEpoch(start.epoch() - 1).position())
                .min();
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
