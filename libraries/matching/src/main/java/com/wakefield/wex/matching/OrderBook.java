package com.wakefield.wex.matching;

import com.wakefield.wex.matching.auction.PendingAuction;
import com.wakefield.wex.matching.auction.RunningAuction;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Level;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.matching.book.PriceLevels;
import com.wakefield.wex.matching.volatility.PriceBands;
import com.wakefield.wex.matching.volatility.ShortSaleRestriction;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.trade.TradeBreak;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A live, read-only view of one symbol. Read it on the engine's thread and between inputs: during a listener's call it
 * may be halfway through a sweep or a replace.
 */
public final class OrderBook {
    private static final int BASIS_POINTS_PER_UNIT = 10_000;

    public final PendingAuction pendingAuction = new PendingAuction();
    public final ShortSaleRestriction shortSales = new ShortSaleRestriction();
    public MarketStatus status = MarketStatus.OPEN;
    public HaltReason statusReason = HaltReason.NONE;
    public HaltReason ownHaltReason = HaltReason.NONE;
    public int collarBasisPoints;
    public int shortSaleTriggerPrice;

    /** Null unless the symbol has a limit up-limit down tier. */
    public @Nullable PriceBands bands;

    /** The symbol's own halt, which outlasts a halt or a close of the market. */
    public boolean isHalted;

    public boolean isDelisted;

    /** The reference price at the market's last close, 0 if the symbol was delisted then, or -1 if none is recorded. */
    public int referencePriceAtClose = -1;

    /** The trade count when the reference price was set. That price applies until the next trade. */
    public long referenceTradeCount;

    /** The address of the records of the other {@link OrderQueue}s, or 0 until an order needs one. */
    long undisplayedQueues;

    /** Once set, orders take the slower path that looks for hidden ones. No report depends on it. */
    boolean hasHadHiddenShares;

    private final RunningAuction runningAuction;
    private final int listingIndex;
    private final long symbol;

    private final PriceLevels levels;

    /** The address of the {@link Book} record, which is invalid once {@link #isDetached}. */
    private final long book;

    private boolean isDetached;
    private int referencePrice;
    private int lastTradePrice;
    private int lastTradeQuantity;
    private long volume;

    /** Includes the broken trades, so it is also the number of the latest. */
    private long tradeCount;

    private int brokenTradeCount;

    // If the latest trades are broken: the number of the last of them, and that of the last trade before them.
    private long lastBrokenNumber;
    private long lastUnbrokenNumber;

    OrderBook(PriceLevels levels, RunningAuction runningAuction, long book, int listingIndex, int referencePrice) {
        this.runningAuction = runningAuction;
        this.listingIndex = listingIndex;
        this.symbol = Book.getSymbol(book);
        this.referencePrice = referencePrice;
        this.levels = levels;
        this.book = book;
    }

    /** Returns the index of this book in {@link MatchingEngine#getBooks()}. */
    public int getListingIndex() {
        return listingIndex;
    }

    public long getSymbol() {
        return symbol;
    }

    public int getReferencePrice() {
        return referencePrice;
    }

    /** Returns the center of the collar: the last trade's price, or the reference price if that is more recent. */
    public int getLastOrReferencePrice() {
        return getLastTradeNumber() <= referenceTradeCount ? referencePrice : lastTradePrice;
    }

    /** Returns whether {@link #getLastOrReferencePrice} is the price of an odd lot. */
    public boolean isLastPriceOfOddLot() {
        return getLastTradeNumber() > referenceTradeCount && !isRoundLot(lastTradeQuantity);
    }

    public boolean isRoundLot(long quantity) {
        return quantity >= MarketRules.computeRoundLot(referencePrice);
    }

    /** Returns the highest price that the price collar allows a buy, or the lowest that it allows a sell. */
    public int getCollarPrice(short side) {
        if (collarBasisPoints == 0) {
            return side == Request.BUY ? Prices.MAX_PRICE : 0;
        }
        long center = getLastOrReferencePrice();
        long width = center * collarBasisPoints / BASIS_POINTS_PER_UNIT;
        if (side == Request.BUY) {
            return (int) Math.min(Prices.MAX_PRICE, center + width);
        }
        // Rounds up to the tick, because BookSide.toKey rounds down.
        return roundUpToTick((int) Math.max(0, center - width));
    }

