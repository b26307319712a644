package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.StreamDigest;
import com.wakefield.wex.checker.history.Hashes;
import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.checker.history.HistoryMerger;
import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the report behind a difference between digests, by reading the local histories and journal again. */
final class ReportDiffer {
    private final List<? extends History> histories;
    private final List<ReplicaJournal> journals;
    private boolean used;

    ReportDiffer(List<? extends History> histories, List<ReplicaJournal> journals) {
        this.histories = histories;
        this.journals = journals;
    }

    /**
     * Returns lines that show both versions of the first report that differs in {@code range}. Returns an empty string
     * if the data is on another host, and after the first call, because a call takes as long as the check itself.
     */
    String describeFirstDifference(StreamDigest stream, StreamComparison range, String journalName) {
        if (used || histories.isEmpty()) {
            return "";
        }
        used = true;
        RangeCollector expected = new RangeCollector(stream, range, new HashMap<>());
        RangeCollector received = new RangeCollector(stream, range, new HashMap<>());
        try {
            for (ReplicaJournal journal : journals) {
                if (journal.name().equals(journalName)) {
                    ReferenceExchange exchange = new ReferenceExchange(expected);
                    Frame frame = new Frame();
                    journal.entries().forEachEntry(entry -> entry.forEachInput(frame, exchange));
                    HistoryMerger.mergeByTime(histories, history -> received);
                }
            }
        } catch (IOException | UncheckedIOException e) {
            return " (reading the data again failed: " + e.getMessage() + ")";
        }
        if (received.reports().isEmpty()) {
            return "";
        }
        for (long sequence = range.startSequence() + 1; sequence <= range.lastSequence(); sequence++) {
            HashedReport receivedReport = received.reports().getOrDefault(sequence, HashedReport.MISSING);
            HashedReport expectedReport = expected.reports().getOrDefault(sequence, HashedReport.MISSING);
            if (receivedReport.hash() != expectedReport.hash()) {
                return String.format(
                        "%n    received %s%n    expected %s", receivedReport.text(), expectedReport.text());
            }
        }
        return "";
    }

    private record HashedReport(long hash, String text) {
        static final HashedReport MISSING = new HashedReport(0, "nothing");
    }

    private record RangeCollector(StreamDigest stream, StreamComparison range, Map<Long, HashedReport> reports)
            implements HistoryListener, ReportListener {
        @Override
        public void onReport(int receivingSession, ReportDecoder report, long timeNs) {
            if (receivingSession == stream.receivingSession()) {
                onReport(report);
            }
        }

        @Override
        public void onReport(ReportDecoder report) {
            long sequence = report.reportSequence();
            if (report.session() == stream.id().session()
                    && report.partition() == stream.id().partition()
                    && sequence > range.startSequence()
                    && sequence <= range.lastSequence()
                    && (!stream.id().overFix() || StreamHasher.isEvent(report))) {
                Attributes attributes = stream.omitsAttributes() ? Attributes.NONE : Attributes.copyFrom(report);
                String text = report.toString() + attributes;
                reports.put(
                        sequence,
                        new HashedReport(
                                Hashes.combine(StreamHasher.hashReport(stream.id(), report), attributes),
                                Symbols.decode(report.symbol()) + " " + text.substring(text.indexOf(':') + 1)));
            }
        }
    }
}
