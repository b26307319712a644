package com.wakefield.wex.gateway;

import com.wakefield.wex.protocol.codec.ResumeStreamDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Where a member asks each of its streams to start. */
final class ResumePositions {
    private record StreamKey(int session, int partition) {}

    private final List<Integer> readableSessions;
    private final int partitionCount;
    private final int[] openingLoginNumbers;
    private final Map<StreamKey, Long> lastSequences = new HashMap<>();
    private final Map<StreamKey, Long> lastTimestampsNs = new HashMap<>();

    ResumePositions(List<Integer> readableSessions, int partitionCount) {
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
        lastTimestampsNs.put(key, resume.lastReportSequence() == 0 ? 0 : resume.lastTimestampNs());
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

    /** Returns the timestampNs of the last report that the member has seen of a stream, or 0 if it named none. */
    long getLastTimestampNs(int session, int partition) {
        return lastTimestampsNs.getOrDefault(new StreamKey(session, partition), 0L);
    }
}
