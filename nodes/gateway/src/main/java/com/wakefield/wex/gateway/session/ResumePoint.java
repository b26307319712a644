package com.wakefield.wex.gateway.session;

import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.protocol.history.StreamHistory.Segment;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where a stream continues for a member that names its last report.
 *
 * @param lastSequence the member's last report that the partition has too
 * @param forkHistoryId the history at whose start the member's later reports were lost, or {@link History#NO_ID}
 */
public record ResumePoint(Outcome outcome, long lastSequence, long forkHistoryId) {
    /** What the gateway does. */
    public enum Outcome {
        /** Nothing is void, or the next report is a recovery's notice that says so. */
        CONTINUE,
        /** The member's later reports are void, and no report says so. */
        VOID_LATER_REPORTS,
        /** No loss explains the position, or it is a number that may name a lost report. */
        REJECT
    }

    /** The last report of a stream in one party's copy, and the history of that copy. */
    public record StreamEnd(long lastSequence, StreamHistory history) {}

    /**
     * {@code lastLoginEpoch} is that of the account's previous login. It matters only for a position without history.
     */
    public static ResumePoint resolve(StreamEnd member, StreamEnd partition, long lastLoginEpoch) {
        if (member.lastSequence() == 0) {
            return new ResumePoint(Outcome.CONTINUE, 0, History.NO_ID);
        }
        return member.history().equals(StreamHistory.UNKNOWN)
                ? resolveNumber(member.lastSequence(), partition, lastLoginEpoch)
                : compareHistories(member, partition);
    }

    /** The account has read nothing of a history that started after its last login. */
    private static ResumePoint resolveNumber(long sequence, StreamEnd partition, long lastLoginEpoch) {
        StreamHistory history = partition.history();
        // A day's first history follows no loss. Another account may have read it.
        int index = IntStream.range(1, history.size())
                .filter(history::startsHistory)
                .filter(next -> history.segments().get(next).epoch() > lastLoginEpoch)
                .filter(next ->
                        next > 1 || history.segments().get(next).previousSequence() > 0 || history.startsRecovery(next))
                .findFirst()
                .orElse(0);
        Segment first = history.segments().get(index);
        if (index == 0 || sequence <= first.previousSequence()) {
            return continueIfPresent(sequence, partition);
        }
        Outcome outcome = history.startsRecovery(index) ? Outcome.CONTINUE : Outcome.REJECT;
        return new ResumePoint(outcome, first.previousSequence(), first.historyId());
    }

    private static ResumePoint compareHistories(StreamEnd member, StreamEnd partition) {
        StreamHistory history = partition.history();
        List<Segment> memberSegments = member.history().segments();
        int memberIndex = memberSegments.size() - 1;
        while (memberIndex >= 0 && !history.segments().contains(memberSegments.get(memberIndex))) {
            memberIndex--;
        }
        int index = memberIndex < 0 ? 0 : history.segments().indexOf(memberSegments.get(memberIndex));
        long shared = memberIndex < 0
                ? 0
                : selectEarlier(findSegmentEnd(partition, index), findSegmentEnd(member, memberIndex));
        if (Recoveries.getOrdinal(shared) >= Recoveries.getOrdinal(member.lastSequence())) {
            return continueIfPresent(member.lastSequence(), partition);
        }
        long forkHistoryId = IntStream.range(index + 1, history.size())
                .filter(history::startsHistory)
                .mapToLong(next -> history.segments().get(next).historyId())
                .findFirst()
                .orElse(History.NO_ID);
        boolean noticeFollows = IntStream.range(index + 1, history.size())
                .anyMatch(next -> history.startsRecovery(next)
                        && history.segments().get(next).previousSequence() == shared);
        if (forkHistoryId == History.NO_ID || shared < 0 || shared > partition.lastSequence()) {
            return new ResumePoint(Outcome.REJECT, 0, History.NO_ID);
        }
        return new ResumePoint(noticeFollows ? Outcome.CONTINUE : Outcome.VOID_LATER_REPORTS, shared, forkHistoryId);
    }

    private static ResumePoint continueIfPresent(long sequence, StreamEnd partition) {
        return new ResumePoint(
                sequence <= partition.lastSequence() ? Outcome.CONTINUE : Outcome.REJECT, sequence, History.NO_ID);
    }

    private static long findSegmentEnd(StreamEnd stream, int index) {
        return index + 1 < stream.history().size()
                ? stream.history().segments().get(index + 1).previousSequence()
                : stream.lastSequence();
    }

    /** The two may be in the ranges of different recoveries. */
    private static long selectEarlier(long firstSequence, long secondSequence) {
        return Recoveries.getOrdinal(secondSequence) < Recoveries.getOrdinal(firstSequence)
                ? secondSequence
                : firstSequence;
    }
}
