package com.wakefield.wex.matching.auction;

import static com.wakefield.wex.matching.book.RecordPool.NULL;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.Matcher;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.Request;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.List;

/**
 * Cancels the orders that Rule 201 or their member's notional limit forbids to trade in the running auction. It reads
 * the market buys and the sells, because a limit buy is never worth more than at its entry.
 */
final class AuctionScreener {
    private static final List<QueueSide> OPENING_SIDES = listSides(OrderQueue.OPEN_MARKET);
    private static final List<QueueSide> CLOSING_SIDES = listSides(OrderQueue.CLOSE_MARKET);

    private final MarketState state;
    private final RunningAuction running;
    private final Matcher matcher;

    // The range of prices at which the remaining orders must be allowed to trade.
    private int lowPrice;
    private int highPrice;

    // The cursor. After the last order, the handle is NULL.
    private int sideIndex;
    private long side;
    private int key;
    private int handle;

    private record QueueSide(OrderQueue queue, short side) {}

    AuctionScreener(MarketState state, Matcher matcher) {
        this.state = state;
        this.running = state.auctions.running;
        this.matcher = matcher;
    }

    /** Returns whether the running auction, which has just been priced, may have an order to cancel. */
    boolean isNeeded(OrderBook book) {
        return running.hasRulesVersion5
                && running.quantity > 0
                && running.screeningCount <= AuctionRules.MAX_EXACT_SCREENINGS
                && (book.shortSales.isInEffect() || !state.notionalLimitSessions.isEmpty());
    }

    /** Moves the cursor behind the orders that have passed. There are some only after a snapshot was read. */
    void startScreening(OrderBook book) {
        boolean isExact = running.screeningCount < AuctionRules.MAX_EXACT_SCREENINGS;
        lowPrice = isExact ? running.price : AuctionPricer.getLowerBound(running.reference, running.collarWidth);
        highPrice = isExact ? running.price : AuctionPricer.getUpperBound(running.reference, running.collarWidth);
        sideIndex = -1;
        moveToLevel(book, BookSide.NO_KEY);
        for (int count = 0; count < running.passedOrderCount; count++) {
            moveToNextOrder(book);
        }
    }

    /** Does one action, which ends at the first order that it cancels. Returns whether all orders have been read. */
    boolean screenOrders(OrderBook book) {
        for (int count = 0; count < AuctionRules.ORDERS_PER_ACTION && handle != NULL; count++) {
            int screenedHandle = Order.getOrderHandle(state.orders.getAddress(handle), handle);
            Reason reason = checkOrder(book, state.orders.getAddress(screenedHandle));
            moveToNextOrder(book);
            if (reason != Reason.NONE) {
                matcher.cancelRestingOrder(book.getAddress(), screenedHandle, reason);
                running.needsRepricing = true;
                break;
            }
            running.passedOrderCount++;
        }
        return handle == NULL;
    }

    /** Rule 201 has an exception for an order that was displayed above the best bid. */
    private Reason checkOrder(OrderBook book, long order) {
        if (book.shortSales.isInEffect()
                && OrderExtensions.isShortSale(order)
                && !isFullyDisplayed(order)
                && book.isAtOrBelowBestBid(Math.max(lowPrice, Order.getPrice(order)))) {
            return Reason.SHORT_SALE_PRICE;
        }
        SessionRules rules = state.getSession(Order.getSession(order)).rules;
        long maxNotional = rules == null ? 0 : rules.maxOrderNotional();
        return maxNotional != 0 && (long) Order.getOpenQuantity(order) * highPrice > maxNotional
                ? Reason.NOTIONAL_LIMIT
                : Reason.NONE;
    }

    private boolean isFullyDisplayed(long order) {
        return Order.getQueue(order) == OrderQueue.RESERVE
                ? Order.getOpenQuantity(state.reserves.getSlice(order)) == Order.getOpenQuantity(order)
                : Order.isDisplayed(order);
    }

    private void moveToNextOrder(OrderBook book) {
        handle = OrderList.getNext(state.orders.getAddress(handle), Order.LEVEL_LINKS_OFFSET);
        if (handle == NULL) {
            moveToLevel(book, state.levels.findNextKey(side, key));
        }
    }

    /** Moves on to the next side unless there is a level at {@code newKey} that accepts {@link #highPrice}. */
    private void moveToLevel(OrderBook book, int newKey) {
        List<QueueSide> sides = running.type == AuctionType.CLOSING ? CLOSING_SIDES : OPENING_SIDES;
        key = newKey;
        while (key == BookSide.NO_KEY || BookSide.toPrice(side, key) > highPrice) {
            if (++sideIndex == sides.size()) {
                handle = NULL;
                return;
            }
            QueueSide next = sides.get(sideIndex);
            if (next.queue == OrderQueue.DISPLAYED || book.hasUndisplayedQueues()) {
                side = Book.getSide(book.getQueueAddress(next.queue), next.side);
                key = BookSide.getBestKey(side);
            }
        }
        handle = OrderList.getFirst(state.levels.getLevel(side, key));
    }

    /** A reserve order is reached through its slice. */
    private static List<QueueSide> listSides(OrderQueue marketQueue) {
        return List.of(
                new QueueSide(OrderQueue.DAY_MARKET, Request.BUY),
                new QueueSide(marketQueue, Request.BUY),
                new QueueSide(OrderQueue.DAY_MARKET, Request.SELL),
                new QueueSide(marketQueue, Request.SELL),
                new QueueSide(marketQueue.getLimitQueue(), Request.SELL),
                new QueueSide(OrderQueue.DISPLAYED, Request.SELL),
                new QueueSide(OrderQueue.HIDDEN, Request.SELL));
    }
}
