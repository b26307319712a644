package com.wakefield.wex.matching.inquiry;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.Session;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.RecordPool;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.order.OpenOrderRecords;
import java.util.function.IntPredicate;

/** Reads a matcher's open orders for operators and members, a bounded number at a time. It changes nothing. */
public final class OpenOrderReader {
    private final MarketState state;

    /**
     * The next order of a session's list. It means the same on every replica. {@code firstOrderId} is 0 at either end.
     */
    public record Cursor(int listingIndex, long firstOrderId) {}

    public OpenOrderReader(MarketState state) {
        this.state = state;
    }

    /**
     * Appends the selected orders among {@code maxCount} records from {@code startIndex}, which is 0 at first. An order
     * keeps its index while it rests, so inputs may be applied between the calls of one scan.
     *
     * @param symbol may be {@link Symbols#ALL}
     * @return the next {@code startIndex}, or -1 after the last record
     */
    public int scanOrders(
            int startIndex, int maxCount, IntPredicate sessionFilter, long symbol, OpenOrderRecords destination) {
        return state.scanRecords(startIndex, maxCount, order -> {
            if (!Order.isSlice(order)
                    && sessionFilter.test(Order.getSession(order))
                    && (symbol == Symbols.ALL || symbol == getSymbol(order))) {
                appendOrder(order, destination);
            }
        });
    }

    /**
     * Appends up to {@code maxCount} orders of one session, by symbol. If the order at {@code start} has closed, its
     * symbol starts again, which is cheaper than a search.
     */
    public Cursor listOrders(int sessionId, Cursor start, int maxCount, OpenOrderRecords destination) {
        Session session = state.findSession(sessionId);
        int startHandle = state.orderIndex.find(sessionId, start.firstOrderId);
        for (int index = Math.max(0, start.listingIndex); session != null && index < state.books.size(); index++) {
            long startOrder = state.orders.getAddress(startHandle);
            int startKey = startHandle != RecordPool.NULL && Order.getListingIndex(startOrder) == index
                    ? session.getListKey(startOrder)
                    : -1;
            for (int sideIndex = 0; sideIndex < session.getSideCount(); sideIndex++) {
                int listKey = session.getListKey(index, sideIndex);
                int handle = listKey == startKey ? startHandle : session.getOldestOrder(listKey);
                while (handle != RecordPool.NULL && listKey >= startKey) {
                    long order = state.orders.getAddress(handle);
                    if (destination.getCount() == maxCount) {
                        return new Cursor(index, Order.getFirstOrderId(order));
                    }
                    appendOrder(order, destination);
                    handle = OrderList.getNext(order, Order.SESSION_LINKS_OFFSET);
                }
            }
        }
        return new Cursor(0, 0);
    }

    /** Appends the order if it is open. */
    public void findOrder(int session, long firstOrderId, OpenOrderRecords destination) {
        int handle = state.orderIndex.find(session, firstOrderId);
        if (handle != RecordPool.NULL) {
            appendOrder(state.orders.getAddress(handle), destination);
        }
    }

    private long getSymbol(long order) {
        return state.books.get(Order.getListingIndex(order)).getSymbol();
    }

    private void appendOrder(long order, OpenOrderRecords destination) {
        destination
                .appendOrder()
                .firstOrderId(Order.getFirstOrderId(order))
                .orderId(Order.getOrderId(order))
                .exchangeOrderId(Order.getExchangeOrderId(order))
                .symbol(getSymbol(order))
                .price(Order.getPrice(order))
                .leavesQuantity(Order.getOpenQuantity(order))
                .session(Order.getSession(order))
                .side(Side.get(Order.getSide(order)));
    }
}
