package com.wakefield.wex.checker;

import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;

/** The fields of an event's report that follow from the inputs of its symbol alone. */
record SymbolEvent(
        long symbolSequence,
        ReportType type,
        Liquidity liquidity,
        Reason reason,
        Order order,
        int quantity,
        int price,
        int leavesQuantity) {
    record Order(int session, Side side, long orderId, long firstOrderId, long previousOrderId) {}

    static SymbolEvent fromReport(ReportDecoder report) {
        return new SymbolEvent(
                report.symbolSequence(),
                report.reportType(),
                report.liquidity(),
                report.reason(),
                new Order(
                        report.session(),
                        report.side(),
                        report.orderId(),
                        report.firstOrderId(),
                        report.previousOrderId()),
                report.quantity(),
                report.price(),
                report.leavesQuantity());
    }

    /** Returns the key of the first report of the event {@code symbolSequence}. */
    static long toKey(long symbolSequence) {
        return symbolSequence * 2;
    }

    /** Returns a key that is unique within the symbol. The two reports of a trade differ in the lowest bit. */
    long getKey() {
        boolean isSecond =
                liquidity == Liquidity.REMOVED || (liquidity == Liquidity.AUCTION && order.side() == Side.SELL);
        return toKey(symbolSequence) + (isSecond ? 1 : 0);
    }
}
