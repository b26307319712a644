package com.wakefield.wex.client;

import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ResumeStreamEncoder;
import com.wakefield.wex.transport.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.agrona.collections.Long2LongHashMap;

/** The last report delivered from each stream of a session. */
public final class StreamPositions {
    private static final long UNKNOWN = -1;

    private final Long2LongHashMap lastSequences = new Long2LongHashMap(UNKNOWN);

    /** A partition that has lost reports uses their numbers again, but with other timestamps. */
    private final Long2LongHashMap lastTimestampsNs = new Long2LongHashMap(Long.MIN_VALUE);

    /** Returns the last report of a stream, or a negative number if it is unknown. */
    public long get(int session, int partition) {
        return lastSequences.get(composeKey(session, partition));
    }

    /** Returns the timestampNs of the last report of a stream, or 0 if it is unknown. */
    public long getTimestampNs(int session, int partition) {
        return lastTimestampsNs.getOrDefault(composeKey(session, partition), 0);
    }

    /** Keeps the stream's timestamp only if {@code lastReportSequence} is unchanged. */
    public void set(int session, int partition, long lastReportSequence) {
        if (lastReportSequence != get(session, partition)) {
            set(session, partition, lastReportSequence, 0);
        }
    }

    public void set(int session, int partition, long lastReportSequence, long timestampNs) {
        long key = composeKey(session, partition);
        lastSequences.put(key, lastReportSequence);
        lastTimestampsNs.put(key, timestampNs);
    }

    /** Records a sequenced report, which must be the next of its stream. */
    void advance(ReportDecoder report) {
        long key = composeKey(report.session(), report.partition());
        long sequence = report.reportSequence();
        if (!lastSequences.replace(key, sequence - 1, sequence)) {
            throw new ProtocolException("report " + sequence + " of session " + report.session() + " in partition "
                    + report.partition() + " does not follow report " + lastSequences.get(key));
        }
        lastTimestampsNs.put(key, report.timestampNs());
    }

    /** Appends the ResumeStream messages that continue from these positions. */
    public void appendResumeMessages(Connection connection) {
        appendResumeMessages(connection, partition -> 0);
    }

    void appendResumeMessages(Connection connection, IntUnaryOperator openingLoginNumbersByPartition) {
        for (StreamPosition position : toList()) {
            connection
                    .append(new ResumeStreamEncoder())
                    .lastReportSequence(position.lastReportSequence())
                    .lastTimestampNs(getTimestampNs(position.session(), position.partition()))
                    .session(position.session())
                    .partition(position.partition())
                    .openingLoginNumber(openingLoginNumbersByPartition.applyAsInt(position.partition()));
        }
    }

    public List<StreamPosition> toList() {
        return toList(StreamPosition.UNKNOWN_DAY);
    }

    List<StreamPosition> toList(int tradingDay) {
        List<StreamPosition> positions = new ArrayList<>();
        lastSequences.forEachLong((key, sequence) ->
                positions.add(new StreamPosition((int) (key >> Integer.SIZE), (int) key, sequence, tradingDay)));
        return positions;
    }

    static long composeKey(int session, int partition) {
        return ((long) session << Integer.SIZE) | partition;
    }
}
