package com.wakefield.wex.client.feed;

import com.wakefield.wex.protocol.BookView;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;

/**
 * The best price levels and the trade totals of one symbol, as of one symbol sequence. Prices are in units of $0.0001,
 * and level 0 is the best. Instances are mutable and reused, so that an update does not allocate.
 */
public final class Book implements BookView {
    public static final int TOP_DEPTH = 1;
    public static final int MAX_DEPTH = 10;

    private final long symbol;
    private final BookSide bids;
    private final BookSide asks;
    private long sequence;
    private long timestampNs;
    private long volume;
    private long tradeCount;
    private int lastTradePrice;
    private int lastTradeQuantity;
    private TradingStatus status = TradingStatus.CLOSED;
    private boolean stale;

    /** Creates an empty book for {@code symbol}, which is in the wire form of {@link Symbols}. */
    public Book(long symbol) {
        this(symbol, MAX_DEPTH);
    }

    Book(long symbol, int depth) {
        this.symbol = symbol;
        this.bids = new BookSide(depth);
        this.asks = new BookSide(depth);
    }

    public long getSymbol() {
        return symbol;
    }

    @Override
    public BookSide getBids() {
        return bids;
    }

    @Override
    public BookSide getAsks() {
        return asks;
    }

    /** Returns the symbol sequence of the last event, or 0 before the first. */
    public long getSequence() {
        return sequence;
    }

    /** Returns the time of the last event in nanoseconds since 1970, or 0 before the first. */
    public long getTimestampNs() {
        return timestampNs;
    }

    @Override
    public long getVolume() {
        return volume;
    }

    @Override
    public long getTradeCount() {
        return tradeCount;
    }

    @Override
    public int getLastTradePrice() {
        return lastTradePrice;
    }

    @Override
    public int getLastTradeQuantity() {
        return lastTradeQuantity;
    }

    public TradingStatus getStatus() {
        return status;
    }

    /** Returns whether the path from the exchange is broken. A stale book was true at its sequence, but may be old. */
    public boolean isStale() {
        return stale;
    }

    public void setLastEvent(long sequence, long timestampNs) {
        this.sequence = sequence;
        this.timestampNs = timestampNs;
    }

    public void setTrades(long volume, long tradeCount, int lastTradePrice, int lastTradeQuantity) {
        this.volume = volume;
        this.tradeCount = tradeCount;
        this.lastTradePrice = lastTradePrice;
        this.lastTradeQuantity = lastTradeQuantity;
    }

    public void setStatus(TradingStatus status) {
        this.status = status;
    }

    public void setStale(boolean stale) {
        this.stale = stale;
    }

    /** Overwrites this book with {@code source}, a book of the same symbol, and returns this book. */
    public Book copyFrom(Book source) {
        bids.copyFrom(source.bids);
        asks.copyFrom(source.asks);
        setLastEvent(source.sequence, source.timestampNs);
        setTrades(source.volume, source.tradeCount, source.lastTradePrice, source.lastTradeQuantity);
        status = source.status;
        stale = source.stale;
        return this;
    }

    @Override
    public String toString() {
        return Symbols.decode(symbol) + " sequence " + sequence + " " + status + " bids " + bids + " asks " + asks
                + " last " + lastTradeQuantity + "@" + Prices.format(lastTradePrice) + " volume " + volume
                + " trades " + tradeCount;
    }
}
