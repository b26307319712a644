package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;

/** Encodes reports into one reused frame, numbers them and passes them to the listener. */
final class ReportWriter {
    private final ReportEncoder encoder = new ReportEncoder();
    private final ReportDecoder decoder =
            new Frame().wrap(Frame.allocate(encoder), 0).decode(new ReportDecoder());
    private final ReportListener listener;

    ReportWriter(ReportListener listener) {
        this.listener = listener;
    }

    void setPartition(int partition) {
        encoder.partition(partition);
    }

    long getTimestampNs() {
        return decoder.timestampNs();
    }

    void setTimestampNs(long timestampNs) {
        encoder.timestampNs(timestampNs);
    }

    /** Makes the next report the answer to a request. */
    void beginAnswer(long requestId, int queuedUs) {
        encoder.requestId(requestId).queuedUs(queuedUs);
    }

    void reportAccepted(Session session, OrderBook book, long order, int price) {
        encodeEvent(book, order, Order.getOpenQuantity(order), price);
        send(ReportType.ACCEPTED, session);
    }

    void reportReplaced(Session session, OrderBook book, long order, int quantity, int price, long previousOrderId) {
        encodeEvent(book, order, quantity, price);
        encoder.previousOrderId(previousOrderId);
        send(ReportType.REPLACED, session);
        encoder.previousOrderId(0);
    }

    void reportCanceled(Session session, OrderBook book, long order, int quantity, int price, Reason reason) {
        encodeEvent(book, order, quantity, price);
        encoder.reason(reason);
        send(ReportType.CANCELED, session);
        encoder.reason(Reason.NONE);
    }

    void reportFilled(
            Session session, OrderBook book, long order, int quantity, int price, long matchId, Liquidity liquidity) {
        encodeEvent(book, order, quantity, price);
        encoder.matchId(matchId).liquidity(liquidity);
        send(ReportType.FILLED, session);
        encoder.matchId(0).liquidity(Liquidity.NONE);
    }

    void reportMassCanceled(Session session, MassCancel massCancel) {
        beginAnswer(massCancel.requestId, massCancel.queuedUs);
        encodeOrder(massCancel.symbol, massCancel.orderId, 0, Side.NONE.value(), massCancel.canceledCount, 0);
        encodeOutcome(0, 0, 0);
        send(ReportType.MASS_CANCELED, session);
    }

    /** Reports a request that had no effect on any book. */
    void reportRefused(Session session, RequestDecoder request, ReportType type, Reason reason) {
        short side = RequestValidator.isValidSide(request.sideRaw()) ? request.sideRaw() : Side.NONE.value();
        encodeOrder(
                request.symbol(), request.orderId(), request.firstOrderId(), side, request.quantity(), request.price());
        encodeOutcome(0, 0, 0);
        encoder.reason(reason);
        send(type, session);
        encoder.reason(Reason.NONE);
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
        encoder.symbol(symbol)
                .orderId(orderId)
                .firstOrderId(firstOrderId)
                .side(Side.get(side))
                .quantity(quantity)
                .price(price);
    }

    private void encodeOutcome(long symbolSequence, long exchangeOrderId, int leavesQuantity) {
        encoder.symbolSequence(symbolSequence).exchangeOrderId(exchangeOrderId).leavesQuantity(leavesQuantity);
    }

    private void send(ReportType type, Session session) {
        encoder.reportType(type).session(session.id).reportSequence(++session.lastReportSequence);
        listener.onReport(decoder);
        beginAnswer(0, 0);
    }
}
