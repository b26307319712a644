package com.wakefield.wex.admin.inquiry;

import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.protocol.MarketRules;

/**
 * Selects events of one session: those in a time range that name either of two IDs.
 *
 * @param orderId an order's first ID or that of a replace, or 0
 * @param clOrdId empty for none. Without any ID, all events of the range match
 * @param fromNs inclusive, like {@code toNs}
 * @param cursor 0, or {@link OrderEvents#nextCursor} of the previous page
 */
public record OrderQuery(
        int tradingDay,
        int session,
        long orderId,
        String clOrdId,
        long fromNs,
        long toNs,
        boolean fillsOnly,
        long cursor) {
    /** A primary answers with the session's reports or FIX messages, and an order gateway with its own refusals. */
    public static final Operation<OrderQuery, OrderEvents> SEARCH =
            new Operation<>("search-orders", OrderQuery.class, OrderEvents.class);

    /** A search ends its page after the block in which it reaches this many events. */
    public static final int PAGE_SIZE = 2_048;

    public OrderQuery withOrderId(long newOrderId) {
        return new OrderQuery(tradingDay, session, newOrderId, clOrdId, fromNs, toNs, fillsOnly, 0);
    }

    public OrderQuery withCursor(long newCursor) {
        return new OrderQuery(tradingDay, session, orderId, clOrdId, fromNs, toNs, fillsOnly, newCursor);
    }

    public boolean hasId() {
        return orderId != 0 || !clOrdId.isEmpty();
    }

    public boolean matchesTime(long timeNs) {
        return timeNs >= fromNs && timeNs <= toNs;
    }

    public boolean matchesIds(long eventOrderId, long eventFirstOrderId) {
        return orderId == 0 ? clOrdId.isEmpty() : orderId == eventOrderId || orderId == eventFirstOrderId;
    }

    /** Throws an {@link OperationException} unless a node on {@code nodeTradingDay} can answer this query. */
    public void requireValid(int nodeTradingDay) {
        TradingDays.requireSameDay(nodeTradingDay, tradingDay);
        if (session < 1 || session > MarketRules.MAX_SESSION || cursor < 0) {
            throw new OperationException("session " + session + " or cursor " + cursor + " is out of range");
        }
    }
}
