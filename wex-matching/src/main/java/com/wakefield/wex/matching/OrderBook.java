package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.codec.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * A live, read-only view of one symbol. Read it on the engine's thread and between inputs: during a listener's call it
 * may be halfway through a sweep or a replace.
 */
public final class OrderBook {
    private final int listingIndex;
    private final long symbol;
    private final int referencePrice;

    /** Offers, then bids: indexed by the low bit of a side's wire value, which avoids an unpredictable branch. */
    private final BookSide[] sides;

    private long symbolSequence;
    private long lastEventTimestampNs;
    private int lastTradePrice;
    private int lastTradeQuantity;
    private long volume;
    private long tradeCount;

    OrderBook(BookStorage storage, int listingIndex, long symbol, int referencePrice) {
        this.listingIndex = listingIndex;
        this.symbol = symbol;
        this.referencePrice = referencePrice;
        sides = new BookSide[] {new BookSide(storage, Side.SELL), new BookSide(storage, Side.BUY)};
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

    /** Returns the sequence number of the symbol's latest event, or 0. */
    public long getSymbolSequence() {
        return symbolSequence;
    }

    /** Returns the timestamp of the symbol's latest event, or 0. */
    public long getLastEventTimestampNs() {
        return lastEventTimestampNs;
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

    public long getTradeCount() {
        return tradeCount;
    }

    /**
     * Visits up to {@code maxLevelCount} levels of {@code side} from the best, without allocating. Returns their
     * number.
     */
    public int forEachLevel(Side side, int maxLevelCount, LevelVisitor visitor) {
        return getSide(side.value()).forEachLevel(maxLevelCount, visitor);
    }

    /** Visits the resting orders of {@code side} in priority order. */
    public void forEachOrder(Side side, OrderVisitor visitor) {
        BookSide bookSide = getSide(side.value());
        bookSide.forEachOrder(order -> visitor.onOrder(
                Order.getExchangeOrderId(order), bookSide.getPrice(order), Order.getOpenQuantity(order)));
    }

    BookSide getSide(short side) {
        return sides[side & 1];
    }

    BookSide getOppositeSide(short side) {
        return sides[~side & 1];
    }

    void recordEvent(long timestampNs) {
        lastEventTimestampNs = timestampNs;
        symbolSequence++;
    }

    void recordTrade(int price, int quantity) {
        lastTradePrice = price;
        lastTradeQuantity = quantity;
        volume += quantity;
        tradeCount++;
    }

    void detach() {
        for (BookSide side : sides) {
            side.detach();
        }
    }

    void writeCounters(DataOutput output) throws IOException {
        output.writeLong(symbolSequence);
        output.writeLong(lastEventTimestampNs);
        output.writeInt(lastTradePrice);
        output.writeInt(lastTradeQuantity);
        output.writeLong(volume);
        output.writeLong(tradeCount);
    }

    void readCounters(DataInput input) throws IOException {
        symbolSequence = input.readLong();
        lastEventTimestampNs = input.readLong();
        lastTradePrice = input.readInt();
        lastTradeQuantity = input.readInt();
        volume = input.readLong();
        tradeCount = input.readLong();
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
