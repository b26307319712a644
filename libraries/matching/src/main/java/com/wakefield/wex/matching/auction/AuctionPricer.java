package com.wakefield.wex.matching.auction;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.Request;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.Imbalance;
import com.wakefield.wex.protocol.codec.Side;

/**
 * Finds an auction's price from the totals of the levels that trade, without changing anything.
 *
 * <p>Pairing the best levels while they cross inside the collar gives the most shares. Every price between the last two
 * paired levels trades that many. The surplus falls as the price rises, so only five of those can win: the reference,
 * the last paired levels, and each side's first unpaired level inside the collar.
 */
public final class AuctionPricer {
    private static final int BASIS_POINTS_PER_UNIT = 10_000;
    private static final long NO_PRICE = 0;

    /** An imbalance that needs more levels is found by bisection, which takes a bounded time. */
    private static final int MAX_IMBALANCE_LEVEL_COUNT = 256;

    private final MarketState state;
    private final AuctionSide buys;
    private final AuctionSide sells;
    private final Imbalance result = new Imbalance();
    private AuctionType type = AuctionType.NONE;
    private int reference;
    private int lowerBound;
    private int upperBound;
    private long pairedQuantity;
    private boolean isPairing;

    // The prices of the last paired levels. Those of market orders are outside every collar.
    private long lastBid;
    private long lastOffer;

    /** The surplus of the unpaired orders that accept a price beyond the collar; without a trade, the reference. */
    private long outerSurplus;

    private long highestWithBuySurplus;
    private long lowestWithSellSurplus;
    private long nearestWithoutSurplus;

    public AuctionPricer(MarketState state) {
        this.state = state;
        buys = new AuctionSide(state, Side.BUY);
        sells = new AuctionSide(state, Side.SELL);
    }

    /** Returns what the feeds show of the next auction of {@code book}. The result is valid until the next call. */
    public Imbalance computeImbalance(OrderBook book) {
        if (!book.hasImbalance()) {
            result.clear();
            return result;
        }
        boolean awaitsClose = book.getStatus() == MarketStatus.OPEN;
        startPricing(
                book,
                awaitsClose ? AuctionType.CLOSING : book.pendingAuction.type,
                getReference(book),
                getCollarWidth(book),
                awaitsClose && state.rules.concealsHiddenShares());
        if (!readLevels(MAX_IMBALANCE_LEVEL_COUNT)) {
            bisectLevels();
        }
        return computeResult();
    }

    static int getLowerBound(int reference, long collarWidth) {
        return (int) Math.max(1, reference - collarWidth);
    }

    static int getUpperBound(int reference, long collarWidth) {
        return (int) Math.min(Prices.MAX_PRICE, reference + collarWidth);
    }

    static int getReference(OrderBook book) {
        return Prices.roundDown(book.getLastOrReferencePrice());
    }

    long getCollarWidth(OrderBook book) {
        long width = (long) getReference(book) * state.auctions.rules.collarBasisPoints() / BASIS_POINTS_PER_UNIT;
        return Math.max(width, AuctionRules.MIN_COLLAR_WIDTH) << book.pendingAuction.extensionCount;
    }

    /** The orders of {@code book} must not change until {@link #computeResult}. */
    void startPricing(OrderBook book, AuctionType newType, int newReference, long collarWidth, boolean isPublicClose) {
        type = newType;
        reference = newReference;
        lowerBound = getLowerBound(reference, collarWidth);
        upperBound = getUpperBound(reference, collarWidth);
        pairedQuantity = 0;
        outerSurplus = 0;
        isPairing = true;
        if (isPublicClose) {
            buys.selectPublicClosingQueues(book);
            sells.selectPublicClosingQueues(book);
        } else {
            buys.selectQueues(book, type);
            sells.selectQueues(book, type);
        }
        buys.moveToFirstLevel();
        sells.moveToFirstLevel();
    }

    /** Reads on until it has passed {@code maxLevelCount} levels in all. Returns true if the pricing needs fewer. */
    boolean readLevels(long maxLevelCount) {
        while (buys.passedCount + sells.passedCount < maxLevelCount) {
            if (isPairing) {
                pairBestLevels();
            } else if (buys.rank <= getOuterBuyRank()) {
                outerSurplus += buys.takeLevel();
            } else if (sells.rank <= getOuterSellRank()) {
                outerSurplus -= sells.takeLevel();
            } else {
                return true;
            }
        }
        return false;
    }

    /** Call this once {@link #readLevels} has returned true. */
    Imbalance computeResult() {
        long price = pairedQuantity == 0 ? NO_PRICE : choosePrice();
        result.set(type, (int) price, pairedQuantity, price == NO_PRICE ? outerSurplus : computeSurplus(price));
        return result;
    }

