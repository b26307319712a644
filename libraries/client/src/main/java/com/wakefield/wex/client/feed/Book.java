package com.wakefield.wex.client.feed;

import com.wakefield.wex.protocol.BookView;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.auction.Imbalance;
import org.jspecify.annotations.Nullable;

/**
 * The best price levels and the trade totals of one symbol, as of one symbol sequence. Prices are in units of $0.0001,
 * and level 0 is the best. Instances are mutable and reused, so that an update does not allocate.
 */
public final class Book implements BookView {
    public static final int TOP_DEPTH = 1;
    public static final int MAX_DEPTH = 10;

    // The fields of a status word, from its lowest bit.
    private static final int REASON_SHIFT = 3;
    private static final int AUCTION_SHIFT = 8;
    private static final int AUCTION_MASK = 0b11;
    private static final int BANDS_BIT = 1 << 10;
    private static final int SHORT_SALE_BIT = 1 << 11;

    private final long symbol;
    private final BookSide bids;
    private final BookSide asks;
    private final Imbalance imbalance = new Imbalance();
    private long sequence;
    private long timestampNs;
    private long volume;
    private long tradeCount;
    private int lastTradePrice;
    private int lastTradeQuantity;
    private int lowerBand;
    private int upperBand;
    private boolean isShortSaleRestricted;
    private TradingStatus status = TradingStatus.CLOSED;
    private HaltReason haltReason = HaltReason.NONE;
    private boolean stale;

    /** Null unless a {@link FeedClient} keeps this book current. */
    private @Nullable Freshness freshness;

    /** The time that holds for this book without the confirmations of the present connection. */
    private long ownConfirmedNs;

    private boolean isFromPresentConnection;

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

    /** Returns the reason of the symbol's halt, or of the halt that its next auction ends. */
    public HaltReason getHaltReason() {
        return haltReason;
    }

    /** Returns the indicative price of the symbol's next auction, as a live view. */
    public Imbalance getImbalance() {
        return imbalance;
    }

    /** Returns the lowest price that limit up-limit down now allows, or 0 if there are no bands. */
    public int getLowerBand() {
        return lowerBand;
    }

    public int getUpperBand() {
        return upperBand;
    }

    public void setBands(int lowerBand, int upperBand) {
        this.lowerBand = lowerBand;
        this.upperBand = upperBand;
    }

    /** Returns whether a short sale must be priced above the best bid. */
    public boolean isShortSaleRestricted() {
        return isShortSaleRestricted;
    }

    public void setShortSaleRestricted(boolean isRestricted) {
        isShortSaleRestricted = isRestricted;
    }

    static boolean hasBands(long statusWord) {
        return (statusWord & BANDS_BIT) != 0;
    }

    /** Returns the status, the halt's reason, the auction's type and the restrictions, as on the wire. */
    public int getStatusWord() {
        return status.getCode()
                | (haltReason.getCode() << REASON_SHIFT)
                | (imbalance.getType().getCode() << AUCTION_SHIFT)
                | (upperBand == 0 ? 0 : BANDS_BIT)
                | (isShortSaleRestricted ? SHORT_SALE_BIT : 0);
    }

    /** Reverses {@link #getStatusWord}, and clears the imbalance's other values and the bands. */
    public void setStatusWord(long word) {
        status = TradingStatus.fromCode(word & ((1 << REASON_SHIFT) - 1));
        haltReason = HaltReason.fromCode((word & ((1 << AUCTION_SHIFT) - 1)) >>> REASON_SHIFT);
        imbalance.set(AuctionType.fromCode((word >>> AUCTION_SHIFT) & AUCTION_MASK), 0, 0, 0);
        setBands(0, 0);
        isShortSaleRestricted = (word & SHORT_SALE_BIT) != 0;
    }

    public void setHaltReason(HaltReason haltReason) {
        this.haltReason = haltReason;
    }

    /**
     * Returns whether the book is {@linkplain #isMarkedStale marked}, or its {@linkplain #getAgeNs age} is now above
     * 1.5 s, or above a second plus the interval if that is more. A stale book was true at its sequence, but may be
     * old.
     */
    public boolean isStale() {
        return stale || (freshness != null && freshness.readClockNs() > getExpiryNs());
    }

    /** Returns whether the path from the exchange is known to be broken or slow. */
    public boolean isMarkedStale() {
        return stale;
    }

    /**
     * Returns a bound on how long ago the oldest event that the book lacks was saved, as of this call. It includes the
     * time in which the client has not read. It is {@code Long.MAX_VALUE} for a marked book, and otherwise 0 for a
     * copy.
     */
    public long getAgeNs() {
        return getAgeNs(freshness == null ? 0 : freshness.readClockNs());
    }

    /** Like {@link #getAgeNs()}, as of the monotonic time {@code nowNs}, for a caller that has just read the clock. */
    public long getAgeNs(long nowNs) {
        if (stale) {
            return Long.MAX_VALUE;
        }
        return freshness == null ? 0 : nowNs - getConfirmedNs(freshness);
    }

    /** Returns the monotonic time after which the book is stale for its age, unless it is confirmed again. */
    public long getExpiryNs() {
        return freshness == null ? Long.MAX_VALUE : getConfirmedNs(freshness) + freshness.getMaxAgeNs();
    }

    /** Notes that the book has just been read from the connection of {@code source}. */
    void onUpdate(Freshness source) {
        freshness = source;
        ownConfirmedNs = source.getUpdateTimeNs();
        isFromPresentConnection = true;
    }

    /** A new server's confirmations say nothing about a book until it has sent it. */
    void detachFromConnection() {
        if (freshness != null) {
            ownConfirmedNs = getConfirmedNs(freshness);
            isFromPresentConnection = false;
        }
    }

    boolean isFromPresentConnection() {
        return isFromPresentConnection;
    }

    private long getConfirmedNs(Freshness source) {
        return isFromPresentConnection ? Math.max(ownConfirmedNs, source.getConfirmedNs()) : ownConfirmedNs;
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

    /** Overwrites this book with {@code source}, a book of the same symbol, and returns it. A copy does not age. */
    public Book copyFrom(Book source) {
        bids.copyFrom(source.bids);
        asks.copyFrom(source.asks);
        setLastEvent(source.sequence, source.timestampNs);
        setTrades(source.volume, source.tradeCount, source.lastTradePrice, source.lastTradeQuantity);
        status = source.status;
        haltReason = source.haltReason;
        imbalance.copyFrom(source.imbalance);
        setBands(source.lowerBand, source.upperBand);
        isShortSaleRestricted = source.isShortSaleRestricted;
        stale = source.isStale();
        return this;
    }

    @Override
    public String toString() {
        return Symbols.decode(symbol) + " sequence " + sequence + " " + status + " bids " + bids + " asks " + asks
                + " last " + lastTradeQuantity + "@" + Prices.format(lastTradePrice) + " volume " + volume
                + " trades " + tradeCount + (haltReason == HaltReason.NONE ? "" : " " + haltReason)
                + (upperBand == 0 ? "" : " bands " + Prices.format(lowerBand) + "-" + Prices.format(upperBand))
                + (isShortSaleRestricted ? " short sales restricted" : "")
                + (imbalance.getType() == AuctionType.NONE ? "" : " " + imbalance);
    }
}
