package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.auction.VolatilityRules;
import com.wakefield.wex.protocol.codec.Side;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The price bands of one symbol during one period of continuous trading. */
final class ReferenceBands {
    private static final long NS_PER_MS = 1_000_000;
    private static final long AUCTION_MATCH_ID = 0;

    private final int tier;
    private final int previousClose;
    private final Map<Long, Trade> tradesByMatchId = new LinkedHashMap<>();
    private final Set<Long> auctionMatchIds = new HashSet<>();

    /** Those that the mean has replaced since it was last empty. */
    private final List<Integer> earlierReferences = new ArrayList<>();

    private long priceSum;
    private int reference;
    private long bucketNumber;

    // Each is null until a timer input starts it.
    private @Nullable Long referenceTimeNs;
    private @Nullable Long nextBucketTimeNs;
    private @Nullable Long limitStateTimeNs;

    private record Trade(int price, long bucketNumber) {}

    ReferenceBands(int tier, int previousClose, int reference) {
        this.tier = tier;
        this.previousClose = previousClose;
        this.reference = reference;
    }

    /** Returns the highest price of a buy, or the lowest of a sell. */
    int getBand(Side side) {
        long center = Math.max(1, reference);
        long width;
        if (previousClose > 30_000) {
            width = center * (tier == 1 ? 5 : 10) / 100;
        } else if (previousClose >= 7_500) {
            width = center * 20 / 100;
        } else {
            width = Math.min(1_500, center * 75 / 100);
        }
        long price = side == Side.BUY ? center + width : center - width;
        return (int) Math.min(Prices.MAX_PRICE, price < 10_000 ? price : (price + 50) / 100 * 100);
    }

    boolean allowsPrice(Side side, int price) {
        return side == Side.BUY ? price <= getBand(side) : price >= getBand(side);
    }

    boolean isRoundLot(long quantity) {
        return quantity >= MarketRules.computeRoundLot(previousClose);
    }

    void addTrade(long matchId, int price, int quantity) {
        if (isRoundLot(quantity)) {
            tradesByMatchId.put(matchId, new Trade(price, bucketNumber));
            priceSum += price;
        }
    }

    /** The auction counts as one trade, until all of {@code matchIds} are broken. */
    void addAuction(List<Long> matchIds, int price) {
        auctionMatchIds.addAll(matchIds);
        tradesByMatchId.put(AUCTION_MATCH_ID, new Trade(price, bucketNumber));
        priceSum += price;
    }

    void breakTrade(long matchId, ReferenceTrades trades, int rulesVersion) {
        boolean endsAuction = auctionMatchIds.remove(matchId) && auctionMatchIds.isEmpty();
        Trade trade = tradesByMatchId.remove(endsAuction ? AUCTION_MATCH_ID : matchId);
        priceSum -= trade == null ? 0 : trade.price;
        if (!tradesByMatchId.isEmpty()) {
            moveReference(rulesVersion);
        } else if (rulesVersion < 5 || !trades.isCenterTraded() || isRoundLot(trades.getLastQuantity())) {
            reference = trades.getCenterPrice();
        } else if (!earlierReferences.isEmpty()) {
            reference = earlierReferences.get(0);
        }
        forgetMovesIfEmpty();
        referenceTimeNs = null;
    }

    /** Returns whether the limit state has lasted long enough for a pause. */
    boolean advanceTime(long timeNs, VolatilityRules rules, int rulesVersion, boolean isInLimitState) {
        removeOldTrades(timeNs, rules.meanMs() * NS_PER_MS / VolatilityRules.MEAN_BUCKET_COUNT);
        forgetMovesIfEmpty();
        if (referenceTimeNs == null) {
            referenceTimeNs = timeNs;
        }
        if (isInLimitState) {
            if (limitStateTimeNs == null) {
                limitStateTimeNs = timeNs;
            }
            return timeNs >= limitStateTimeNs + rules.limitStateMs() * NS_PER_MS;
        }
        limitStateTimeNs = null;
        boolean isHeld = timeNs < referenceTimeNs + rules.holdMs() * NS_PER_MS;
        if (!isHeld && !tradesByMatchId.isEmpty() && Math.abs(getMean() - reference) * 100L >= reference) {
            moveReference(rulesVersion);
            referenceTimeNs = timeNs;
        }
        return false;
    }

    private void moveReference(int rulesVersion) {
        if (rulesVersion >= 5) {
            earlierReferences.add(reference);
        }
        reference = getMean();
    }

    private void forgetMovesIfEmpty() {
        if (tradesByMatchId.isEmpty()) {
            earlierReferences.clear();
        }
    }

    private void removeOldTrades(long timeNs, long bucketDurationNs) {
        long nextTimeNs = nextBucketTimeNs == null ? timeNs + bucketDurationNs : nextBucketTimeNs;
        long endedCount = Math.max(0, Math.floorDiv(timeNs - nextTimeNs, bucketDurationNs) + 1);
        bucketNumber += endedCount;
        nextBucketTimeNs = nextTimeNs + endedCount * bucketDurationNs;
        for (Iterator<Trade> trades = tradesByMatchId.values().iterator(); trades.hasNext(); ) {
            Trade oldest = trades.next();
            if (bucketNumber - oldest.bucketNumber < VolatilityRules.MEAN_BUCKET_COUNT) {
                return;
            }
            priceSum -= oldest.price;
            trades.remove();
        }
    }

    private int getMean() {
        return (int) (priceSum / tradesByMatchId.size());
    }
}
