package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.SideMasks;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A mass cancel of the reference book, from its first step to its last report. */
final class MassCancel {
    final int session;

    /** Of the sessions' oldest unfinished mass cancels, the one with the lowest rank runs the next step. */
    long rank;

    long symbol;

    private final long maxFirstOrderId;
    private final Reason reason;
    private final List<ReferenceBook> books;
    private final Reporter reporter;
    private int sideMask = SideMasks.ALL;

    /** No covered order of the current book has a first ID up to this one. */
    private long visitedOrderId;

    private long requestId;
    private int queuedUs;
    private long orderId;
    private int bookIndex;
    private int canceledCount;

    /** Creates a member's mass cancel. */
    MassCancel(OrderInputDecoder input, List<ReferenceBook> books, Reporter reporter) {
        this(
                input.session(),
                getIdBound(input, reporter.getSession(input.session())),
                Reason.MASS_CANCEL,
                books,
                reporter);
        this.requestId = input.request().requestId();
        this.queuedUs = input.queuedUs();
        this.orderId = input.request().orderId();
        this.symbol = input.request().symbol();
        if (reporter.rules.version() >= 5) {
            this.sideMask = SideMasks.decodeFlags(input.request().flags());
        }
    }

    /** Creates a mass cancel that answers no request. */
    MassCancel(int session, long maxFirstOrderId, Reason reason, List<ReferenceBook> books, Reporter reporter) {
        this.session = session;
        this.maxFirstOrderId = maxFirstOrderId;
        this.reason = reason;
        this.books = books;
        this.reporter = reporter;
    }

    /** Returns the mass cancel that keeps {@code order}, in {@code book}, from trading, or null. */
    static @Nullable MassCancel findCovering(ReferenceOrder order, ReferenceBook book, Reporter reporter) {
        if (reporter.rules.version() == 1) {
            return null;
        }
        Stream<MassCancel> candidates = reporter.getSession(order.session).unfinishedMassCancels.stream()
                .filter(candidate -> candidate.symbol == Symbols.ALL || candidate.symbol == book.getSymbol())
                .filter(candidate -> order.firstOrderId <= candidate.maxFirstOrderId && candidate.coversSide(order));
        if (reporter.rules.version() >= 3) {
            return candidates.findFirst().orElse(null);
        }
        return candidates
                .min(Comparator.comparing((MassCancel candidate) -> candidate.symbol == Symbols.ALL)
                        .thenComparingLong(candidate -> -candidate.maxFirstOrderId))
                .orElse(null);
    }

    void removeOrder(ReferenceBook book, long firstOrderId) {
        reporter.setAnswer(0, 0);
        book.cancelOrder(session, firstOrderId, 0, reason);
        canceledCount++;
    }

    /** Cancels up to one step's number of orders, and returns whether the mass cancel is finished. */
    boolean runStep() {
        int countLimit = canceledCount + MarketRules.MASS_CANCEL_STEP_SIZE;
        while (bookIndex < books.size()) {
            ReferenceBook book = books.get(bookIndex);
            long firstOrderId = book.getLowestFirstOrderId(session, visitedOrderId, this::coversSide);
            if (firstOrderId == 0 || firstOrderId > maxFirstOrderId) {
                // Later orders have higher IDs, so this book never needs another visit.
                bookIndex++;
                visitedOrderId = 0;
            } else if (canceledCount == countLimit || book == reporter.auctionBook) {
                return false;
            } else {
                removeOrder(book, firstOrderId);
                visitedOrderId = firstOrderId;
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

    /** Call this after a step that has not finished the mass cancel. */
    boolean isHeldUpByAuction() {
        return books.get(bookIndex).isInAuction();
    }

    private boolean coversSide(ReferenceOrder order) {
        return SideMasks.containsSide(
                sideMask, SideMasks.getSideIndex(order.side == Side.BUY, order.attributes.getShortSale()));
    }

    private static long getIdBound(OrderInputDecoder input, ReferenceSession session) {
        long belowOwnId = Math.max(1, input.request().orderId()) - 1;
        return input.firstLoginNumber() == 0
                ? belowOwnId
                : Math.max(belowOwnId, session.getMarkBeforeLogin(input.firstLoginNumber()));
    }
}
