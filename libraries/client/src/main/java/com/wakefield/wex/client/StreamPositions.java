package com.wakefield.wex.client;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ResumeStreamEncoder;
import com.wakefield.wex.protocol.codec.StreamSegmentsDecoder;
import com.wakefield.wex.protocol.codec.StreamSegmentsEncoder;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.transport.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** The last report delivered from each stream of a session. */
public final class StreamPositions {
    private static final long UNKNOWN = -1;

    private final Long2LongHashMap lastSequences = new Long2LongHashMap(UNKNOWN);

    /** A partition that has lost reports uses their numbers again, but in another history. */
    private final Long2ObjectHashMap<StreamHistory> histories = new Long2ObjectHashMap<>();

    /** The streams that have moved back, each with the position to resume from until its notice is delivered. */
    private final Long2ObjectHashMap<StreamEnd> positionsBeforeNotice = new Long2ObjectHashMap<>();

    private record StreamEnd(long lastSequence, StreamHistory history) {}

    /** Returns the last report of a stream, or a negative number if it is unknown. */
    public long get(int session, int partition) {
        return lastSequences.get(composeKey(session, partition));
    }

    public StreamHistory getHistory(int session, int partition) {
        return histories.getOrDefault(composeKey(session, partition), StreamHistory.UNKNOWN);
    }

    public void set(int session, int partition, long lastReportSequence) {
        lastSequences.put(composeKey(session, partition), lastReportSequence);
    }

    public void setHistory(int session, int partition, StreamHistory history) {
        histories.put(composeKey(session, partition), history);
    }

    /** Records the history in a {@code StreamSegments} message. */
    public void setHistory(Frame message) {
        StreamSegmentsDecoder stream = message.decode(new StreamSegmentsDecoder());
        setHistory(stream.session(), stream.partition(), StreamHistory.decodePayload(message, stream));
    }

    void set(StreamPosition position) {
        set(position.session(), position.partition(), position.lastReportSequence());
        setHistory(position.session(), position.partition(), StreamHistory.parseText(position.history()));
    }

    /** Records a {@code StreamOpened}. Only a position with its history can locate the same fork in a later login. */
    void openStream(int session, int partition, long lastReportSequence) {
        long key = composeKey(session, partition);
        if (lastReportSequence < get(session, partition)
                && !positionsBeforeNotice.containsKey(key)
                && !getHistory(session, partition).equals(StreamHistory.UNKNOWN)) {
            positionsBeforeNotice.put(key, getResumeEnd(key, get(session, partition)));
        }
        set(session, partition, lastReportSequence);
    }

    /** Records a notice without a number, which voids the reports after its {@code previousOrderId}. */
    void recordVoidNotice(ReportDecoder notice) {
        positionsBeforeNotice.remove(composeKey(notice.session(), notice.partition()));
        set(notice.session(), notice.partition(), notice.previousOrderId());
    }

    /** Records a sequenced report, which must be the next of its stream. */
    void advance(ReportDecoder report) {
        long key = composeKey(report.session(), report.partition());
        long sequence = report.reportSequence();
        if (!lastSequences.replace(key, sequence - 1, sequence)) {
            throw new ProtocolException("report " + sequence + " of session " + report.session() + " in partition "
                    + report.partition() + " does not follow report " + lastSequences.get(key));
        }
        if (!positionsBeforeNotice.isEmpty()) {
            positionsBeforeNotice.remove(key);
        }
    }

    /** Appends the ResumeStream messages that continue from these positions. */
    public void appendResumeMessages(Connection connection) {
        appendResumeMessages(connection, partition -> 0);
    }

    void appendResumeMessages(Connection connection, IntUnaryOperator openingLoginNumbersByPartition) {
        lastSequences.forEachLong((key, sequence) -> {
            int session = (int) (key >> Integer.SIZE);
            int partition = (int) key;
            StreamEnd end = getResumeEnd(key, sequence);
            connection
                    .append(new ResumeStreamEncoder())
                    .lastReportSequence(end.lastSequence())
                    .session(session)
                    .partition(partition)
                    .openingLoginNumber(openingLoginNumbersByPartition.applyAsInt(partition));
            byte[] history = end.history().encode();
            connection
                    .append(new StreamSegmentsEncoder(), new UnsafeBuffer(history), 0, history.length)
                    .session(session)
                    .partition(partition);
        });
    }

    public List<StreamPosition> toList() {
        return toList(StreamPosition.UNKNOWN_DAY);
    }

    List<StreamPosition> toList(int tradingDay) {
        List<StreamPosition> positions = new ArrayList<>();
        lastSequences.forEachLong((key, sequence) -> {
            StreamEnd end = getResumeEnd(key, sequence);
            positions.add(new StreamPosition(
                    (int) (key >> Integer.SIZE),
                    (int) key,
                    end.lastSequence(),
                    tradingDay,
                    end.history().formatText()));
        });
        return positions;
    }

    private StreamEnd getResumeEnd(long key, long lastSequence) {
        StreamEnd end = positionsBeforeNotice.get(key);
        return end != null ? end : new StreamEnd(lastSequence, histories.getOrDefault(key, StreamHistory.UNKNOWN));
    }

    static long composeKey(int session, int partition) {
        return ((long) session << Integer.SIZE) | partition;
    }
}
