package com.wakefield.wex.matching.volatility;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.Request;
import com.wakefield.wex.matching.snapshot.SnapshotCodec;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.auction.VolatilityRules;
import com.wakefield.wex.protocol.control.PartitionRules;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The limit up-limit down state of one symbol that has a tier. It is <i>active</i> during continuous trading. */
public final class PriceBands {
    /** A duration that starts at the next {@code TimerInput}, or no limit state. */
    private static final long NOT_STARTED = -1;

    private static final int HIGH_PRICE = 3 * Prices.UNITS_PER_DOLLAR;
    private static final int LOW_PRICE = 75 * Prices.UNITS_PER_CENT;
    private static final int MAX_LOW_PRICE_WIDTH = 15 * Prices.UNITS_PER_CENT;

    private final OrderBook book;
    private final int tier;
    private final PriceMean mean = new PriceMean();

    // All three are 0 unless the bands are active.
    private int reference;
    private int lowerBand;
    private int upperBand;

    /** The reference from before its first move since the mean was last empty, or 0 without such a move. */
    private int referenceBeforeMean;

    private long referenceNs;
    private long bucketEndNs;
    private long limitStateNs;

    // The band at which the symbol has paused, or 0, and the number of its last trade then.
    private int pausePrice;
    private long pauseTradeNumber;

    public PriceBands(OrderBook book, int tier) {
        this.book = book;
        this.tier = tier;
    }

    public int getTier() {
        return tier;
    }

    public int getReference() {
        return reference;
    }

    public int getLowerBand() {
        return lowerBand;
    }

    public int getUpperBand() {
        return upperBand;
    }

    boolean isActive() {
        return upperBand != 0;
    }

    public void addTrade(int price, int quantity) {
        if (isEligible(quantity)) {
            mean.addTrade(price);
        }
    }

    /** Starts the mean with the auction that has just ended, which counts as one trade. */
    public void addAuction(long firstTradeNumber, int price) {
        if (isActive()) {
            mean.clear(firstTradeNumber - 1);
            mean.addTrade(price);
        }
    }

    void activate() {
        boolean isUntradedPause = pausePrice != 0 && pauseTradeNumber == book.getHighestTradeNumber();
        setReference(isUntradedPause ? pausePrice : book.getLastOrReferencePrice());
        mean.clear(book.getHighestTradeNumber());
        referenceNs = NOT_STARTED;
        bucketEndNs = NOT_STARTED;
        limitStateNs = NOT_STARTED;
        referenceBeforeMean = 0;
        pausePrice = 0;
    }

    void deactivate() {
        reference = 0;
        lowerBand = 0;
        upperBand = 0;
    }

    /** Call this after a change of the symbol's reference price. */
    void restart() {
        pausePrice = 0;
        if (isActive()) {
            activate();
        }
    }

    /** Call this after the book has removed the trade. */
    void removeTrade(long tradeNumber, int price, boolean isRemovedFromMean, PartitionRules partitionRules) {
        pausePrice = 0;
        if (!isActive()) {
            return;
        }
        if (isRemovedFromMean) {
            mean.removeTrade(tradeNumber, price);
        }
        if (mean.getMean() != 0) {
            moveToMean(partitionRules);
        } else {
            int roundLotPrice = referenceBeforeMean != 0 ? referenceBeforeMean : reference;
            boolean skipsLastPrice = book.isLastPriceOfOddLot() && partitionRules.revertsBrokenTrades();
            setReference(skipsLastPrice ? roundLotPrice : book.getLastOrReferencePrice());
            referenceBeforeMean = 0;
        }
        referenceNs = NOT_STARTED;
    }

