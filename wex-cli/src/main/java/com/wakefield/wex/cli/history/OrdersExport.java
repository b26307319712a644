package com.wakefield.wex.cli.history;

import com.wakefield.wex.checker.history.HistoryReader;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** orders.csv: the recorded requests in the workload format, with times relative to the first. */
final class OrdersExport extends CsvExport {
    private static final String HEADER =
            "time_us,session,action,order_id,orig_order_id,symbol,side,quantity,price,time_in_force";

    private boolean started;
    private long startNs;
    private long elapsedNs;

    OrdersExport(Path outputDirectory) {
        super(outputDirectory.resolve("orders.csv"), HEADER, HistoryReader::isRequest);
    }

    @Override
    public void onRequest(int session, RequestDecoder request, long timeNs) {
        if (!started) {
            started = true;
            startNs = timeNs;
        }
        // A workload must be sorted by time, even if a request was sent after one with a later intended time.
        elapsedNs = Math.max(elapsedNs, timeNs - startNs);
        Action action = request.action();
        addNumber(TimeUnit.NANOSECONDS.toMicros(elapsedNs));
        addNumber(session);
        addOptionalEnum(action);
        addOptionalNumber(request.orderId());
        addOptionalNumber(request.firstOrderId());
        addSymbol(request.symbol());
        addSide(request.side());
        boolean hasTerms = action == Action.ENTER || action == Action.REPLACE;
        if (hasTerms) {
            addNumber(request.quantity());
        } else {
            addOptionalNumber(request.quantity());
        }
        if (hasTerms && request.orderType() == OrderType.LIMIT && request.price() == 0) {
            addNumber(0); // An empty price would replay this invalid order as a market order.
        } else {
            addOptionalPrice(request.price());
        }
        addOptionalEnum(action == Action.ENTER ? request.timeInForce() : null);
        endRow();
    }
}
