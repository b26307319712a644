package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.control.PartitionRules;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Builds a partition's reports, and holds what its books share: the rules, the sessions and the counters. */
final class Reporter {
    PartitionRules rules = PartitionRules.BEFORE_START_OF_DAY;
    int openOrderCount;

    /** The length of the current request's longest pass over a book. */
    int sweepDepth;

    /** The slices of reserve orders that the current request's own trades have renewed. */
    int renewedSliceCount;

    /** The book whose auction has been sequenced, but not wholly reported. */
    @Nullable
    ReferenceBook auctionBook;

    private final ReportListener listener;
    private final Int2ObjectHashMap<ReferenceSession> sessions = new Int2ObjectHashMap<>();
    private final ReportEncoder encoder = new ReportEncoder();
    private final UnsafeBuffer buffer = Reports.allocateFrame(encoder);
    private final ReportDecoder decoder = new Frame().wrap(buffer, 0).decode(new ReportDecoder());
    private int partition;
    private long timestampNs;
    private long exchangeOrderCount;
    private long matchCount;
    private long requestId;
    private int queuedUs;

    Reporter(ReportListener listener) {
        this.listener = listener;
    }

    void setPartition(int partition) {
        this.partition = partition;
    }

    long getTimestampNs() {
        return timestampNs;
    }

    void setTimestampNs(long timestampNs) {
        this.timestampNs = timestampNs;
    }

    /** Makes the next report the answer to a request. */
    void setAnswer(long requestId, int queuedUs) {
        this.requestId = requestId;
        this.queuedUs = queuedUs;
    }

    void recordSweepDepth(int depth) {
        sweepDepth = Math.max(sweepDepth, depth);
    }

    /** A reserve order counts twice for the partition. */
    void countOpenOrders(ReferenceOrder order, int delta) {
        getSession(order.session).openOrderCount += delta;
        openOrderCount += order.isReserve() ? 2 * delta : delta;
    }

    ReferenceSession getSession(int session) {
        return sessions.computeIfAbsent(session, unused -> new ReferenceSession());
    }

    boolean hasSession(Predicate<ReferenceSession> filter) {
        return sessions.values().stream().anyMatch(filter);
    }

    /** Returns the sessions that match {@code filter}, in ascending order. */
    List<Integer> findSessions(Predicate<ReferenceSession> filter) {
        return new TreeSet<>(sessions.keySet())
                .stream().filter(session -> filter.test(getSession(session))).toList();
    }

    void moveIdCounters(int recoveryNumber) {
        exchangeOrderCount = Recoveries.moveCounter(exchangeOrderCount, recoveryNumber);
        matchCount = Recoveries.moveCounter(matchCount, recoveryNumber);
    }

    void startIdRange(int tradingDay) {
        long ordinal = MarketRules.computeIdRangeStart(tradingDay, timestampNs);
        exchangeOrderCount = Math.max(exchangeOrderCount, ordinal);
        matchCount = Math.max(matchCount, ordinal);
    }

    void skipIds(int tradingDay, long count) {
        long limit = MarketRules.computeIdRangeStart(tradingDay, timestampNs);
        if (exchangeOrderCount < limit) {
            exchangeOrderCount = Math.min(exchangeOrderCount + count, limit);
        }
        if (matchCount < limit) {
            matchCount = Math.min(matchCount + count, limit);
        }
    }

    long assignExchangeOrderId() {
        return MarketRules.composeExchangeId(partition, ++exchangeOrderCount);
    }

    long assignMatchId() {
        return MarketRules.composeExchangeId(partition, ++matchCount);
    }

    /** Starts a report with the fields that every report has. The others are 0. */
    ReportEncoder beginReport(ReportType type, int session, long symbol) {
        buffer.setMemory(Frame.HEADER_LENGTH, ReportEncoder.BLOCK_LENGTH, (byte) 0);
        return encoder.reportType(type)
                .session(session)
                .partition(partition)
                .symbol(symbol)
                .timestampNs(timestampNs)
                .reportSequence(++getSession(session).lastReportSequence)
                .requestId(requestId)
                .queuedUs(queuedUs);
    }

    void sendReport() {
        sendReport(Attributes.NONE);
    }

    void sendReport(Attributes attributes) {
        attributes.setAsPayload(encoder);
        setAnswer(0, 0);
        listener.onReport(decoder);
    }
}
