package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.matching.BookListener;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.Imbalance;
import com.wakefield.wex.protocol.codec.Side;

/** Writes the ITCH message of each change of the books. */
class ItchBookListener implements BookListener {
    private final ItchEncoder encoder;
    private final DayAnnouncer announcer;

    ItchBookListener(ItchEncoder encoder, DayAnnouncer announcer) {
        this.encoder = encoder;
        this.announcer = announcer;
    }

    @Override
    public void onOrderAdded(int listingIndex, long exchangeOrderId, Side side, int price, int quantity) {
        encoder.writeAdd(listingIndex, exchangeOrderId, side, price, quantity);
    }

    @Override
    public void onOrderExecuted(int listingIndex, long exchangeOrderId, int price, int quantity, long matchId) {
        encoder.writeExecution(listingIndex, exchangeOrderId, quantity, matchId);
    }

    @Override
    public void onHiddenOrderExecuted(int listingIndex, int price, int quantity, long matchId) {
        encoder.writeTrade(listingIndex, price, quantity, matchId);
    }

    @Override
    public void onOrderExecutedInAuction(
            int listingIndex, long exchangeOrderId, int price, int quantity, long matchId) {
        encoder.writeAuctionExecution(listingIndex, exchangeOrderId, price, quantity, matchId);
    }

    @Override
    public void onAuction(OrderBook book, AuctionType type, int price, long quantity, long lastMatchId) {
        encoder.writeCrossTrade(
                book.getListingIndex(),
                type,
                price,
                quantity,
                announcer.getAnnouncements().getMatchNumber(lastMatchId));
    }

    @Override
    public void onTradeBroken(OrderBook book, long matchId) {
        announcer.announceBreak(book, matchId);
    }

    @Override
    public void onBandsChanged(OrderBook book) {
        announcer.announceBands(book);
    }

    @Override
    public void onShortSaleRestrictionChanged(OrderBook book) {
        encoder.writeShortSaleRestriction(book);
    }

    @Override
    public void onImbalance(OrderBook book, Imbalance imbalance) {
        encoder.writeImbalance(book, imbalance);
    }

    @Override
    public void onOrderReduced(int listingIndex, long exchangeOrderId, int canceledQuantity) {
        encoder.writeCancel(listingIndex, exchangeOrderId, canceledQuantity);
    }

    @Override
    public void onOrderDeleted(int listingIndex, long exchangeOrderId) {
        encoder.writeDelete(listingIndex, exchangeOrderId);
    }

    @Override
    public void onOrderReplaced(
            int listingIndex, long previousExchangeOrderId, long exchangeOrderId, Side side, int price, int quantity) {
        encoder.writeReplace(listingIndex, previousExchangeOrderId, exchangeOrderId, price, quantity);
    }

    @Override
    public void onStatusChanged(OrderBook book) {
        announcer.onStatusChanged(book);
    }

    @Override
    public void onMarketStatusChanged(MarketStatus status) {
        announcer.onMarketStatusChanged(status);
    }
}
