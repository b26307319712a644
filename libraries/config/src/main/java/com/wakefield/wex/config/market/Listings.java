package com.wakefield.wex.config.market;

import static com.wakefield.wex.protocol.MarketRules.MAX_SYMBOLS_PER_PARTITION;
import static java.util.Comparator.comparingDouble;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.protocol.Prices;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Generates listings and assigns them to partitions. */
public final class Listings {
    public static final int DEFAULT_COUNT = 4_000;

    /** Gives the hottest of {@link #DEFAULT_COUNT} symbols 2.7% of the load. */
    private static final double ZIPF_EXPONENT = 0.7;

    private static final String HOTTEST_SYMBOL = "ACME";
    private static final MathContext WEIGHT_PRECISION = new MathContext(4);
    private static final double MIN_PRICE_CENTS = 500;
    private static final double MAX_PRICE_CENTS = 50_000;

    private record PartitionLoad(int partition, double weight, int symbolCount) {}

    private Listings() {}

    /** Returns {@code count} fictional listings without partitions, hottest first. Every call gives the same ones. */
    public static List<Listing> generate(int count) {
        Random random = new Random(0);
        Set<String> symbols = new LinkedHashSet<>(List.of(HOTTEST_SYMBOL));
        while (symbols.size() < count) {
            symbols.add(generateSymbol(random));
        }
        double totalWeight = IntStream.rangeClosed(1, count)
                .mapToDouble(rank -> StrictMath.pow(rank, -ZIPF_EXPONENT))
                .sum();
        List<Listing> listings = new ArrayList<>();
        for (String symbol : symbols) {
            double cents = MIN_PRICE_CENTS * StrictMath.pow(MAX_PRICE_CENTS / MIN_PRICE_CENTS, random.nextDouble());
            double share = StrictMath.pow(listings.size() + 1, -ZIPF_EXPONENT) / totalWeight;
            double weight = new BigDecimal(share, WEIGHT_PRECISION).doubleValue();
            listings.add(new Listing(symbol, ((int) cents) * Prices.UNITS_PER_CENT, weight, NodeConfig.NO_PARTITION));
        }
        return listings;
    }

    /**
     * Returns {@code listings} in the same order. Each that is not pinned is assigned, heaviest first, to the lightest
     * partition so far that is not full.
     *
     * @throws IllegalArgumentException if all partitions are full
     */
    public static List<Listing> assignPartitions(List<Listing> listings, int partitionCount) {
        PriorityQueue<PartitionLoad> loads = new PriorityQueue<>(comparingDouble(PartitionLoad::weight)
                .thenComparingInt(PartitionLoad::symbolCount)
                .thenComparingInt(PartitionLoad::partition));
        List<Listing> pinnedListings = listings.stream().filter(Listing::pinned).toList();
        IntStream.range(0, partitionCount).forEach(partition -> {
            double[] weights = pinnedListings.stream()
                    .filter(listing -> listing.partition() == partition)
                    .mapToDouble(Listing::weight)
                    .toArray();
            loads.add(new PartitionLoad(partition, Arrays.stream(weights).sum(), weights.length));
        });
        List<Integer> indexesByWeight = IntStream.range(0, listings.size())
                .filter(index -> !listings.get(index).pinned())
                .boxed()
                .sorted(comparingDouble(index -> -listings.get(index).weight()))
                .toList();
        List<Listing> assigned = new ArrayList<>(listings);
        for (int index : indexesByWeight) {
            Listing listing = listings.get(index);
            PartitionLoad load = loads.poll();
            while (load != null && load.symbolCount >= MAX_SYMBOLS_PER_PARTITION) {
                load = loads.poll();
            }
            if (load == null) {
                throw new IllegalArgumentException(listings.size() + " symbols exceed " + MAX_SYMBOLS_PER_PARTITION
                        + " for each of " + partitionCount + " partitions");
            }
            assigned.set(index, listing.withPartition(load.partition));
            loads.add(new PartitionLoad(load.partition, load.weight + listing.weight(), load.symbolCount + 1));
        }
        return assigned;
    }

    private static String generateSymbol(Random random) {
        StringBuilder symbol = new StringBuilder();
        random.ints(random.nextInt(3, 5), 'A', 'Z' + 1).forEach(symbol::appendCodePoint);
        boolean hasShareClass = random.nextInt(100) == 0;
        return hasShareClass ? symbol + ".B" : symbol.toString();
    }
}
