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

    /** Returns the last report of a stream, or a negative number if it is unknown. */
    public long get(int session, int partition) {
        return lastSequences.get(composeKey(session, partition));
    }

    public void set(int session, int partition, long lastReportSequence) {
        lastSequences.put(composeKey(session, partition), lastReportSequence);
    }

    /** Records a sequenced report, which must be the next of its stream. */
    void advance(ReportDecoder report) {
        long key = composeKey(report.session(), report.partition());
        long sequence = report.reportSequence();
        if (!lastSequences.replace(key, sequence - 1, sequence)) {
            throw new ProtocolException("report " + sequence + " of session " + report.session() + " in partition "
                    + report.partition() + " does not follow report " + lastSequences.get(key));
        }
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
