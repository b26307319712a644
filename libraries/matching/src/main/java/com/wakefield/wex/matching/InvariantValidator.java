package com.wakefield.wex.matching;

import static com.wakefield.wex.matching.book.RecordPool.NULL;

import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Level;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.protocol.MarketStatus;
import java.util.Collections;

/** Checks that the redundant structures of a {@link MarketState} agree. */
final class InvariantValidator {
    private final MarketState state;

    InvariantValidator(MarketState state) {
        this.state = state;
    }

    /** Every order must be in its level, in its session's list and in the index, and in each of them once. */
    void validateState() {
        long queuedCount = 0;
        for (OrderBook book : state.books) {
            queuedCount += validateBook(book);
        }
        long ownedCount = 0;
        for (Session session : state.getSessions()) {
            ownedCount += validateSession(session);
        }
        long openRecordCount = 0;
        long extendedCount = 0;
        for (int handle = 1; handle <= state.orders.getHighestHandle(); handle++) {
            long order = state.orders.getAddress(handle);
            if (Order.getOpenQuantity(order) != 0) {
                openRecordCount++;
                extendedCount += Order.hasExtension(order) ? 1 : 0;
            }
        }
        long sliceCount = state.reserves.getSliceCount();
        int indexedCount = state.orderIndex.getOrderCount();
        requireEqual("the number of orders in levels", queuedCount, indexedCount + sliceCount);
        requireEqual("the number of orders in sessions' lists", ownedCount, indexedCount);
        requireEqual("the number of order records with open shares", openRecordCount, indexedCount + sliceCount);
        requireEqual("the number of extension records", state.extensions.getCount(), extendedCount);
    }

    private long validateBook(OrderBook book) {
        requireEqual(
                "a book's listing index", state.bookTable.findListingIndex(book.getSymbol()), book.getListingIndex());
        long bids = Book.getSide(book.getAddress(), Request.BUY);
        long offers = Book.getSide(book.getAddress(), Request.SELL);
        long orderCount = 0;
        for (OrderQueue queue : book.getQueues()) {
            orderCount += validateSide(Book.getSide(book.getQueueAddress(queue), Request.BUY));
            orderCount += validateSide(Book.getSide(book.getQueueAddress(queue), Request.SELL));
        }
        // The close can leave a crossed book to its mass cancels.
        boolean mayBeCrossed = book.status != MarketStatus.OPEN
                || (state.rules.hasAuctionOrders() && !state.cancelingSessions.isEmpty());
        int bestBidKey = Math.min(BookSide.getBestKey(bids), BookSide.getBestKey(book.getHiddenSide(Request.BUY)));
        require(
                mayBeCrossed
                        || bestBidKey == BookSide.NO_KEY
                        || !(BookSide.isCrossedBy(offers, BookSide.toPrice(bids, bestBidKey))
                                || BookSide.isCrossedBy(
                                        book.getHiddenSide(Request.SELL), BookSide.toPrice(bids, bestBidKey))),
                "the best bid is below the best offer");
        return orderCount;
    }

    private long validateSide(long side) {
        requireEqual("a side's best key", BookSide.getBestKey(side), state.levels.findNextKey(side, -1));
        long orderCount = 0;
        for (int key = BookSide.getBestKey(side); key != BookSide.NO_KEY; key = state.levels.findNextKey(side, key)) {
            orderCount += validateLevel(side, key);
        }
        return orderCount;
    }

