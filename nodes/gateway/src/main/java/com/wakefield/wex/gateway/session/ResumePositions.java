package com.wakefield.wex.gateway.session;

import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.gateway.reports.ReportStream;
import com.wakefield.wex.gateway.session.ResumePoint.Outcome;
import com.wakefield.wex.gateway.session.ResumePoint.StreamEnd;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.ResumeStreamDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.codec.StreamSegmentsDecoder;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.protocol.history.StreamHistory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/** Where a member asks each of its streams to start. */
final class ResumePositions {
    /** Bounds the memory of a login that names sessions which it may not read. */
    private static final int MAX_REMOVED_STREAM_COUNT = 16_384;

    private record StreamKey(int session, int partition) {}

    private final Set<Integer> readableSessions;
    private final int partitionCount;
    private final int[] openingLoginNumbers;
    private final Map<StreamKey, Long> lastSequences = new HashMap<>();
    private final Map<StreamKey, StreamHistory> histories = new HashMap<>();
    private final Set<StreamKey> removedStreams = new LinkedHashSet<>();
    private final Int2ObjectHashMap<LongHashSet> historyIdsByPartition = new Int2ObjectHashMap<>();
    private final BitSet resumedPartitions = new BitSet();
    private final long[] openingHistoryIds;
    private final long[] lastLoginEpochs;
    private final boolean acceptsVoidNotice;
    private final boolean acceptsRemovedStreams;
    private long lastForkHistoryId;

    ResumePositions(Set<Integer> readableSessions, int partitionCount, AccessProtocol protocol) {
        // A FIX shard cannot take new reports under the numbers of void ones.
        this.acceptsVoidNotice = !protocol.isFix();
        this.acceptsRemovedStreams = protocol == AccessProtocol.DROP_COPY || protocol == AccessProtocol.FIX_DROP_COPY;
        this.openingHistoryIds = new long[partitionCount];
        this.lastLoginEpochs = new long[partitionCount];
        this.readableSessions = readableSessions;
        this.partitionCount = partitionCount;
        this.openingLoginNumbers = new int[partitionCount];
    }

    /**
     * Records a position and returns true, unless it is negative or names a stream that the member may not read. A
     * restore can have removed a session of a drop copy's member.
     */
    boolean add(ResumeStreamDecoder resume) {
        if (resume.lastReportSequence() < 0 || resume.partition() >= partitionCount) {
            return false;
        }
        StreamKey key = new StreamKey(resume.session(), resume.partition());
        if (readableSessions.contains(resume.session())) {
            resumedPartitions.set(resume.partition());
        } else if (acceptsRemovedStreams
                && resume.session() >= 1
                && resume.session() <= MarketRules.MAX_SESSION
                && removedStreams.size() < MAX_REMOVED_STREAM_COUNT) {
            removedStreams.add(key);
        } else {
            return false;
        }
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
        StreamHistory history = StreamHistory.decodePayload(message, stream);
        long lastHistoryId = history.getHistoryIdAt(Long.MAX_VALUE);
        if (histories.put(key, history) == null && lastHistoryId != History.NO_ID && !removedStreams.contains(key)) {
            openingHistoryIds[key.partition()] = lastHistoryId;
            LongHashSet ids = historyIdsByPartition.computeIfAbsent(key.partition(), unused -> new LongHashSet());
            history.segments().forEach(segment -> ids.add(segment.historyId()));
        }
    }

    boolean hasPosition(int partition) {
        return resumedPartitions.get(partition);
    }

    /** Returns the newest history of one of the member's positions in {@code partition}, or {@link History#NO_ID}. */
    long getOpeningHistoryId(int partition) {
        return openingHistoryIds[partition];
    }

    /** Returns whether the member's positions in {@code partition} have histories, and none is {@code historyId}. */
    boolean lacksHistory(int partition, long historyId) {
        LongHashSet ids = historyIdsByPartition.get(partition);
        return ids != null && historyId != History.NO_ID && !ids.contains(historyId);
    }

    boolean hasRemovedStreams() {
        return !removedStreams.isEmpty();
    }

    /** Returns the sessions with a position in {@code partition} that the configuration lacks. */
    List<Integer> listRemovedSessions(int partition) {
        return removedStreams.stream()
                .filter(key -> key.partition() == partition)
                .map(StreamKey::session)
                .toList();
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
        if (removedStreams.contains(key) && !acceptsVoidNotice) {
            // No new reports follow, and a FIX drop copy cannot leave the stream out to get its others.
            boolean isForkKnown =
                    point.outcome() != Outcome.REJECT && !member.history().equals(StreamHistory.UNKNOWN);
            return new ResumePoint(
                    Outcome.CONTINUE, isForkKnown ? point.lastSequence() : member.lastSequence(), History.NO_ID);
        }
        // The member may not read a removed stream, so it can go on only if the partition has lost all of its reports.
        boolean hasUnreadableReports = removedStreams.contains(key)
                && (point.lastSequence() > 0 || member.history().equals(StreamHistory.UNKNOWN));
        return hasUnreadableReports || (point.outcome() == Outcome.VOID_LATER_REPORTS && !acceptsVoidNotice)
                ? new ResumePoint(Outcome.REJECT, point.lastSequence(), point.forkHistoryId())
                : point;
    }

    /** Returns the {@link ResumePoint#forkHistoryId} of the position that was resolved last. */
    long getLastForkHistoryId() {
        return lastForkHistoryId;
    }
}
