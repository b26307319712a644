package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.List;

/** A mass cancel of the reference book, from its first step to its last report. */
final class MassCancel {
    private final int session;
    private final long maxFirstOrderId;
    private final Reason reason;
    private final List<ReferenceBook> books;
    private final Reporter reporter;
    private long requestId;
    private int queuedUs;
    private long orderId;
    private long symbol;
    private int bookIndex;
    private int canceledCount;

    /** Creates a member's mass cancel. */
    MassCancel(OrderInputDecoder input, List<ReferenceBook> books, Reporter reporter) {
        this(input.session(), Reason.MASS_CANCEL, books, reporter);
        this.requestId = input.request().requestId();
        this.queuedUs = input.queuedUs();
        this.orderId = input.request().orderId();
        this.symbol = input.request().symbol();
    }

    /** Creates a mass cancel that answers no request. */
    MassCancel(int session, Reason reason, List<ReferenceBook> books, Reporter reporter) {
        this.session = session;
        this.maxFirstOrderId = reporter.getSession(session).highestOrderId;
        this.reason = reason;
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
            if (firstOrderId == 0 || firstOrderId > maxFirstOrderId) {
                // Later orders have higher IDs, so this book never needs another visit.
                bookIndex++;
            } else if (canceledCount == countLimit) {
                return false;
            } else {
                book.cancelOrder(session, firstOrderId, 0, reason);
                canceledCount++;
            }
        }
        reporter.setAnswer(requestId, queuedUs);
        reporter.beginReport(ReportType.MASS_CANCELED, session, symbol)
                .reason(reason == Reason.MASS_CANCEL ? Reason.NONE : reason)
                .orderId(orderId)
                .quantity(canceledCount);
        reporter.sendReport();
        return true;
    }
}
