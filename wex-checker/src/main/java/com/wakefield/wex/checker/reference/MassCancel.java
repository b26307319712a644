package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.List;

/** A mass cancel of the reference book, from its request to its answer. */
final class MassCancel {
    private final int session;
    private final long requestId;
    private final int queuedUs;
    private final long orderId;
    private final long symbol;
    private final List<ReferenceBook> books;
    private final Reporter reporter;
    private int bookIndex;
    private int canceledCount;

    MassCancel(OrderInputDecoder input, List<ReferenceBook> books, Reporter reporter) {
        this.session = input.session();
        this.requestId = input.request().requestId();
        this.queuedUs = input.queuedUs();
        this.orderId = input.request().orderId();
        this.symbol = input.request().symbol();
        this.books = books;
        this.reporter = reporter;
    }

    /** Cancels up to one step's number of orders, and returns whether the mass cancel is finished. */
    boolean runStep() {
        reporter.setAnswer(0, 0);
        int countLimit = canceledCount + MarketRules.MASS_CANCEL_STEP_SIZE;
        while (bookIndex < books.size()) {
            ReferenceBook book = books.get(bookIndex);
            long firstOrderId = book.getLowestFirstOrderId(session);
            if (firstOrderId >= orderId) {
                // Later orders have higher IDs, so this book never needs another visit.
                bookIndex++;
            } else if (canceledCount == countLimit) {
                return false;
            } else {
                book.cancelOrder(session, firstOrderId, 0, Reason.MASS_CANCEL);
                canceledCount++;
            }
        }
        reporter.setAnswer(requestId, queuedUs);
        reporter.beginReport(ReportType.MASS_CANCELED, session, symbol)
                .orderId(orderId)
                .quantity(canceledCount);
        reporter.sendReport();
        return true;
    }
}
