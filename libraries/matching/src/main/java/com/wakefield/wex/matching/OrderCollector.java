package com.wakefield.wex.matching;

import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.codec.Reason;

/** Queues the orders that wait for an auction: on-open and on-close orders, and all while their symbol collects. */
final class OrderCollector {
    private final MarketState state;
    private final BookEventPublisher bookEvents;

    OrderCollector(MarketState state, BookEventPublisher bookEvents) {
        this.state = state;
        this.bookEvents = bookEvents;
    }

    /** Such a book is also restricted. */
    boolean isCollecting(int listingIndex) {
        return state.auctions.collectingBooks.get(listingIndex);
    }

    Reason checkEnter(Session session, Request request) {
        boolean isAllowed = request.timeInForce == Request.DAY
                || request.timeInForce == Request.ON_CLOSE
                || (request.timeInForce == Request.ON_OPEN
                        && state.books.get(request.listingIndex).status == MarketStatus.PRE_OPEN);
        if (!isAllowed) {
            return Reason.TRADING_PHASE;
        }
        return state.isAtOpenOrderLimit(session) ? Reason.OPEN_ORDER_LIMIT : Reason.NONE;
    }

    /** Queues an accepted order. */
    void addOrder(Session session, Request request, int handle, long order) {
        state.registerOrder(session, request.bucket, handle, order);
        addToQueue(handle, order, OrderQueue.select(request.timeInForce, request.price == 0), request.price);
        bookEvents.publishAddition(order);
    }

    /** Queues a replaced order that has lost its priority, as a limit order. */
    void requeueOrder(int handle, long order, int price, long previousExchangeOrderId) {
        boolean wasDisplayed = Order.isDisplayed(order);
        addToQueue(handle, order, Order.getQueue(order).getLimitQueue(), price);
        if (wasDisplayed) {
            bookEvents.publishReplacement(order, previousExchangeOrderId);
        } else {
            bookEvents.publishAddition(order);
        }
    }

    private void addToQueue(int handle, long order, OrderQueue queue, int price) {
        state.assignQueue(order, queue);
        state.levels.addOrder(state.getBookSide(order), handle, order, price);
        if (queue.getLimitQueue() == OrderQueue.CLOSE_LIMIT) {
            state.auctions.addOnCloseOrder(Order.getListingIndex(order));
        }
    }
}
