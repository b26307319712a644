package com.wakefield.wex.cli.order;

import com.wakefield.wex.cli.output.BufferedOutput;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import java.io.PrintWriter;

/** Prints a report as one line: its type, then {@code key=value} for each field that applies. */
final class ReportPrinter {
    private final BufferedOutput output;
    private final AttributeDecoder attributes = new AttributeDecoder();

    ReportPrinter(PrintWriter writer) {
        output = new BufferedOutput(writer);
    }

    void printReport(ReportDecoder report) {
        boolean isBookEvent = report.symbolSequence() != 0;
        output.getBuilder()
                .append(EnumNames.format(report.reportType()))
                .append(" session=")
                .append(report.session());
        printField(report.orderId() != 0, "order_id", report.orderId());
        printField(
                report.firstOrderId() != 0 && report.firstOrderId() != report.orderId(),
                "first_order_id",
                report.firstOrderId());
        printField(report.symbol() != Symbols.ALL, "symbol", Symbols.decode(report.symbol()));
        printField(report.side() != Side.NONE, "side", EnumNames.format(report.side()));
        printField(report.quantity() != 0, "quantity", report.quantity());
        printField(report.price() != 0, "price", Prices.format(report.price()));
        printField(isBookEvent, "leaves_quantity", report.leavesQuantity());
        printField(isBookEvent, "symbol_sequence", report.symbolSequence());
        printField(report.matchId() != 0, "match_id", report.matchId());
        printField(
                report.reportType() == ReportType.MASS_CANCELED || report.reportType() == ReportType.NOTICE,
                "partition",
                report.partition());
        printField(report.reportType() == ReportType.NOTICE, "last_surviving_report", report.previousOrderId());
        printField(
                report.reportType() == ReportType.NOTICE && report.leavesQuantity() > 0,
                "kept_orders",
                report.leavesQuantity());
        printField(report.reason() != Reason.NONE, "reason", EnumNames.format(report.reason()));
        if (!attributes.wrap(report).isEmpty()) {
            output.getBuilder().append(attributes);
        }
        output.endLine();
    }

    void flush() {
        output.flush();
    }

    private void printField(boolean applies, String key, Object value) {
        if (applies) {
            output.getBuilder().append(' ').append(key).append('=').append(value);
        }
    }
}
