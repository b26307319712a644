package com.wakefield.wex.config.market;

import com.wakefield.wex.protocol.Prices;

/**
 * One listed symbol.
 *
 * @param referencePrice in units of $0.0001, and not necessarily on a tick
 * @param weight the symbol's expected share of the load, relative to the other listings
 * @param collarBasisPoints how far through the last or reference price an order may be priced; 0 for no collar
 * @param luldTier the limit up-limit down tier, 1 or 2; 0 for no price bands
 * @param pinned whether the symbol stays in its partition when the others are rebalanced
 */
public record Listing(
        String symbol,
        int referencePrice,
        double weight,
        int partition,
        int collarBasisPoints,
        int luldTier,
        boolean pinned) {

    /** Creates a listing that is not pinned. */
    public Listing(
            String symbol, int referencePrice, double weight, int partition, int collarBasisPoints, int luldTier) {
        this(symbol, referencePrice, weight, partition, collarBasisPoints, luldTier, false);
    }

    /** Creates a listing without a collar or bands. */
    public Listing(String symbol, int referencePrice, double weight, int partition) {
        this(symbol, referencePrice, weight, partition, 0, 0);
    }

    /** Returns the highest price that an order may have and that is not above the reference price. */
    public int getReferenceTickPrice() {
        return Prices.roundDown(referencePrice);
    }

    public Listing withSymbol(String newSymbol) {
        return new Listing(newSymbol, referencePrice, weight, partition, collarBasisPoints, luldTier, pinned);
    }

    public Listing withReferencePrice(int price) {
        return new Listing(symbol, price, weight, partition, collarBasisPoints, luldTier, pinned);
    }

    public Listing withCollar(int basisPoints) {
        return new Listing(symbol, referencePrice, weight, partition, basisPoints, luldTier, pinned);
    }

    public Listing withLuldTier(int tier) {
        return new Listing(symbol, referencePrice, weight, partition, collarBasisPoints, tier, pinned);
    }

    public Listing withWeight(double newWeight) {
        return new Listing(symbol, referencePrice, newWeight, partition, collarBasisPoints, luldTier, pinned);
    }

    public Listing withPinned(boolean isPinned) {
        return new Listing(symbol, referencePrice, weight, partition, collarBasisPoints, luldTier, isPinned);
    }

    public Listing withPartition(int newPartition) {
        return new Listing(symbol, referencePrice, weight, newPartition, collarBasisPoints, luldTier, pinned);
    }
}