    /** Moves the bands if that is due. Returns true if the symbol has to pause instead. */
    boolean advanceTime(long timeNs, VolatilityRules rules, PartitionRules partitionRules) {
        long bucketNs = MILLISECONDS.toNanos(rules.meanMs()) / VolatilityRules.MEAN_BUCKET_COUNT;
        referenceNs = referenceNs == NOT_STARTED ? timeNs : referenceNs;
        bucketEndNs = bucketEndNs == NOT_STARTED ? timeNs + bucketNs : bucketEndNs;
        if (timeNs >= bucketEndNs) {
            long bucketCount = 1 + (timeNs - bucketEndNs) / bucketNs;
            mean.startBuckets(bucketCount, book.getHighestTradeNumber());
            bucketEndNs += bucketCount * bucketNs;
            referenceBeforeMean = mean.getMean() == 0 ? 0 : referenceBeforeMean;
        }
        int limitPrice = findLimitPrice();
        if (limitPrice == 0) {
            limitStateNs = NOT_STARTED;
            moveIfDue(timeNs, rules, partitionRules);
            return false;
        }
        limitStateNs = limitStateNs == NOT_STARTED ? timeNs : limitStateNs;
        if (timeNs - limitStateNs < MILLISECONDS.toNanos(rules.limitStateMs())) {
            return false;
        }
        pausePrice = limitPrice;
        pauseTradeNumber = book.getHighestTradeNumber();
        return true;
    }

    public void write(DataOutput output) throws IOException {
        output.writeInt(reference);
        output.writeInt(pausePrice);
        output.writeLong(pauseTradeNumber);
        if (isActive()) {
            output.writeLong(referenceNs);
            output.writeLong(bucketEndNs);
            output.writeLong(limitStateNs);
            mean.write(output);
            output.writeInt(referenceBeforeMean);
        }
    }

    public void read(DataInput input, int formatVersion) throws IOException {
        int storedReference = input.readInt();
        pausePrice = input.readInt();
        pauseTradeNumber = input.readLong();
        if (storedReference != 0) {
            setReference(storedReference);
            referenceNs = input.readLong();
            bucketEndNs = input.readLong();
            limitStateNs = input.readLong();
            mean.read(input);
            referenceBeforeMean = formatVersion >= SnapshotCodec.RULES_5_FORMAT_VERSION ? input.readInt() : 0;
        }
    }

    private boolean isEligible(long quantity) {
        return isActive() && book.isRoundLot(quantity);
    }

    private void moveIfDue(long timeNs, VolatilityRules rules, PartitionRules partitionRules) {
        int meanPrice = mean.getMean();
        if (meanPrice != 0
                && 100L * Math.abs(meanPrice - reference) >= reference
                && timeNs - referenceNs >= MILLISECONDS.toNanos(rules.holdMs())) {
            moveToMean(partitionRules);
            referenceNs = timeNs;
        }
    }

    private void moveToMean(PartitionRules partitionRules) {
        if (referenceBeforeMean == 0 && partitionRules.revertsBrokenTrades()) {
            referenceBeforeMean = reference;
        }
        setReference(mean.getMean());
    }

    /** Returns the band at which a round lot is bid or offered, or 0. */
    private int findLimitPrice() {
        if (isEligible(book.getBestQuantityAt(Request.BUY, upperBand))) {
            return upperBand;
        }
        return isEligible(book.getBestQuantityAt(Request.SELL, lowerBand)) ? lowerBand : 0;
    }

    private void setReference(int price) {
        reference = Math.max(1, price);
        long width = computeWidth();
        lowerBand = roundToTick(reference - width);
        upperBand = roundToTick(reference + width);
    }

    private long computeWidth() {
        int previousClose = book.getReferencePrice();
        if (previousClose < LOW_PRICE) {
            return Math.min(MAX_LOW_PRICE_WIDTH, reference * 75L / 100);
        }
        return (long) reference * (previousClose <= HIGH_PRICE ? 20 : 5 * tier) / 100;
    }

    private static int roundToTick(long price) {
        long halfTick = price < Prices.UNITS_PER_DOLLAR ? 0 : Prices.UNITS_PER_CENT / 2;
        return Prices.roundDown((int) Math.min(Prices.MAX_PRICE, price + halfTick));
    }
}
