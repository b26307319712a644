package com.wakefield.wex.gateway.reports;

import com.wakefield.wex.admin.DeliveryOperations.Backlog;
import com.wakefield.wex.admin.DeliveryOperations.StreamEnd;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How far one login has got in its streams. */
public final class SentReports {
    private final int readerSession;
    private final int partitionCount;
    private final Map<Integer, long[]> lastSequencesBySession = new HashMap<>();
    private long bufferedCount;

    public SentReports(int readerSession, int partitionCount) {
        this.readerSession = readerSession;
        this.partitionCount = partitionCount;
    }

    public void addStream(int session, int partition, long lastSequence) {
        lastSequencesBySession.computeIfAbsent(session, unused -> new long[partitionCount])[partition] = lastSequence;
    }

    /** Counts reports that have left their streams, but not the gateway. */
    public void addBufferedReports(long count) {
        bufferedCount += count;
    }

    /** Counts the estimated number of reports in {@code length} bytes of output, if {@code length} is positive. */
    public void addBufferedBytes(long length) {
        if (length > 0) {
            bufferedCount += 1 + length / (Frame.HEADER_LENGTH + ReportDecoder.BLOCK_LENGTH);
        }
    }

    public Backlog computeBacklog(Map<Integer, List<StreamEnd>> endsBySession, boolean connected) {
        long count = bufferedCount;
        for (Map.Entry<Integer, long[]> streams : lastSequencesBySession.entrySet()) {
            for (StreamEnd end : endsBySession.getOrDefault(streams.getKey(), List.of())) {
                count += end.countReportsAfter(streams.getValue()[end.partition()]);
            }
        }
        return new Backlog(readerSession, connected, count);
    }
}
