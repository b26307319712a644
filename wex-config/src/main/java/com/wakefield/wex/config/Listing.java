package com.wakefield.wex.config;

/**
 * One listed symbol.
 *
 * @param referencePrice in units of $0.0001
 * @param weight the symbol's expected share of the load, relative to the other listings
 * @param collarBasisPoints how far through the last or reference price an order may be priced; 0 for no collar
 */
public record Listing(String symbol, int referencePrice, double weight, int partition, int collarBasisPoints) {
    /** Creates a listing without a collar. */
    public Listing(String symbol, int referencePrice, double weight, int partition) {
        this(symbol, referencePrice, weight, partition, 0);
    }

    public Listing withCollar(int basisPoints) {
        return new Listing(symbol, referencePrice, weight, partition, basisPoints);
    }

    public Listing withPartition(int newPartition) {
        return new Listing(symbol, referencePrice, weight, newPartition, collarBasisPoints);
    }
}