    private int validateLevel(long side, int key) {
        long level = state.levels.getLevel(side, key);
        int orderCount = validateLinks(level, Order.LEVEL_LINKS_OFFSET);
        require(orderCount > 0, "a level has orders");
        long quantity = 0;
        long previousExchangeOrderId = 0;
        for (int handle = OrderList.getFirst(level);
                handle != NULL;
                handle = getNext(handle, Order.LEVEL_LINKS_OFFSET)) {
            long order = state.orders.getAddress(handle);
            requireEqual("the side of a level's order", state.getBookSide(order), side);
            requireEqual("the price of a level's order", Order.getPrice(order), BookSide.toPrice(side, key));
            require(Order.getQueue(order).isValidPrice(Order.getPrice(order)), "an order's price is valid");
            require(Order.getOpenQuantity(order) > 0, "a resting order has open shares");
            require(Order.getExchangeOrderId(order) > previousExchangeOrderId, "a level is in time priority");
            previousExchangeOrderId = Order.getExchangeOrderId(order);
            quantity += Order.getOpenQuantity(order);
            if (Order.getQueue(order) == OrderQueue.RESERVE) {
                int sliceQuantity = Order.getOpenQuantity(state.reserves.getSlice(order));
                require(
                        sliceQuantity > 0 && sliceQuantity <= Order.getOpenQuantity(order),
                        "a slice is within its order");
                quantity -= sliceQuantity;
            }
        }
        requireEqual("a level's order count", Level.getOrderCount(level), orderCount);
        requireEqual("a level's quantity", Level.getQuantity(level), quantity);
        return orderCount;
    }

    private long validateSession(Session session) {
        long orderCount = 0;
        for (int listKey = session.findNextListKey(0);
                listKey != Session.NO_LIST;
                listKey = session.findNextListKey(listKey + 1)) {
            orderCount += validateOrderList(session, listKey);
        }
        requireEqual("a session's open order count", session.openOrderCount, orderCount);
        for (MassCancel massCancel : session.massCancels) {
            require(massCancel.maxFirstOrderId <= session.highestOrderId, "a mass cancel covers no future order");
        }
        int massCancelCount = session.massCancels.size();
        requireEqual(
                "a session's number of entries in cancelingSessions",
                Collections.frequency(state.cancelingSessions, session),
                state.rules.hasImmediateMassCancels() ? Math.min(1, massCancelCount) : massCancelCount);
        return orderCount;
    }

    private int validateOrderList(Session session, int listKey) {
        int orderCount = validateLinks(session.getOrderList(listKey), Order.SESSION_LINKS_OFFSET);
        long previousFirstOrderId = 0;
        for (int handle = session.getOldestOrder(listKey);
                handle != NULL;
                handle = getNext(handle, Order.SESSION_LINKS_OFFSET)) {
            long order = state.orders.getAddress(handle);
            long firstOrderId = Order.getFirstOrderId(order);
            requireEqual("the list key of a list's order", session.getListKey(order), listKey);
            requireEqual("the indexed handle of an order", state.orderIndex.find(session.id, firstOrderId), handle);
            require(firstOrderId > previousFirstOrderId, "a session's list ascends by first order ID");
            require(
                    firstOrderId <= Order.getOrderId(order) && Order.getOrderId(order) <= session.highestOrderId,
                    "an order's latest ID is from its first ID to its session's mark");
            previousFirstOrderId = firstOrderId;
        }
        return orderCount;
    }

    /** Returns the length of the list. A cycle fails the check of the backward links. */
    private int validateLinks(long header, int linksOffset) {
        int orderCount = 0;
        int previousHandle = NULL;
        for (int handle = OrderList.getFirst(header); handle != NULL; handle = getNext(handle, linksOffset)) {
            require(handle > 0 && handle <= state.orders.getHighestHandle(), "a link is an allocated handle");
            requireEqual(
                    "a backward link",
                    OrderList.getPrevious(state.orders.getAddress(handle), linksOffset),
                    previousHandle);
            previousHandle = handle;
            orderCount++;
        }
        requireEqual("the last handle of a list", OrderList.getLast(header), previousHandle);
        return orderCount;
    }

    private int getNext(int handle, int linksOffset) {
        return OrderList.getNext(state.orders.getAddress(handle), linksOffset);
    }

    private static void requireEqual(String name, long actual, long expected) {
        if (actual != expected) {
            throw new IllegalStateException(name + " is " + actual + ", expected " + expected);
        }
    }

    private static void require(boolean condition, String invariant) {
        if (!condition) {
            throw new IllegalStateException("violated invariant: " + invariant);
        }
    }
}
