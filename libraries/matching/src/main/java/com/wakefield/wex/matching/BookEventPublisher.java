package com.wakefield.wex.matching;

import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.Imbalance;
import com.wakefield.wex.protocol.codec.Side;
import org.jspecify.annotations.Nullable;

/** Translates changes of orders and statuses into calls of the {@link BookListener}, if there is one. */
public final class BookEventPublisher {
    private @Nullable BookListener listener;

    void setListener(@Nullable BookListener listener) {
        this.listener = listener;
    }

    public boolean hasListener() {
        return listener != null;
    }

    public void publishAddition(long order) {
        if (listener != null && Order.isDisplayed(order)) {
            listener.onOrderAdded(
                    Order.getListingIndex(order),
                    Order.getExchangeOrderId(order),
                    Side.get(Order.getSide(order)),
                    Order.getPrice(order),
                    Order.getOpenQuantity(order));
        }
    }

    void publishExecution(long order, int quantity, long matchId) {
        if (listener != null && !Order.isDisplayed(order)) {
            listener.onHiddenOrderExecuted(Order.getListingIndex(order), Order.getPrice(order), quantity, matchId);
        } else if (listener != null) {
            listener.onOrderExecuted(
                    Order.getListingIndex(order),
                    Order.getExchangeOrderId(order),
                    Order.getPrice(order),
                    quantity,
                    matchId);
        }
    }

    /** Publishes a reduction or a deletion, or nothing if {@code canceledQuantity} is 0. */
    public void publishReduction(long order, int canceledQuantity) {
        if (listener == null || canceledQuantity == 0 || !Order.isDisplayed(order)) {
            return;
        }
        if (Order.getOpenQuantity(order) == 0) {
            publishDeletion(order, Order.getExchangeOrderId(order));
        } else {
            listener.onOrderReduced(Order.getListingIndex(order), Order.getExchangeOrderId(order), canceledQuantity);
        }
    }

    /** Publishes that the order no longer rests under {@code exchangeOrderId}. */
    void publishDeletion(long order, long exchangeOrderId) {
        if (listener != null) {
            listener.onOrderDeleted(Order.getListingIndex(order), exchangeOrderId);
        }
    }

    void publishReplacement(long order, long previousExchangeOrderId) {
        if (listener != null) {
            listener.onOrderReplaced(
                    Order.getListingIndex(order),
                    previousExchangeOrderId,
                    Order.getExchangeOrderId(order),
                    Side.get(Order.getSide(order)),
                    Order.getPrice(order),
                    Order.getOpenQuantity(order));
        }
    }

    void publishAuctionExecution(long order, int price, int quantity, long matchId) {
        if (listener != null && Order.isDisplayed(order) && quantity > 0) {
            listener.onOrderExecutedInAuction(
                    Order.getListingIndex(order), Order.getExchangeOrderId(order), price, quantity, matchId);
        }
    }

    public void publishAuction(OrderBook book, AuctionType type, int price, long quantity, long lastMatchId) {
        if (listener != null) {
            listener.onAuction(book, type, price, quantity, lastMatchId);
        }
    }

    public void publishBreak(OrderBook book, long matchId) {
        if (listener != null) {
            listener.onTradeBroken(book, matchId);
        }
    }

    public void publishBands(OrderBook book) {
        if (listener != null) {
            listener.onBandsChanged(book);
        }
    }

    public void publishShortSaleRestriction(OrderBook book) {
        if (listener != null) {
            listener.onShortSaleRestrictionChanged(book);
        }
    }

    public void publishImbalance(OrderBook book, Imbalance imbalance) {
        if (listener != null && imbalance.getType() != AuctionType.NONE) {
            listener.onImbalance(book, imbalance);
        }
    }

    void publishStatus(OrderBook book) {
        if (listener != null) {
            listener.onStatusChanged(book);
        }
    }

    void publishMarketStatus(MarketStatus status) {
        if (listener != null) {
            listener.onMarketStatusChanged(status);
        }
    }
}
