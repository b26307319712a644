package com.wakefield.wex.gateway.inquiry;

import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Each session's latest refusals by this gateway, which are in no stream. They are only in memory, and a session that
 * floods overwrites only its own. A ring is outside the heap, so that an overload does not lengthen collections.
 *
 * <pre>
 * offset  size  field
 *      0     8  wall clock time
 *      8     8  order ID
 *     16     8  first order ID
 *     24     8  symbol
 *     32     4  quantity
 *     36     4  price
 *     40     3  report type, reason and side
 * </pre>
 */
public final class RefusalLog {
    static final int MAX_RING_CAPACITY = 16_384;

    private static final int MIN_RING_CAPACITY = 16;
    private static final int MAX_TOTAL_CAPACITY = 1_000_000;
    private static final int ORDER_ID_OFFSET = 8;
    private static final int FIRST_ORDER_ID_OFFSET = 16;
    private static final int SYMBOL_OFFSET = 24;
    private static final int QUANTITY_OFFSET = 32;
    private static final int PRICE_OFFSET = 36;
    private static final int TYPE_OFFSET = 40;
    private static final int REASON_OFFSET = 41;
    private static final int SIDE_OFFSET = 42;
    private static final int RECORD_LENGTH = 48;

    private final EventLoop loop;
    private final int tradingDay;
    private final int ringCapacity;
    private final long startNs;
    private final Int2ObjectHashMap<Ring> ringsBySession = new Int2ObjectHashMap<>();
    private long clockReadNs;
    private long wallClockNs;

    public RefusalLog(EventLoop loop, ClusterConfig config) {
        this.loop = loop;
        this.tradingDay = config.tradingDay();
        this.ringCapacity = Math.max(
                MIN_RING_CAPACITY,
                Math.min(
                        MAX_RING_CAPACITY,
                        MAX_TOTAL_CAPACITY / Math.max(1, config.accounts().size())));
        this.startNs = loop.getClock().getWallClockNs();
    }

    public void registerOperations(OperationRegistry registry) {
        registry.register(OrderQuery.SEARCH, (operator, query) -> searchRefusals(query));
    }

    public void addRefusal(ReportDecoder refusal) {
        if (clockReadNs != loop.getNowNs()) {
            clockReadNs = loop.getNowNs();
            wallClockNs = loop.getClock().getWallClockNs();
        }
        Ring ring = ringsBySession.get(refusal.session());
        if (ring == null) {
            ring = new Ring();
            ringsBySession.put(refusal.session(), ring);
        }
        int offset = getOffset(ring.addedCount++);
        ring.records.putLong(offset, wallClockNs);
        ring.records.putLong(offset + ORDER_ID_OFFSET, refusal.orderId());
        ring.records.putLong(offset + FIRST_ORDER_ID_OFFSET, refusal.firstOrderId());
        ring.records.putLong(offset + SYMBOL_OFFSET, refusal.symbol());
        ring.records.putInt(offset + QUANTITY_OFFSET, refusal.quantity());
        ring.records.putInt(offset + PRICE_OFFSET, refusal.price());
        ring.records.putByte(offset + TYPE_OFFSET, (byte) refusal.reportTypeRaw());
        ring.records.putByte(offset + REASON_OFFSET, (byte) refusal.reasonRaw());
        ring.records.putByte(offset + SIDE_OFFSET, (byte) refusal.sideRaw());
    }

    /** The cursor counts the session's refusals. */
    OrderEvents searchRefusals(OrderQuery query) {
        query.requireValid(tradingDay);
        Ring ring = ringsBySession.get(query.session());
        if (ring == null) {
            return new OrderEvents(List.of(), 0, true, startNs, 0, 0);
        }
        long oldestIndex = Math.max(0, ring.addedCount - ringCapacity);
        long index = Math.max(oldestIndex, query.cursor());
        List<OrderEvent> events = new ArrayList<>();
        for (; index < ring.addedCount && events.size() < OrderQuery.PAGE_SIZE; index++) {
            int offset = getOffset(index);
            if (query.matchesTime(ring.records.getLong(offset))
                    && query.matchesIds(
                            ring.records.getLong(offset + ORDER_ID_OFFSET),
                            ring.records.getLong(offset + FIRST_ORDER_ID_OFFSET))) {
                events.add(readEvent(query.session(), ring.records, offset));
            }
        }
        long knownSinceNs = oldestIndex <= query.cursor() ? startNs : ring.records.getLong(getOffset(oldestIndex));
        return new OrderEvents(events, index, index >= ring.addedCount, knownSinceNs, 0, 0);
    }

    private int getOffset(long index) {
        return (int) (index % ringCapacity) * RECORD_LENGTH;
    }

    private static OrderEvent readEvent(int session, DirectBuffer records, int offset) {
        ReportEncoder report = new ReportEncoder();
        Frame frame = new Frame().wrap(Frame.allocate(report), 0);
        report.session(session)
                .requestId(1)
                .timestampNs(records.getLong(offset))
                .orderId(records.getLong(offset + ORDER_ID_OFFSET))
                .firstOrderId(records.getLong(offset + FIRST_ORDER_ID_OFFSET))
                .symbol(records.getLong(offset + SYMBOL_OFFSET))
                .quantity(records.getInt(offset + QUANTITY_OFFSET))
                .price(records.getInt(offset + PRICE_OFFSET))
                .reportType(ReportType.get(records.getByte(offset + TYPE_OFFSET)))
                .reason(Reason.get(records.getByte(offset + REASON_OFFSET)))
                .side(Side.get(records.getByte(offset + SIDE_OFFSET)));
        return OrderEvent.copyFrom(frame.decode(new ReportDecoder()));
    }

    private final class Ring {
        private final UnsafeBuffer records = new UnsafeBuffer(ByteBuffer.allocateDirect(ringCapacity * RECORD_LENGTH));
        private long addedCount;
    }
}
