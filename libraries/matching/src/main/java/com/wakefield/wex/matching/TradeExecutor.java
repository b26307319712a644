package com.wakefield.wex.matching;

import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.RecordPool;
import com.wakefield.wex.protocol.codec.Liquidity;

/** Executes a trade: updates both orders and the symbol's counters, and emits the reports and the book event. */
public final class TradeExecutor {
    private final MarketState state;
    private final RecordPool orders;
    private final ReportWriter reports;
    private final BookEventPublisher bookEvents;

    TradeExecutor(MarketState state, ReportWriter reports, BookEventPublisher bookEvents) {
        this.state = state;
        this.orders = state.orders;
        this.reports = reports;
        this.bookEvents = bookEvents;
    }

    /** Trades {@code incoming} with the first order of {@code level}, the best of {@code oppositeSide}. */
    void executeTrade(Session session, long book, long incoming, long oppositeSide, long level) {
        int restingHandle = OrderList.getFirst(level);
        long resting = orders.getAddress(restingHandle);
        Session restingSession = state.getSession(Order.getSession(resting));
        int price = Order.getPrice(resting);
        int quantity = Math.min(Order.getOpenQuantity(incoming), Order.getOpenQuantity(resting));
        long matchId = state.assignMatchId();

        state.levels.reduceOrder(oppositeSide, BookSide.getBestKey(oppositeSide), level, resting, quantity);
        Order.setFilledQuantity(resting, Order.getFilledQuantity(resting) + quantity);
        Order.setOpenQuantity(incoming, Order.getOpenQuantity(incoming) - quantity);
        Order.setFilledQuantity(incoming, Order.getFilledQuantity(incoming) + quantity);
        state.books.get(Order.getListingIndex(resting)).recordTrade(price, quantity);
        Book.recordEvent(book, reports.getTimestampNs());

        reports.reportFilled(restingSession, book, resting, quantity, price, matchId, Liquidity.ADDED, session);
        reports.reportFilled(session, book, incoming, quantity, price, matchId, Liquidity.REMOVED, restingSession);
        bookEvents.publishExecution(resting, quantity, matchId);
        state.releaseIfClosed(restingSession, state.orderIndex.getBucket(resting), restingHandle, resting);
    }

    /** Trades two resting orders at an auction's {@code price}, and returns the number of shares. */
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
        return quantity;
    }

    private void fillInAuction(long book, int handle, int quantity, int price, Session session, Session contraSession) {
        long order = orders.getAddress(handle);
        long matchId = state.getLastMatchId();
        state.levels.reduceOrder(state.getBookSide(book, order), order, quantity);
        Order.setFilledQuantity(order, Order.getFilledQuantity(order) + quantity);
        reports.reportFilled(session, book, order, quantity, price, matchId, Liquidity.AUCTION, contraSession);
        bookEvents.publishAuctionExecution(order, price, quantity, matchId);
        state.releaseIfClosed(session, state.orderIndex.getBucket(order), handle, order);
    }
}
