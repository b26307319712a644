package com.wakefield.wex.load.history;

import com.wakefield.wex.checker.history.HistoryReader;
import com.wakefield.wex.config.csv.AttributeColumns;
import com.wakefield.wex.load.workload.OrdersReader;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** orders.csv: the recorded requests in the workload format, with times relative to the first. */
final class OrdersExport extends CsvExport {

    private boolean started;
    private long startNs;
    private long elapsedNs;

    OrdersExport(Path outputDirectory, boolean hasAttributes) {
        super(
                outputDirectory.resolve(OrdersReader.FILE_NAME),
                OrdersReader.COLUMNS,
                hasAttributes ? AttributeColumns.getNames(AttributeColumns.ATTRIBUTES, "") : List.of(),
                HistoryReader::isRequest);
    }

    @Override
    public void onRequest(int session, RequestDecoder request, Attributes attributes, long timeNs) {
        if (!started) {
            started = true;
            startNs = timeNs;
        }
        // A workload must be sorted by time, even if a request was sent after one with a later intended time.
        elapsedNs = Math.max(elapsedNs, timeNs - startNs);
        Action action = request.action();
        csv.addNumber(TimeUnit.NANOSECONDS.toMicros(elapsedNs));
        csv.addNumber(session);
        csv.addOptionalEnum(action);
        csv.addOptionalNumber(request.orderId());
        csv.addOptionalNumber(request.firstOrderId());
        csv.addSymbol(request.symbol());
        csv.addSide(request.side());
        boolean hasTerms = action == Action.ENTER || action == Action.REPLACE;
        if (hasTerms) {
            csv.addNumber(request.quantity());
        } else {
            csv.addOptionalNumber(request.quantity());
        }
        if (hasTerms && request.orderType() == OrderType.LIMIT && request.price() == 0) {
            csv.addNumber(0); // An empty price would replay this invalid order as a market order.
        } else {
            csv.addOptionalPrice(request.price());
        }
        csv.addOptionalEnum(action == Action.ENTER ? request.timeInForce() : null);
        if (hasAttributes) {
            AttributeColumns.addCells(csv, AttributeColumns.ATTRIBUTES, attributes);
        }
        csv.endRow();
    }
}