    /** Returns whether there is a displayed bid of at least {@code price}. */
    public boolean isAtOrBelowBestBid(int price) {
        return BookSide.isCrossedBy(Book.getSide(book, Request.BUY), roundUpToTick(price));
    }

    /** Returns whether the symbol stays closed and refuses orders, whatever the status of the market. */
    public boolean isDelisted() {
        return isDelisted;
    }

    public MarketStatus getStatus() {
        return status;
    }

    /** Returns the reason of the halt that the status shows, or that the symbol's next auction ends. */
    public HaltReason getStatusReason() {
        return statusReason;
    }

    /** Returns whether an auction has been sequenced but not wholly reported. No feed may show the book meanwhile. */
    public boolean isAuctionRunning() {
        return runningAuction.listingIndex == listingIndex;
    }

    /** Returns whether the feeds show an imbalance with the book. */
    public boolean hasImbalance() {
        return !isAuctionRunning() && (status.isCollecting() || (status == MarketStatus.OPEN && hasOnCloseOrders()));
    }

    public boolean hasUndisplayedQueues() {
        return undisplayedQueues != 0 && !isDetached;
    }

    public boolean hasOnCloseOrders() {
        return hasUndisplayedQueues()
                && !(Book.isEmpty(getQueueAddress(OrderQueue.CLOSE_LIMIT))
                        && Book.isEmpty(getQueueAddress(OrderQueue.CLOSE_MARKET)));
    }

    /** Returns the hidden orders' side with the wire value {@code side}, or the displayed side if there can be none. */
    public long getHiddenSide(int side) {
        return Book.getSide(hasHadHiddenShares ? getQueueAddress(OrderQueue.HIDDEN) : book, side);
    }

    /** Returns whether that side has a hidden or a reserve order. */
    boolean hasHiddenShares(int side) {
        return hasHadHiddenShares
                && (BookSide.getBestKey(getHiddenSide(side)) != BookSide.NO_KEY
                        || BookSide.getBestKey(Book.getSide(getQueueAddress(OrderQueue.RESERVE), side))
                                != BookSide.NO_KEY);
    }

    /** Returns the queues that have a {@link Book} record. */
    public List<OrderQueue> getQueues() {
        return hasUndisplayedQueues() ? OrderQueue.VALUES : List.of(OrderQueue.DISPLAYED);
    }

    /** Returns the address of the {@link Book} record of one of {@link #getQueues}. */
    public long getQueueAddress(OrderQueue queue) {
        return queue == OrderQueue.DISPLAYED ? book : undisplayedQueues + (queue.getIndex() - 1L) * Book.BYTES;
    }

    /** Returns whether the symbol has a halt of its own, whatever the status of the market. */
    public boolean isHalted() {
        return isHalted;
    }

    public HaltReason getOwnHaltReason() {
        return ownHaltReason;
    }

    /** Returns the width of the price collar, or 0 if there is none. */
    public int getCollarBasisPoints() {
        return collarBasisPoints;
    }

    /** Returns 0 if the symbol has no price bands at any time. */
    public int getLuldTier() {
        return bands == null ? 0 : bands.getTier();
    }

    /** Like the lower band and their reference, this is 0 unless the symbol has a tier and trades continuously. */
    public int getUpperBand() {
        return bands == null ? 0 : bands.getUpperBand();
    }

    public int getLowerBand() {
        return bands == null ? 0 : bands.getLowerBand();
    }

    public int getBandReference() {
        return bands == null ? 0 : bands.getReference();
    }

    /** Returns the ordinal of the latest trade, broken or not. */
    public long getHighestTradeNumber() {
        return tradeCount;
    }

    /** Returns the sequence number of the symbol's latest event, or 0. */
    public long getSymbolSequence() {
        return isDetached ? 0 : Book.getSymbolSequence(book);
    }

    /** Returns the timestamp of the symbol's latest event, or 0. */
    public long getLastEventTimestampNs() {
        return isDetached ? 0 : Book.getLastEventTimestampNs(book);
    }

    /** Returns the price of the latest trade, or 0. */
    public int getLastTradePrice() {
        return lastTradePrice;
    }

    public int getLastTradeQuantity() {
        return lastTradeQuantity;
    }

