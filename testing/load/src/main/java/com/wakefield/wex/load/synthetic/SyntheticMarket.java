package com.wakefield.wex.load.synthetic;

import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The symbols and prices of synthetic orders. Bids rest below a symbol's reference price and offers above it. A
 * <em>book side</em> is an int that holds a symbol's index and a side. Immutable.
 */
public final class SyntheticMarket {
    /** The default and highest number of price levels on each side of a book. */
    public static final int MAX_LEVEL_COUNT = 64;

    private final int levelCount;
    private final long[] symbols;
    private final int[] referencePrices;
    private final int[] partitions;
    private final AliasTable symbolTable;

    /** If {@code hotSymbolShare} is above 0, it becomes the share of the listing with the lowest weight. */
    public SyntheticMarket(List<Listing> listings, double hotSymbolShare, int levelCount) {
        this.levelCount = levelCount;
        symbols = listings.stream()
                .map(Listing::symbol)
                .mapToLong(Symbols::encode)
                .toArray();
        referencePrices = listings.stream().mapToInt(Listing::referencePrice).toArray();
        partitions = listings.stream().mapToInt(Listing::partition).toArray();
        double[] weights = listings.stream().mapToDouble(Listing::weight).toArray();
        if (hotSymbolShare > 0 && weights.length > 1) {
            int hotIndex = IntStream.range(0, weights.length)
                    .reduce(0, (lowest, index) -> weights[index] < weights[lowest] ? index : lowest);
            double otherWeight = Arrays.stream(weights).sum() - weights[hotIndex];
            Arrays.setAll(weights, index -> weights[index] / otherWeight * (1 - hotSymbolShare));
            weights[hotIndex] = hotSymbolShare;
        }
        symbolTable = new AliasTable(weights);
    }

    public int getLevelCount() {
        return levelCount;
    }

    public int sampleBookSide(long randomBits) {
        return (symbolTable.sampleIndex(randomBits) << 1) | ((int) randomBits & 1);
    }

    public long getSymbol(int bookSide) {
        return symbols[bookSide >> 1];
    }

    public int getPartition(int bookSide) {
        return partitions[bookSide >> 1];
    }

    public static Side getSide(int bookSide) {
        return (bookSide & 1) == 0 ? Side.BUY : Side.SELL;
    }

    /**
     * Returns the valid price nearest to {@code level} ticks from the reference. A negative level crosses the spread.
     */
    public int getPrice(int bookSide, int level) {
        int referencePrice = referencePrices[bookSide >> 1];
        int direction = 2 * (bookSide & 1) - 1;
        return Prices.roundDown(referencePrice + direction * level * Prices.getTickSize(referencePrice));
    }
}
