package com.wakefield.wex.checker;

import com.wakefield.wex.checker.StreamComparison.Outcome;
import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.JournalDigest;
import com.wakefield.wex.checker.digest.JournalDigest.EntryId;
import com.wakefield.wex.checker.digest.JournalDigest.EntrySample;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.StreamDigest;
import com.wakefield.wex.checker.digest.StreamDigest.StreamId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Compares the journals of one partition with each other and with received streams. A journal may end in entries that
 * were never saved, so only the most advanced one has to contain every received report.
 */
final class PartitionComparison {
    private static final int REPLICA_COUNT = 3;
    private static final int SAVED_COPY_COUNT = 2;

    private final List<Replica> replicas;
    private final Replica mostAdvanced;
    private final int completeJournalCount;
    private final ReportDiffer differ;
    private final Findings findings;

    /** {@code journals} must not be empty. */
    PartitionComparison(List<JournalDigest> journals, ReportDiffer differ, Findings findings) {
        this.replicas = journals.stream()
                .sorted(Comparator.comparing((JournalDigest journal) -> journal.incompleteReason() == null)
                        .thenComparing(JournalDigest::getLastEntryId)
                        .reversed())
                .map(journal -> new Replica(
                        journal,
                        journal.streams().stream().collect(Collectors.toMap(StreamDigest::id, Function.identity()))))
                .toList();
        this.mostAdvanced = replicas.get(0);
        this.completeJournalCount = (int) journals.stream()
                .filter(journal -> journal.incompleteReason() == null)
                .count();
        this.differ = differ;
        this.findings = findings;
    }

    JournalDigest getMostAdvancedJournal() {
        return mostAdvanced.journal();
    }

    void compareReplicas() {
        findings.addViolations(mostAdvanced.journal().violations());
        findings.addUnreadData(
                "journals",
                "missing journals of partition " + mostAdvanced.journal().partition(),
                REPLICA_COUNT - replicas.size());
        if (completeJournalCount == 0) {
            findings.addViolation(
                    Promise.DURABILITY,
                    "partition " + mostAdvanced.journal().partition() + " has no journal that is readable to its end");
        }
        for (int index = 0; index < replicas.size(); index++) {
            JournalDigest journal = replicas.get(index).journal();
            if (journal.incompleteReason() != null) {
                findings.addOmission("the journal of " + journal.name() + ", which " + journal.incompleteReason());
            }
            replicas.subList(0, index).forEach(other -> compareEntries(other.journal(), journal));
        }
    }

    /** Checks one received stream, and returns how many of its reports lie outside the journal's checkpoints. */
    long compareStream(StreamDigest received) {
        StreamDigest expected = mostAdvanced.getStream(received.id());
        long rangeEnd = expected.findRangeEnd(received.getLastSequence());
        if (rangeEnd < Math.min(received.getLastSequence(), expected.getLastSequence())) {
            StreamComparison surviving = StreamComparison.compareStreams(received, expected);
            if (surviving.outcome() == Outcome.EQUAL) {
                findings.addViolation(Promise.RECOVERY_LOSS, describeLoss(received));
                return Math.max(0, rangeEnd - received.getStartSequence())
                        - (surviving.lastSequence() - surviving.startSequence());
            }
        }
        List<Replica> holders = replicas.stream()
                .filter(replica -> replica.containsStream(received))
                .toList();
        // A journal that is missing or incomplete may have been one of the copies.
        int requiredCopyCount = Math.max(1, SAVED_COPY_COUNT - (REPLICA_COUNT - completeJournalCount));
        if (holders.isEmpty() || (completeJournalCount >= SAVED_COPY_COUNT && !mostAdvanced.containsStream(received))) {
            findings.addViolation(Promise.DURABILITY, describeLoss(received));
            return 0;
        }
        Replica holder = holders.get(0);
        if (holders.size() < requiredCopyCount) {
            findings.addViolation(
                    Promise.DURABILITY,
                    "report " + received.getLastSequence() + " of " + received.id()
                            + " follows only from the journal of "
                            + holder.journal().name());
        }
        StreamComparison comparison = StreamComparison.compareStreams(received, holder.getStream(received.id()));
        if (comparison.outcome() == Outcome.EQUAL) {
            return received.getReportCount() - (comparison.lastSequence() - comparison.startSequence());
        }
        findings.addViolation(
                Promise.REQUEST_INTEGRITY,
                "the journaled requests behind " + comparison.describeRange(received)
                        + (comparison.outcome() == Outcome.REORDERED_REQUESTS
                                ? " are repeated or not in the order sent"
                                : " differ from those sent"));
        return 0;
    }

    private String describeLoss(StreamDigest received) {
        String journalName = mostAdvanced.journal().name();
        StreamDigest expected = mostAdvanced.getStream(received.id());
        StreamComparison comparison = StreamComparison.compareStreams(received, expected);
        if (comparison.outcome() == Outcome.DIFFERENT_REPORTS) {
            return comparison.describeRange(received) + ", as session " + received.receivingSession()
                    + " received them, differ from the journal of " + journalName
                    + differ.describeFirstDifference(received, comparison, journalName);
        }
        long rangeEnd = expected.findRangeEnd(received.getLastSequence());
        return "session " + received.receivingSession() + " received report " + received.getLastSequence() + " of "
                + received.id() + ", but the most advanced journal, of " + journalName + ", ends at report "
                + rangeEnd + (rangeEnd < expected.getLastSequence() ? " before a recovery" : "");
    }

    private void compareEntries(JournalDigest first, JournalDigest second) {
        Map<EntryId, Integer> checksums = new HashMap<>();
        Map<Long, Long> epochStartPositions = new HashMap<>();
        for (EntrySample sample : first.entrySamples()) {
            checksums.put(sample.id(), sample.checksum());
            epochStartPositions.putIfAbsent(sample.id().epoch(), sample.id().position());
        }
        for (EntrySample sample : second.entrySamples()) {
            EntryId id = sample.id();
            Long epochStartPosition = epochStartPositions.remove(id.epoch());
            if ((epochStartPosition != null && epochStartPosition != id.position())
                    || checksums.getOrDefault(id, sample.checksum()) != sample.checksum()) {
                findings.addViolation(
                        Promise.REPLICA_AGREEMENT,
                        "the journals of " + first.name() + " and " + second.name() + " differ at or before position "
                                + id.position() + " of epoch " + id.epoch());
                return;
            }
        }
    }

    private record Replica(JournalDigest journal, Map<StreamId, StreamDigest> streams) {
        StreamDigest getStream(StreamId id) {
            StreamDigest stream = streams.get(id);
            return stream != null ? stream : new StreamHasher(id, id.session(), 0, List.of()).buildDigest(false);
        }

        boolean containsStream(StreamDigest received) {
            StreamDigest expected = getStream(received.id());
            return expected.findRangeEnd(received.getLastSequence()) >= received.getLastSequence()
                    && StreamComparison.compareStreams(received, expected).outcome() != Outcome.DIFFERENT_REPORTS;
        }
    }
}
