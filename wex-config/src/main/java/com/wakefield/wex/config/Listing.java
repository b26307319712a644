package com.wakefield.wex.config;

/**
 * One listed symbol.
 *
 * @param referencePrice in units of $0.0001
 * @param weight the symbol's expected share of the load, relative to the other listings
 */
public record Listing(String symbol, int referencePrice, double weight, int partition) {}
