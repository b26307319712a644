package com.wakefield.wex.checker;

import com.wakefield.wex.checker.StreamComparison.Outcome;
import com.wakefield.wex.checker.digest.Digest;
import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.JournalDigest;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.StreamDigest;
import com.wakefield.wex.checker.digest.StreamDigest.StreamId;
import com.wakefield.wex.protocol.Recoveries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The last stage of a check: compares the digests of all histories and journals. */
final class DigestComparison {
    private final Digest digest;
    private final Findings findings;
    private final Map<StreamId, List<StreamDigest>> receivedStreams;

    DigestComparison(Digest digest, Findings findings) {
        this.digest = digest;
        this.findings = findings;
        this.receivedStreams = digest.histories().stream()
                .flatMap(history -> history.streams().stream())
                .collect(Collectors.groupingBy(StreamDigest::id, LinkedHashMap::new, Collectors.toList()));
    }

    /** Compares the receivers of each stream, such as a trader and its drop copies, with the one that received most. */
    void compareReceivers() {
        for (List<StreamDigest> copies : receivedStreams.values()) {
            StreamDigest longest = Collections.max(copies, Comparator.comparingLong(StreamDigest::getReportCount));
            for (StreamDigest copy : copies) {
                StreamComparison comparison = StreamComparison.compareStreams(copy, longest);
                if (comparison.outcome() == Outcome.DIFFERENT_REPORTS) {
                    findings.addViolation(
                            Promise.EVENT_SEQUENCE,
                            "sessions " + longest.receivingSession() + " and " + copy.receivingSession()
                                    + " received different " + comparison.describeRange(copy));
                }
            }
        }
    }

    void compareJournals(ReportDiffer differ) {
        Map<Integer, PartitionComparison> partitions = new TreeMap<>();
        digest.journals().stream()
                .collect(Collectors.groupingBy(JournalDigest::partition))
                .forEach((partition, journals) ->
                        partitions.put(partition, new PartitionComparison(journals, differ, findings)));
        partitions.values().forEach(PartitionComparison::compareReplicas);

        long uncomparedReportCount = 0;
        for (List<StreamDigest> copies : receivedStreams.values()) {
            for (StreamDigest received : copies) {
                PartitionComparison partition = partitions.get(received.id().partition());
                if (partition == null) {
                    findings.addViolation(
                            Promise.DURABILITY, "no journal was found for the reports of " + received.id());
                } else {
                    uncomparedReportCount += partition.compareStream(received);
                }
            }
        }
        findings.addOmission(
                "reports at the ends of streams (digest the journals with the histories' digests)",
                uncomparedReportCount);
        noteCoverage(partitions.values().stream()
                .map(PartitionComparison::getMostAdvancedJournal)
                .toList());
    }

    private void noteCoverage(List<JournalDigest> journals) {
        long uncheckedFeedCount = 0;
        for (HistoryDigest history : digest.histories()) {
            uncheckedFeedCount += history.feeds().size()
                    - journals.stream()
                            .mapToLong(journal -> journal.checkedFeedCounts().getOrDefault(history.id(), 0))
                            .sum();
        }
        findings.addUnreadData(
                "feeds",
                "feeds that no replay covered (digest the journals with the histories' digests)",
                uncheckedFeedCount);
        findings.addOmission(
                "catch-up deadlines that fell into a partition's outage, and restarted at its end",
                journals.stream()
                        .mapToLong(JournalDigest::postponedDeadlineCount)
                        .sum());
        // A stream counts as received over either protocol.
        Map<Integer, Long> unreceivedCounts = journals.stream()
                .flatMap(journal -> journal.streams().stream())
                .collect(Collectors.toMap(
                        stream -> StreamId.toKey(
                                stream.id().session(), stream.id().partition()),
                        this::countUnreceivedReports,
                        Math::min));
        findings.addOmission(
                "journaled reports that these histories did not receive",
                unreceivedCounts.values().stream().mapToLong(Long::longValue).sum());
    }

    private long countUnreceivedReports(StreamDigest journaled) {
        List<StreamDigest> ranges = new ArrayList<>(receivedStreams.getOrDefault(journaled.id(), List.of()));
        ranges.sort(Comparator.comparingLong(StreamDigest::getStartSequence));
        long unreceivedCount = 0;
        long lastSequence = 0;
        for (StreamDigest range : ranges) {
            long rangeEnd = journaled.findRangeEnd(range.getLastSequence());
            unreceivedCount +=
                    Math.max(0, Recoveries.getOrdinal(Math.min(range.getStartSequence(), rangeEnd)) - lastSequence);
            lastSequence = Math.max(lastSequence, Recoveries.getOrdinal(Math.min(range.getLastSequence(), rangeEnd)));
        }
        return unreceivedCount + Math.max(0, Recoveries.getOrdinal(journaled.getLastSequence()) - lastSequence);
    }
}
