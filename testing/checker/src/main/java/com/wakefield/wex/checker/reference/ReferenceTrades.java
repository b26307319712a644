package com.wakefield.wex.checker.reference;

import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** Every trade of one symbol, by index. The totals omit the broken ones. */
final class ReferenceTrades {
    private final LongArrayList matchIds = new LongArrayList();
    private final IntArrayList prices = new IntArrayList();
    private final IntArrayList quantities = new IntArrayList();
    private final BitSet brokenIndexes = new BitSet();
    private long volume;
    private int referencePrice;

    /** The first trade after the reference price was set. */
    private int referenceIndex;

    void addTrade(long matchId, int price, int quantity) {
        matchIds.addLong(matchId);
        prices.addInt(price);
        quantities.addInt(quantity);
        volume += quantity;
    }

    /** Throws an IllegalStateException if the trade is unknown or broken. */
    void breakTrade(long matchId) {
        int index = Arrays.binarySearch(matchIds.toLongArray(), matchId);
        if (index < 0 || brokenIndexes.get(index)) {
            throw new IllegalStateException("the journal breaks match ID " + matchId + ", which is unknown or broken");
        }
        brokenIndexes.set(index);
        volume -= quantities.getInt(index);
    }

    void setReferencePrice(int price) {
        referencePrice = price;
        referenceIndex = matchIds.size();
    }

    int getReferencePrice() {
        return referencePrice;
    }

    /** Returns the later of the last trade's price and the reference price. */
    int getCenterPrice() {
        return getLastIndex() < referenceIndex ? referencePrice : getLastPrice();
    }

    /** Returns whether {@link #getCenterPrice} is a trade's. */
    boolean isCenterTraded() {
        return getLastIndex() >= referenceIndex;
    }

    int getLastPrice() {
        return getLastIndex() < 0 ? 0 : prices.getInt(getLastIndex());
    }

    int getLastQuantity() {
        return getLastIndex() < 0 ? 0 : quantities.getInt(getLastIndex());
    }

    long getVolume() {
        return volume;
    }

    long getCount() {
        return (long) matchIds.size() - brokenIndexes.cardinality();
    }

    private int getLastIndex() {
        return brokenIndexes.previousClearBit(matchIds.size() - 1);
    }
}
