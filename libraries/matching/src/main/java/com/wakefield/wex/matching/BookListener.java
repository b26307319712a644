package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.Imbalance;
import com.wakefield.wex.protocol.codec.Side;

/**
 * Receives each change of the displayed orders. The order methods correspond to the Nasdaq ITCH messages A, E, X, D and
 * U. A replace that trades is a deletion, then executions, then an addition if a remainder rests.
 *
 * <p>{@code listingIndex} is the index in {@link MatchingEngine#getBooks()}. Passing the book would cost a cache miss.
 */
public interface BookListener {
    /** An order starts to rest, with the {@code quantity} that its trades on arrival left open. */
    void onOrderAdded(int listingIndex, long exchangeOrderId, Side side, int price, int quantity);

    /** A resting order traded {@code quantity} shares. If none are left it is gone, with no further call. */
    void onOrderExecuted(int listingIndex, long exchangeOrderId, int price, int quantity, long matchId);

    /** An order lost {@code canceledQuantity} shares, at least one but not all, and keeps its priority. */
    void onOrderReduced(int listingIndex, long exchangeOrderId, int canceledQuantity);

    /** All open shares of an order were removed. */
    void onOrderDeleted(int listingIndex, long exchangeOrderId);

    /** An order lost its priority without trading, and rests under a new ID with {@code quantity} shares open. */
    void onOrderReplaced(
            int listingIndex, long previousExchangeOrderId, long exchangeOrderId, Side side, int price, int quantity);

    /** A hidden order traded. Each slice of a reserve order is instead a displayed order with its own ID. */
    default void onHiddenOrderExecuted(int listingIndex, int price, int quantity, long matchId) {}

    /** Like {@link #onOrderExecuted}, at an auction's price. Both orders of a trade can have this call. */
    default void onOrderExecutedInAuction(
            int listingIndex, long exchangeOrderId, int price, int quantity, long matchId) {
        onOrderExecuted(listingIndex, exchangeOrderId, price, quantity, matchId);
    }

    /** Follows the last trade of an auction. {@code quantity} includes the orders that are not displayed. */
    default void onAuction(OrderBook book, AuctionType type, int price, long quantity, long lastMatchId) {}

    /** For a trade of an auction, this names the whole auction, and {@link #onAuction} repeats any remaining shares. */
    default void onTradeBroken(OrderBook book, long matchId) {}

    /** The price bands have changed, other than with the status. */
    default void onBandsChanged(OrderBook book) {}

    default void onShortSaleRestrictionChanged(OrderBook book) {}

    /** Comes each second of the journaled time, for each symbol that collects orders or has on-close orders. */
    default void onImbalance(OrderBook book, Imbalance imbalance) {}

    /**
     * {@link OrderBook#getStatus()} or its reason has changed. That is an event of the symbol, with its own sequence
     * number.
     */
    default void onStatusChanged(OrderBook book) {}

    /** The status of the whole market has changed. {@link #onStatusChanged} follows for each affected book. */
    default void onMarketStatusChanged(MarketStatus status) {}
}
