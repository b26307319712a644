package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;

/** One auction from its sequencing to its last report, as a queue of actions. An action may add the next ones. */
final class ReferenceAuctionRun {
    /** Buys, market orders, the auction's own limit orders, displayed orders and hidden ones, by price and time. */
    private static final Comparator<ReferenceOrder> SCREENING_ORDER = Comparator.comparing(
                    (ReferenceOrder order) -> order.side == Side.SELL)
            .thenComparing(order -> order.price != 0)
            .thenComparing(order -> order.price == 0 ? order.timeInForce != TimeInForce.DAY : order.isDayLimit())
            .thenComparing(ReferenceOrder::isHidden)
            .thenComparingInt(order -> order.price)
            .thenComparingLong(order -> order.isDayLimit() ? order.queuedId : order.exchangeOrderId);

    final ReferenceBook book;
    final Queue<Runnable> deferredAnswers = new ArrayDeque<>();

    private final ReferenceAuction.Terms terms;
    private final Reporter reporter;
    private final Runnable extension;
    private final Runnable completion;
    private final boolean isVersion5;
    private final Queue<Runnable> actions = new ArrayDeque<>();
    private final List<Long> matchIds = new ArrayList<>();
    private boolean isRemovingCoveredOrders;
    private int screeningCount;
    private int price;

    /** One of {@code extension} and {@code completion} runs as soon as the outcome is final. */
    ReferenceAuctionRun(
            ReferenceBook book,
            ReferenceAuction.Terms terms,
            Reporter reporter,
            Runnable extension,
            Runnable completion) {
        this.book = book;
        this.terms = terms;
        this.reporter = reporter;
        this.extension = extension;
        this.completion = completion;
        isVersion5 = reporter.rules.version() >= 5;
        isRemovingCoveredOrders = isVersion5;
        if (!isRemovingCoveredOrders) {
            addPricing();
        }
    }

    static int removeCoveredOrders(ReferenceBook book, int maxCount, Reporter reporter) {
        List<ReferenceOrder> coveredOrders = book.listOrders().stream()
                .filter(order -> MassCancel.findCovering(order, book, reporter) != null)
                .sorted(Comparator.comparingInt((ReferenceOrder order) -> order.session)
                        .thenComparingLong(order -> order.firstOrderId))
                .limit(maxCount)
                .toList();
        for (ReferenceOrder order : coveredOrders) {
            Objects.requireNonNull(MassCancel.findCovering(order, book, reporter))
                    .removeOrder(book, order.firstOrderId);
        }
        return coveredOrders.size();
    }

    boolean isFinished() {
        return !isRemovingCoveredOrders && actions.isEmpty() && deferredAnswers.isEmpty();
    }

    /** Does up to {@code maxCount} actions, and returns their number. */
    int doActions(int maxCount) {
        int count = isRemovingCoveredOrders ? removeCoveredOrders(book, maxCount, reporter) : 0;
        if (isRemovingCoveredOrders && count < maxCount) {
            isRemovingCoveredOrders = false;
            addPricing();
        }
        for (; count < maxCount && !isFinished(); count++) {
            (actions.isEmpty() ? deferredAnswers : actions).remove().run();
        }
        return count;
    }

    /** Call this once the symbol has its new status. */
    void addToBandMean() {
        if (isVersion5) {
            book.volatility.onAuction(matchIds, price);
        }
    }

    private void addPricing() {
        ReferenceAuction auction = new ReferenceAuction(terms.listOrders(book), terms.reference(), terms.collarWidth());
        for (long count = auction.countReadLevels() / AuctionRules.LEVELS_PER_ACTION; count > 0; count--) {
            actions.add(() -> {});
        }
        actions.add(() -> decideOutcome(auction));
    }

    private void decideOutcome(ReferenceAuction auction) {
        price = auction.getResult().price();
        if (!terms.isClosing() && (isVersion5 ? auction.leavesOrdersCrossed(book) : auction.leavesBookCrossed())) {
            extension.run();
        } else if (isVersion5
                && !auction.getTrades().isEmpty()
                && screeningCount <= AuctionRules.MAX_EXACT_SCREENINGS
                && (book.isShortSaleRestricted() || reporter.hasSession(session -> getMaxNotional(session) != 0))) {
            addScreening(auction);
        } else {
            addTrades(auction);
        }
    }

    private void addScreening(ReferenceAuction auction) {
        long width = screeningCount++ < AuctionRules.MAX_EXACT_SCREENINGS ? 0 : terms.collarWidth();
        int center = width == 0 ? price : terms.reference();
        int lowPrice = (int) Math.max(1, center - width);
        int highPrice = (int) Math.min(Prices.MAX_PRICE, center + width);
        Queue<ReferenceOrder> orders = new ArrayDeque<>(terms.listOrders(book).stream()
                .filter(order -> order.side == Side.BUY ? order.price == 0 : order.acceptsPrice(highPrice))
                .sorted(SCREENING_ORDER)
                .toList());
        actions.add(() -> screenOrders(auction, orders, lowPrice, highPrice, false));
    }

    private void screenOrders(
            ReferenceAuction auction, Queue<ReferenceOrder> orders, int lowPrice, int highPrice, boolean hadCanceled) {
        Reason reason = Reason.NONE;
        for (int count = 0;
                count < AuctionRules.ORDERS_PER_ACTION && reason == Reason.NONE && !orders.isEmpty();
                count++) {
            ReferenceOrder order = orders.remove();
            reason = findViolation(order, lowPrice, highPrice);
            if (reason != Reason.NONE) {
                book.cancelOrder(order.session, order.firstOrderId, 0, reason);
            }
        }
        boolean hasCanceled = hadCanceled || reason != Reason.NONE;
        if (!orders.isEmpty()) {
            actions.add(() -> screenOrders(auction, orders, lowPrice, highPrice, hasCanceled));
        } else if (hasCanceled) {
            addPricing();
        } else {
            addTrades(auction);
        }
    }

    private Reason findViolation(ReferenceOrder order, int lowPrice, int highPrice) {
        boolean isDisplayed = order.isDayLimit() && !order.isHidden() && order.queuedQuantity == order.openQuantity;
        if (!isDisplayed && !book.shortSales.allowsOrder(order.attributes, Math.max(lowPrice, order.price))) {
            return Reason.SHORT_SALE_PRICE;
        }
        long maxNotional = getMaxNotional(reporter.getSession(order.session));
        return maxNotional != 0 && (long) highPrice * order.openQuantity > maxNotional
                ? Reason.NOTIONAL_LIMIT
                : Reason.NONE;
    }

    private static long getMaxNotional(ReferenceSession session) {
        SessionRules rules = session.rules;
        return rules == null ? 0 : rules.maxOrderNotional();
    }

    private void addTrades(ReferenceAuction auction) {
        completion.run();
        for (ReferenceAuction.Trade trade : auction.getTrades()) {
            actions.add(() -> matchIds.add(book.executeAuctionTrade(trade, price)));
        }
        for (ReferenceOrder order : auction.listUnfilledWaitingOrders()) {
            actions.add(() -> book.cancelOrder(order.session, order.firstOrderId, 0, Reason.UNFILLED_REMAINDER));
        }
    }
}
