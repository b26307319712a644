package com.wakefield.wex.client.listing;

/**
 * An entry of the symbol directory. Prices are in units of $0.0001. The symbol's book has its status and price bands.
 *
 * @param referencePrice the previous close, unless an operator has set it
 * @param tickSize at the reference price
 * @param collarBasisPoints 0 for no collar
 * @param luldTier 0 for no price bands
 */
public record ListedSymbol(
        long symbol, int referencePrice, int tickSize, int collarBasisPoints, int luldTier, int partition) {}
