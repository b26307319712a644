package com.wakefield.wex.checker.digest;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Recoveries;
import java.util.List;

/**
 * Consecutive reports of one session in one partition. The first checkpoint precedes the first report and the last one
 * follows the last report. Checkpoints hold running sums, so two digests can be compared between any two report
 * sequences that they share, wherever each of them starts.
 *
 * @param omitsAttributes whether it is of a history whose format cannot hold attributes
 */
public record StreamDigest(StreamId id, int receivingSession, boolean omitsAttributes, List<Checkpoint> checkpoints) {
    /**
     * Identifies a stream of reports.
     *
     * @param overFix whether it is the part that a FIX session can compare: only the events, without the client's IDs
     */
    public record StreamId(int session, int partition, boolean overFix) {
        public StreamId(int session, int partition) {
            this(session, partition, false);
        }

        /** Returns a distinct key for each stream, for look-ups that must not allocate. */
        public static int toKey(int session, int partition) {
            return session * MarketRules.MAX_PARTITION_COUNT + partition;
        }

        @Override
        public String toString() {
            return "session " + session + " in partition " + partition + (overFix ? " over FIX" : "");
        }
    }

    /**
     * Sums over the reports up to {@code reportSequence}.
     *
     * @param reportHash the sum over their fixed fields
     * @param attributeHash the sum over their attributes
     * @param requestHash the sum over the requests that those reports answer
     * @param unknownRequestCount answers whose request is not in the history, and so not in the request hash
     * @param reorderedRequestCount answers whose request ID did not increase within its login, in a journal, or
     *     decreased, in the history of a FIX session
     */
    public record Checkpoint(
            long reportSequence,
            long reportHash,
            long attributeHash,
            long requestHash,
            long unknownRequestCount,
            long reorderedRequestCount) {
        /** Returns the sums over the reports after {@code earlier}. */
        public Checkpoint subtract(Checkpoint earlier) {
            return new Checkpoint(
                    reportSequence,
                    reportHash - earlier.reportHash,
                    attributeHash - earlier.attributeHash,
                    requestHash - earlier.requestHash,
                    unknownRequestCount - earlier.unknownRequestCount,
                    reorderedRequestCount - earlier.reorderedRequestCount);
        }
    }

    /** Returns the report sequence that precedes the first report. */
    public long getStartSequence() {
        return checkpoints.get(0).reportSequence();
    }

    public long getLastSequence() {
        return checkpoints.get(checkpoints.size() - 1).reportSequence();
    }

    /**
     * Returns the last report sequence before the first recovery that follows {@code reportSequence}, or the very last.
     */
    public long findRangeEnd(long reportSequence) {
        return checkpoints.stream()
                .mapToLong(Checkpoint::reportSequence)
                .filter(sequence ->
                        Recoveries.getRecoveryNumber(sequence) <= Recoveries.getRecoveryNumber(reportSequence))
                .max()
                .orElse(0);
    }

    public long getReportCount() {
        return getLastSequence() - getStartSequence();
    }
}
