package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.StreamDigest;
import com.wakefield.wex.checker.digest.StreamDigest.Checkpoint;
import com.wakefield.wex.checker.digest.StreamDigest.StreamId;
import com.wakefield.wex.checker.history.Hashes;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Builds a {@link StreamDigest}, in the same way from a history as from a journal. */
final class StreamHasher {
    private static final int CHECKPOINT_INTERVAL = 4096;

    private final StreamId id;
    private final int receivingSession;
    private final Queue<Long> requestedCheckpoints;
    private final List<Checkpoint> checkpoints = new ArrayList<>();
    private final AttributeDecoder attributes = new AttributeDecoder();
    private long nextCheckpointSequence;
    private long reportSequence;
    private long reportHash;
    private long attributeHash;
    private long requestHash;
    private long unknownRequestCount;
    private long reorderedRequestCount;

    /**
     * Starts after {@code startSequence}, with checkpoints at regular intervals and at {@code requestedCheckpoints}.
     */
    StreamHasher(StreamId id, int receivingSession, long startSequence, Collection<Long> requestedCheckpoints) {
        this.id = id;
        this.receivingSession = receivingSession;
        this.reportSequence = startSequence;
        this.requestedCheckpoints = new PriorityQueue<>(requestedCheckpoints);
        addCheckpoint();
    }

    /**
     * Returns whether the request that {@code report} answers belongs in the digest. A mass cancel does not: its answer
     * can come many inputs later, and repeats all its fields.
     */
    static boolean needsRequest(ReportDecoder report) {
        return report.requestId() != 0 && report.reportType() != ReportType.MASS_CANCELED;
    }

    static boolean isEvent(ReportDecoder report) {
        return report.symbolSequence() != 0;
    }

    static long hashReport(StreamId id, ReportDecoder report) {
        return id.overFix() ? Hashes.hashEvent(report) : Hashes.hashReport(report);
    }

    /** Passes over the reports before {@code event}, which a stream over FIX leaves out. */
    void skipReportsBefore(ReportDecoder event) {
        endRangeBefore(event);
        reportSequence = event.reportSequence() - 1;
        if (reportSequence >= nextCheckpointSequence) {
            addCheckpoint();
        }
    }

    long getReportSequence() {
        return reportSequence;
    }

    /** Adds the request that the next report answers. */
    void addRequest(long hash, boolean reordered) {
        requestHash += hash;
        reorderedRequestCount += reordered ? 1 : 0;
    }

    void addUnknownRequest() {
        unknownRequestCount++;
    }

    void addReport(ReportDecoder report) {
        endRangeBefore(report);
        long hash = hashReport(id, report);
        reportHash += hash;
        attributeHash += Hashes.combine(hash, attributes.wrap(report)) - hash;
        reportSequence = report.reportSequence();
        if (reportSequence >= nextCheckpointSequence) {
            addCheckpoint();
        }
    }

    void addCheckpoint() {
        if (checkpoints.isEmpty() || checkpoints.get(checkpoints.size() - 1).reportSequence() < reportSequence) {
            checkpoints.add(new Checkpoint(
                    reportSequence,
                    reportHash,
                    attributeHash,
                    requestHash,
                    unknownRequestCount,
                    reorderedRequestCount));
        }
        while (!requestedCheckpoints.isEmpty() && requestedCheckpoints.element() <= reportSequence) {
            requestedCheckpoints.remove();
        }
        nextCheckpointSequence = Math.min(
                (reportSequence / CHECKPOINT_INTERVAL + 1) * CHECKPOINT_INTERVAL,
                requestedCheckpoints.isEmpty() ? Long.MAX_VALUE : requestedCheckpoints.element());
    }

    StreamDigest buildDigest(boolean omitsAttributes) {
        addCheckpoint();
        return new StreamDigest(id, receivingSession, omitsAttributes, List.copyOf(checkpoints));
    }

    /** Marks the last report that a recovery has kept. */
    private void endRangeBefore(ReportDecoder report) {
        if (Recoveries.getRecoveryNumber(report.reportSequence()) != Recoveries.getRecoveryNumber(reportSequence)) {
            addCheckpoint();
        }
    }
}
