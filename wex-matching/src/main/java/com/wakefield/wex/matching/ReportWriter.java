package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes reports into one reused frame, numbers them and passes them to the listener.
 *
 * <p>Fields are stored directly, at the offsets that SBE generates, because the generated encoder reloads and
 * bounds-checks its buffer for each one. A field that few reports use is cleared after the report that sets it.
 */
final class ReportWriter {
    private static final long BLOCK_OFFSET = (long) UnsafeApi.arrayBaseOffset(byte[].class) + Frame.HEADER_LENGTH;

    private final byte[] frame = Frame.allocate(new ReportEncoder()).byteArray();
    private final ReportDecoder decoder =
            new Frame().wrap(new UnsafeBuffer(frame), 0).decode(new ReportDecoder());
    private final ReportListener listener;
    private long timestampNs;

    ReportWriter(ReportListener listener) {
        this.listener = listener;
    }

    void setPartition(int partition) {
        putShort(ReportEncoder.partitionEncodingOffset(), partition);
    }

    long getTimestampNs() {
        return timestampNs;
    }

    void setTimestampNs(long timestampNs) {
        this.timestampNs = timestampNs;
        putLong(ReportEncoder.timestampNsEncodingOffset(), timestampNs);
    }

    /** Makes the next report the answer to a request. */
    void beginAnswer(long requestId, int queuedUs) {
        putLong(ReportEncoder.requestIdEncodingOffset(), requestId);
        putShort(ReportEncoder.queuedUsEncodingOffset(), queuedUs);
    }

    void reportAccepted(Session session, OrderBook book, long order, int price) {
        encodeEvent(book, order, Order.getOpenQuantity(order), price);
        send(ReportType.ACCEPTED, session);
    }

    void reportReplaced(Session session, OrderBook book, long order, int quantity, int price, long previousOrderId) {
        encodeEvent(book, order, quantity, price);
        putLong(ReportEncoder.previousOrderIdEncodingOffset(), previousOrderId);
        send(ReportType.REPLACED, session);
        putLong(ReportEncoder.previousOrderIdEncodingOffset(), 0);
    }

    void reportCanceled(Session session, OrderBook book, long order, int quantity, int price, Reason reason) {
        encodeEvent(book, order, quantity, price);
        sendWithReason(ReportType.CANCELED, session, reason);
    }

    void reportFilled(
            Session session, OrderBook book, long order, int quantity, int price, long matchId, Liquidity liquidity) {
        encodeEvent(book, order, quantity, price);
        encodeMatch(matchId, liquidity);
        send(ReportType.FILLED, session);
        encodeMatch(0, Liquidity.NONE);
    }

    void reportMassCanceled(Session session, MassCancel massCancel) {
        beginAnswer(massCancel.requestId, massCancel.queuedUs);
        encodeOrder(massCancel.symbol, massCancel.orderId, 0, Side.NONE.value(), massCancel.canceledCount, 0);
        encodeOutcome(0, 0, 0);
        send(ReportType.MASS_CANCELED, session);
    }

    /** Reports a request that had no effect on any book. */
    void reportRefused(Session session, Request request, ReportType type, Reason reason) {
        short side = RequestValidator.isValidSide(request.side) ? request.side : Side.NONE.value();
        encodeOrder(request.symbol, request.orderId, request.firstOrderId, side, request.quantity, request.price);
        encodeOutcome(0, 0, 0);
        sendWithReason(type, session, reason);
    }

    private void encodeEvent(OrderBook book, long order, int quantity, int price) {
        encodeOrder(
                book.getSymbol(),
                Order.getOrderId(order),
                Order.getFirstOrderId(order),
                Order.getSide(order),
                quantity,
                price);
        encodeOutcome(book.getSymbolSequence(), Order.getExchangeOrderId(order), Order.getOpenQuantity(order));
    }

    private void encodeOrder(long symbol, long orderId, long firstOrderId, short side, int quantity, int price) {
        putLong(ReportEncoder.symbolEncodingOffset(), symbol);
        putLong(ReportEncoder.orderIdEncodingOffset(), orderId);
        putLong(ReportEncoder.firstOrderIdEncodingOffset(), firstOrderId);
        putByte(ReportEncoder.sideEncodingOffset(), side);
        putInt(ReportEncoder.quantityEncodingOffset(), quantity);
        putInt(ReportEncoder.priceEncodingOffset(), price);
    }

    private void encodeOutcome(long symbolSequence, long exchangeOrderId, int leavesQuantity) {
        putLong(ReportEncoder.symbolSequenceEncodingOffset(), symbolSequence);
        putLong(ReportEncoder.exchangeOrderIdEncodingOffset(), exchangeOrderId);
        putInt(ReportEncoder.leavesQuantityEncodingOffset(), leavesQuantity);
    }

    private void encodeMatch(long matchId, Liquidity liquidity) {
        putLong(ReportEncoder.matchIdEncodingOffset(), matchId);
        putByte(ReportEncoder.liquidityEncodingOffset(), liquidity.value());
    }

    private void sendWithReason(ReportType type, Session session, Reason reason) {
        putByte(ReportEncoder.reasonEncodingOffset(), reason.value());
        send(type, session);
        putByte(ReportEncoder.reasonEncodingOffset(), Reason.NONE.value());
    }

    private void send(ReportType type, Session session) {
        putByte(ReportEncoder.reportTypeEncodingOffset(), type.value());
        putInt(ReportEncoder.sessionEncodingOffset(), session.id);
        putLong(ReportEncoder.reportSequenceEncodingOffset(), ++session.lastReportSequence);
        listener.onReport(decoder);
        beginAnswer(0, 0);
    }

    private void putByte(int offset, int value) {
        UnsafeApi.putByte(frame, BLOCK_OFFSET + offset, (byte) value);
    }

    private void putShort(int offset, int value) {
        UnsafeApi.putShort(frame, BLOCK_OFFSET + offset, (short) value);
    }

    private void putInt(int offset, int value) {
        UnsafeApi.putInt(frame, BLOCK_OFFSET + offset, value);
    }

    private void putLong(int offset, long value) {
        UnsafeApi.putLong(frame, BLOCK_OFFSET + offset, value);
    }
}
