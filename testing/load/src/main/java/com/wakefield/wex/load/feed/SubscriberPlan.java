package com.wakefield.wex.load.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.transport.Credentials;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * What one subscriber requests.
 *
 * @param index unique within a run, over all of its shards
 */
record SubscriberPlan(int index, SubscriberGroup group, int depth, List<Long> symbols) {
    // Typical frame lengths of images.
    private static final int TOP_IMAGE_BYTES = 56;
    private static final int DEEP_IMAGE_BYTES = 120;

    /** Draws a subscriber. {@code cumulativeWeights} has the running sum of the weights of {@code symbols}. */
    static SubscriberPlan draw(
            int index, SubscriberGroup group, List<Long> symbols, double[] cumulativeWeights, RandomGenerator random) {
        int depth = random.nextInt(100) < group.deepPercent() ? Book.MAX_DEPTH : Book.TOP_DEPTH;
        if (group.symbolCount() == SubscriberGroup.ALL_SYMBOLS || group.symbolCount() >= symbols.size()) {
            return new SubscriberPlan(index, group, depth, symbols);
        }
        Set<Long> drawn = new LinkedHashSet<>();
        while (drawn.size() < group.symbolCount()) {
            int result =
                    Arrays.binarySearch(cumulativeWeights, random.nextDouble() * cumulativeWeights[symbols.size() - 1]);
            // After a repeat, take the next listing: drawing again may never end if the weights are very uneven.
            int symbolIndex = result < 0 ? -result - 1 : result;
            while (!drawn.add(symbols.get(symbolIndex))) {
                symbolIndex = (symbolIndex + 1) % symbols.size();
            }
        }
        return new SubscriberPlan(index, group, depth, List.copyOf(drawn));
    }

    /** Returns the extra catch-up time of a subscriber whose one image, or one interval, takes a second or more. */
    long getCatchUpAllowanceNs() {
        long imageBytes = (long) symbols.size() * (depth == Book.MAX_DEPTH ? DEEP_IMAGE_BYTES : TOP_IMAGE_BYTES);
        long imageNs =
                group.readBytesPerSecond() == 0 ? 0 : imageBytes * SECONDS.toNanos(1) / group.readBytesPerSecond();
        return LongStream.of(imageNs, MILLISECONDS.toNanos(group.intervalMs()))
                .filter(durationNs -> durationNs >= SECONDS.toNanos(1))
                .sum();
    }

    FeedOptions createOptions(FeedSites sites, Credentials credentials) {
        return new FeedOptions(
                sites.listRelays(index),
                credentials,
                sites.cluster().tradingDay(),
                new Conflation(depth, group.intervalMs()));
    }
}