    /**
     * Returns whether the day limit orders that stay unpaired cross or lock. Call this after {@link #computeResult}.
     */
    boolean leavesBookCrossed() {
        buys.moveToMark();
        sells.moveToMark();
        // The second test reads orders, and the first rarely passes.
        return isCrossed(buys.getDayLimitRank(), sells.getDayLimitRank())
                && isCrossed(buys.findRemainingDayLimitRank(), sells.findRemainingDayLimitRank());
    }

    /** Like {@link #leavesBookCrossed}, for all orders. Market orders count at the bounds of the price collar. */
    boolean leavesOrdersCrossed(OrderBook book) {
        buys.moveToMark();
        sells.moveToMark();
        return isCrossed(
                buys.getBoundedRank(-book.getCollarPrice(Request.BUY)),
                sells.getBoundedRank(book.getCollarPrice(Request.SELL)));
    }

    private void pairBestLevels() {
        isPairing = isCrossed(buys.rank, sells.rank) && -buys.rank >= lowerBound && sells.rank <= upperBound;
        if (isPairing) {
            lastBid = -buys.rank;
            lastOffer = sells.rank;
            long quantity = Math.min(buys.quantity, sells.quantity);
            pairedQuantity += quantity;
            buys.takeShares(quantity);
            sells.takeShares(quantity);
        } else {
            buys.markCursor();
            sells.markCursor();
        }
    }

    /** Reaches the state in which {@link #readLevels} would end, from the sides' cumulative quantities. */
    private void bisectLevels() {
        buys.loadSums();
        sells.loadSums();
        int price = AuctionSide.findLastMatch(
                lowerBound, upperBound, candidate -> buys.sumQuantity(-candidate) >= sells.sumQuantity(candidate));
        pairedQuantity = Math.max(computePairedQuantity(price), computePairedQuantity(price + 1));
        if (pairedQuantity > 0) {
            buys.moveBehindShares(pairedQuantity - 1);
            sells.moveBehindShares(pairedQuantity - 1);
            lastBid = -buys.rank;
            lastOffer = sells.rank;
        }
        long buyQuantity = Math.max(pairedQuantity, buys.sumQuantity(getOuterBuyRank()));
        long sellQuantity = Math.max(pairedQuantity, sells.sumQuantity(getOuterSellRank()));
        buys.moveBehindShares(buyQuantity);
        sells.moveBehindShares(sellQuantity);
        outerSurplus = buyQuantity - sellQuantity;
    }

    private long computePairedQuantity(int price) {
        return price < lowerBound || price > upperBound
                ? 0
                : Math.min(buys.sumQuantity(-price), sells.sumQuantity(price));
    }

    /** Returns the highest rank of the buys that count for {@link #outerSurplus}. */
    private int getOuterBuyRank() {
        return pairedQuantity == 0 ? -reference : -upperBound - 1;
    }

    private int getOuterSellRank() {
        return pairedQuantity == 0 ? reference : lowerBound - 1;
    }

    private long choosePrice() {
        highestWithBuySurplus = NO_PRICE;
        lowestWithSellSurplus = NO_PRICE;
        nearestWithoutSurplus = NO_PRICE;
        considerPrice(reference);
        considerPrice(lastBid);
        considerPrice(lastOffer);
        considerPrice(-buys.rank);
        considerPrice(sells.rank);
        return selectBetter(nearestWithoutSurplus, selectBetter(highestWithBuySurplus, lowestWithSellSurplus));
    }

    private void considerPrice(long price) {
        if (price < Math.max(lowerBound, lastOffer) || price > Math.min(upperBound, lastBid)) {
            return;
        }
        long surplus = computeSurplus(price);
        if (surplus > 0) {
            highestWithBuySurplus = Math.max(highestWithBuySurplus, price);
        } else if (surplus == 0) {
            nearestWithoutSurplus = selectBetter(nearestWithoutSurplus, price);
        } else if (lowestWithSellSurplus == NO_PRICE || price < lowestWithSellSurplus) {
            lowestWithSellSurplus = price;
        }
    }

    /** Prefers the smaller surplus, then the nearer to the reference, then the lower. */
    private long selectBetter(long first, long second) {
        if (first == NO_PRICE || second == NO_PRICE) {
            return Math.max(first, second);
        }
        long difference = Math.abs(computeSurplus(first)) - Math.abs(computeSurplus(second));
        if (difference == 0) {
            difference = Math.abs(first - reference) - Math.abs(second - reference);
        }
        return difference < 0 || (difference == 0 && first < second) ? first : second;
    }

    /** Omits the levels behind each side's cursor: a price that those accept loses to the cursor's level anyway. */
    private long computeSurplus(long price) {
        return outerSurplus + (price <= -buys.rank ? buys.quantity : 0) - (price >= sells.rank ? sells.quantity : 0);
    }

    private static boolean isCrossed(int buyRank, int sellRank) {
        return buyRank != AuctionSide.END_RANK && sellRank != AuctionSide.END_RANK && -buyRank >= sellRank;
    }
}
