package com.wakefield.wex.matching;

import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.matching.book.RecordPool;
import com.wakefield.wex.matching.volatility.ShortSaleControl;
import com.wakefield.wex.protocol.codec.Liquidity;

/** Executes a trade: updates both orders and the symbol's counters, and emits the reports and the book event. */
public final class TradeExecutor {
    private final MarketState state;
    private final RecordPool orders;
    private final ReportWriter reports;
    private final BookEventPublisher bookEvents;
    private final ShortSaleControl shortSales;

    TradeExecutor(MarketState state, ReportWriter reports, BookEventPublisher bookEvents) {
        this.state = state;
        this.orders = state.orders;
        this.reports = reports;
        this.bookEvents = bookEvents;
        shortSales = new ShortSaleControl(state, reports, bookEvents);
    }

    /** Trades {@code incoming} with the first order or slice of {@code level}, the best of {@code restingSide}. */
    void executeTrade(Session session, long book, long incoming, long restingSide, long level) {
        int restingHandle = OrderList.getFirst(level);
        long record = orders.getAddress(restingHandle);
        long resting = record;
        Session restingSession = state.getSession(Order.getSession(record));
        int price = Order.getPrice(record);
        int quantity = Math.min(Order.getOpenQuantity(incoming), Order.getOpenQuantity(record));
        long matchId = state.assignMatchId();

        if (Order.isSlice(record)) {
            restingHandle = Order.getOrderHandle(record, restingHandle);
            resting = orders.getAddress(restingHandle);
            state.reserves.reduceOrder(resting, quantity, quantity);
        } else {
            state.levels.reduceOrder(restingSide, BookSide.getBestKey(restingSide), level, resting, quantity);
        }
        Order.setFilledQuantity(resting, Order.getFilledQuantity(resting) + quantity);
        Order.setOpenQuantity(incoming, Order.getOpenQuantity(incoming) - quantity);
        Order.setFilledQuantity(incoming, Order.getFilledQuantity(incoming) + quantity);
        OrderBook orderBook = state.books.get(Order.getListingIndex(resting));
        orderBook.recordTrade(price, quantity);
        Book.recordEvent(book, reports.getTimestampNs());

        reports.reportFilled(restingSession, book, resting, quantity, price, matchId, Liquidity.ADDED, session);
        reports.reportFilled(session, book, incoming, quantity, price, matchId, Liquidity.REMOVED, restingSession);
        bookEvents.publishExecution(record, quantity, matchId);
        shortSales.onTrade(orderBook, price);
        if (record != resting) {
            renewSlice(resting);
        }
        state.releaseIfClosed(restingSession, state.orderIndex.getBucket(resting), restingHandle, resting);
    }

    /** Trades two resting orders or slices at an auction's {@code price}, and returns the number of shares. */
    public int executeAuctionTrade(OrderBook book, int buyHandle, int sellHandle, int price) {
        long buy = orders.getAddress(buyHandle);
        long sell = orders.getAddress(sellHandle);
        Session buyer = state.getSession(Order.getSession(buy));
        Session seller = state.getSession(Order.getSession(sell));
        int quantity = Math.min(Order.getOpenQuantity(buy), Order.getOpenQuantity(sell));
        state.assignMatchId();
        book.recordTrade(price, quantity);
        Book.recordEvent(book.getAddress(), reports.getTimestampNs());
        fillInAuction(book.getAddress(), buyHandle, quantity, price, buyer, seller);
        fillInAuction(book.getAddress(), sellHandle, quantity, price, seller, buyer);
        shortSales.onTrade(book, price);
        return quantity;
    }

    private void fillInAuction(
            long book, int recordHandle, int quantity, int price, Session session, Session contraSession) {
        int handle = Order.getOrderHandle(orders.getAddress(recordHandle), recordHandle);
        long order = orders.getAddress(handle);
        long matchId = state.getLastMatchId();
        if (Order.getQueue(order) == OrderQueue.RESERVE) {
            int sliceQuantity =
                    handle != recordHandle ? quantity : state.reserves.computeSliceReduction(order, quantity);
            state.reserves.reduceOrder(order, quantity, sliceQuantity);
            bookEvents.publishAuctionExecution(state.reserves.getSlice(order), price, sliceQuantity, matchId);
            renewSlice(order);
        } else {
            state.levels.reduceOrder(state.getBookSide(book, order), order, quantity);
            bookEvents.publishAuctionExecution(order, price, quantity, matchId);
        }
        Order.setFilledQuantity(order, Order.getFilledQuantity(order) + quantity);
        reports.reportFilled(session, book, order, quantity, price, matchId, Liquidity.AUCTION, contraSession);
        state.releaseIfClosed(session, state.orderIndex.getBucket(order), handle, order);
    }

    private void renewSlice(long order) {
        if (state.reserves.renewSlice(order)) {
            bookEvents.publishAddition(state.reserves.getSlice(order));
        }
    }
}