    /** Returns the number of shares traded today. */
    public long getVolume() {
        return volume;
    }

    /** Like the volume and the last trade, this omits broken trades. */
    public long getTradeCount() {
        return tradeCount - brokenTradeCount;
    }

    /**
     * Visits up to {@code maxLevelCount} levels of {@code side} from the best, without allocating. Returns their
     * number.
     */
    public int forEachLevel(Side side, int maxLevelCount, LevelVisitor visitor) {
        return isDetached ? 0 : levels.forEachLevel(Book.getSide(book, side.value()), maxLevelCount, visitor);
    }

    /** Returns the displayed shares of {@code side} if its best price is {@code price}, and otherwise 0. */
    public long getBestQuantityAt(int side, int price) {
        long bookSide = Book.getSide(book, side);
        return BookSide.getBestKey(bookSide) == BookSide.toKey(bookSide, price)
                ? Level.getQuantity(levels.getBestLevel(bookSide))
                : 0;
    }

    /** Visits the resting orders of {@code side} in priority order. */
    public void forEachOrder(Side side, OrderVisitor visitor) {
        if (!isDetached) {
            levels.forEachOrder(
                    Book.getSide(book, side.value()),
                    order -> visitor.onOrder(
                            Order.getExchangeOrderId(order), Order.getPrice(order), Order.getOpenQuantity(order)));
        }
    }

    public long getAddress() {
        return book;
    }

    void setReferencePrice(int price) {
        referencePrice = price;
        referenceTradeCount = tradeCount;
    }

    void recordTrade(int price, int quantity) {
        lastTradePrice = price;
        lastTradeQuantity = quantity;
        volume += quantity;
        tradeCount++;
        if (bands != null) {
            bands.addTrade(price, quantity);
        }
    }

    public void removeTrade(TradeBreak tradeBreak, int quantity) {
        volume -= quantity;
        brokenTradeCount++;
        if (tradeBreak.tradeNumber() == getLastTradeNumber()) {
            lastBrokenNumber = tradeCount;
            lastUnbrokenNumber = tradeBreak.previous().number();
            lastTradePrice = tradeBreak.previous().price();
            lastTradeQuantity = tradeBreak.previous().quantity();
        }
    }

    private long getLastTradeNumber() {
        return tradeCount == lastBrokenNumber ? lastUnbrokenNumber : tradeCount;
    }

    private static int roundUpToTick(int price) {
        return price < Prices.UNITS_PER_DOLLAR ? price : price + Math.floorMod(-price, Prices.UNITS_PER_CENT);
    }

    /** Makes the book read as empty, so that a view that outlives its engine does not read freed memory. */
    void detach() {
        isDetached = true;
    }

    public void writeCounters(DataOutput output) throws IOException {
        output.writeLong(getSymbolSequence());
        output.writeLong(getLastEventTimestampNs());
        output.writeInt(lastTradePrice);
        output.writeInt(lastTradeQuantity);
        output.writeLong(volume);
        output.writeLong(tradeCount);
    }

    public void readCounters(DataInput input) throws IOException {
        Book.setLastEvent(book, input.readLong(), input.readLong());
        lastTradePrice = input.readInt();
        lastTradeQuantity = input.readInt();
        volume = input.readLong();
        tradeCount = input.readLong();
    }

    public void writeBreakCounters(DataOutput output) throws IOException {
        output.writeInt(brokenTradeCount);
        if (brokenTradeCount > 0) {
            output.writeLong(lastBrokenNumber);
            output.writeLong(lastUnbrokenNumber);
        }
    }

    public void readBreakCounters(DataInput input) throws IOException {
        brokenTradeCount = input.readInt();
        if (brokenTradeCount > 0) {
            lastBrokenNumber = input.readLong();
            lastUnbrokenNumber = input.readLong();
        }
    }

    /** Receives price levels. */
    @FunctionalInterface
    public interface LevelVisitor {
        /** Handles one level. {@code levelIndex} is 0 for the best. */
        void onLevel(int levelIndex, int price, long quantity, int orderCount);
    }

    /** Receives resting orders. */
    @FunctionalInterface
    public interface OrderVisitor {
        void onOrder(long exchangeOrderId, int price, int openQuantity);
    }
}
