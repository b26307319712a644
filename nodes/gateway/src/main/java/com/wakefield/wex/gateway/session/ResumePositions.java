package com.wakefield.wex.gateway.session;

import java.util.Set;
import com.wakefield.wex.gateway.reports.ReportStream;
import com.wakefield.wex.gateway.session.ResumePoint.Outcome;
import com.wakefield.wex.gateway.session.ResumePoint.StreamEnd;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.ResumeStreamDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.codec.StreamSegmentsDecoder;
import com.wakefield.wex.protocol.history.StreamHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Where a member asks each of its streams to start. */
final class ResumePositions {
    private record StreamKey(int session, int partition) {}

    private final Set<Integer> readableSessions;
    private final int partitionCount;
    private final int[] openingLoginNumbers;
    private final Map<StreamKey, Long> lastSequences = new HashMap<>();
    private final Map<StreamKey, StreamHistory> histories = new HashMap<>();
    private final long[] lastLoginEpochs;
    private final boolean acceptsVoidNotice;
    private long lastForkHistoryId;

    /** {@code acceptsVoidNotice} is whether the reader can get new reports under the numbers of void ones. */
    ResumePositions(Set<Integer> readableSessions, int partitionCount, boolean acceptsVoidNotice) {
        this.acceptsVoidNotice = acceptsVoidNotice;
        this.lastLoginEpochs = new long[partitionCount];
        this.readableSessions = readableSessions;
        this.partitionCount = partitionCount;
        this.openingLoginNumbers = new int[partitionCount];
    }

    /** Records a position and returns true, unless it is negative or names a stream that the member may not read. */
    boolean add(ResumeStreamDecoder resume) {
        if (resume.lastReportSequence() < 0
                || resume.partition() >= partitionCount
                || !readableSessions.contains(resume.session())) {
            return false;
        }
        StreamKey key = new StreamKey(resume.session(), resume.partition());
        lastSequences.put(key, resume.lastReportSequence());

        openingLoginNumbers[resume.partition()] =
                Math.max(openingLoginNumbers[resume.partition()], resume.openingLoginNumber());
        return true;
    }

    /** Returns the client's last login that {@code partition} has confirmed, or 0. */
    int getOpeningLoginNumber(int partition) {
        return openingLoginNumbers[partition];
    }

    /** Returns the last report that the member has seen of a stream, or {@code defaultSequence} if it named none. */
    long getLastSequence(int session, int partition, long defaultSequence) {
        return lastSequences.getOrDefault(new StreamKey(session, partition), defaultSequence);
    }

    /** Records the history of the position that the member has just named. */
    void addHistory(Frame message) {
        StreamSegmentsDecoder stream = message.decode(new StreamSegmentsDecoder());
        StreamKey key = new StreamKey(stream.session(), stream.partition());
        if (!lastSequences.containsKey(key)) {
            throw new ProtocolException("StreamSegments of session " + key.session() + " in partition "
                    + key.partition() + " follows no ResumeStream");
        }
        histories.put(key, StreamHistory.decodePayload(message, stream));
    }

    /** Records the epoch in which {@code partition} applied the account's last login before this one. */
    void setLastLoginEpoch(int partition, long epoch) {
        lastLoginEpochs[partition] = epoch;
    }

    /**
     * Compares the member's position with {@code stream} as of {@code status}. Without one, it starts after
     * {@code defaultSequence}.
     */
    ResumePoint resolvePosition(int partition, ReportStream stream, SessionStatusDecoder status, long defaultSequence) {
        StreamKey key = new StreamKey(stream.getSession(), partition);
        StreamEnd member = lastSequences.containsKey(key)
                ? new StreamEnd(lastSequences.get(key), histories.getOrDefault(key, StreamHistory.UNKNOWN))
                : new StreamEnd(defaultSequence, stream.getHistory());
        ResumePoint point = ResumePoint.resolve(
                member, new StreamEnd(status.lastReportSequence(), stream.getHistory()), lastLoginEpochs[partition]);
        lastForkHistoryId = point.forkHistoryId();
        return point.outcome() == Outcome.VOID_LATER_REPORTS && !acceptsVoidNotice
                ? new ResumePoint(Outcome.REJECT, point.lastSequence(), point.forkHistoryId())
                : point;
    }

    /** Returns the {@link ResumePoint#forkHistoryId} of the position that was resolved last. */
    long getLastForkHistoryId() {
        return lastForkHistoryId;
    }
}
