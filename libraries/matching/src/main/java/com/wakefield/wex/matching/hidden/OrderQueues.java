package com.wakefield.wex.matching.hidden;

import com.wakefield.wex.matching.BookEventPublisher;
import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.protocol.attribute.Attributes;

/** Adds and reduces resting orders of any {@link OrderQueue}, and publishes the change of their displayed shares. */
public final class OrderQueues {
    private final MarketState state;
    private final ReserveOrders reserves;
    private final BookEventPublisher bookEvents;

    public OrderQueues(MarketState state, BookEventPublisher bookEvents) {
        this.state = state;
        this.reserves = state.reserves;
        this.bookEvents = bookEvents;
    }

    /** Queues a day limit order that is in no level. {@code book} is its symbol's record. */
    public void addDayOrder(long book, int handle, long order, int price) {
        if (Order.hasExtension(order)) {
            addOrder(handle, order, OrderQueue.DISPLAYED, price);
        } else {
            state.levels.addOrder(Book.getSide(book, Order.getSide(order)), handle, order, price);
            bookEvents.publishAddition(order);
        }
    }

    /** Queues an order that is in no level. Its display quantity chooses among the queues of day limit orders. */
    public void addOrder(int handle, long order, OrderQueue requestedQueue, int price) {
        int displayQuantity = OrderExtensions.getDisplayQuantity(order);
        OrderQueue queue = requestedQueue;
        if (queue.isDayLimit() && displayQuantity != Attributes.ABSENT) {
            queue = displayQuantity == 0 ? OrderQueue.HIDDEN : OrderQueue.RESERVE;
        }
        state.assignQueue(order, queue);
        state.levels.addOrder(state.getBookSide(order), handle, order, price);
        if (queue == OrderQueue.RESERVE) {
            reserves.addFirstSlice(handle, order);
            bookEvents.publishAddition(reserves.getSlice(order));
        } else {
            bookEvents.publishAddition(order);
        }
        if (queue.getLimitQueue() == OrderQueue.CLOSE_LIMIT) {
            state.auctions.addOnCloseOrder(Order.getListingIndex(order));
        }
    }

    /** Removes {@code quantity} shares without a trade. A reserve order loses its displayed shares last. */
    public void reduceOrder(long book, long order, int quantity) {
        if (Order.isDisplayed(order)) {
            state.levels.reduceOrder(Book.getSide(book, Order.getSide(order)), order, quantity);
            bookEvents.publishReduction(order, quantity);
        } else {
            reduceUndisplayedOrder(order, quantity);
        }
    }

    private void reduceUndisplayedOrder(long order, int quantity) {
        if (Order.getQueue(order) == OrderQueue.RESERVE) {
            int sliceQuantity = reserves.computeSliceReduction(order, quantity);
            reserves.reduceOrder(order, quantity, sliceQuantity);
            bookEvents.publishReduction(reserves.getSlice(order), sliceQuantity);
            reserves.renewSlice(order);
        } else {
            state.levels.reduceOrder(state.getBookSide(order), order, quantity);
        }
    }
}
