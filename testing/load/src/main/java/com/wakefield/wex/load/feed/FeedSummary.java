package com.wakefield.wex.load.feed;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The {@code feed} object of summary.json; docs/market-data.md defines the measures.
 *
 * @param stalenessMs of the subscribers that neither stall nor read slowly, during the peak
 * @param maxCatchUpMs null if {@code laggingBooks} is not 0
 * @param laggingBooks the books that were stale, or behind another subscriber's, when the run ended
 */
public record FeedSummary(
        int subscribers,
        Staleness stalenessMs,
        @Nullable Long maxCatchUpMs,
        long laggingBooks,
        long updates,
        long staleNotices,
        long connectionErrors,
        List<Group> groups) {

    /**
     * The measures of one {@link SubscriberGroup}.
     *
     * @param datagramSubscribers those whose books came as datagrams at the end of the run
     * @param ageMs the client library's age of each book as it was delivered, during the peak
     * @param unreadMs the longest total time for which one of the group's threads left sockets unread
     */
    public record Group(
            String name,
            int subscribers,
            int datagramSubscribers,
            Staleness stalenessMs,
            @Nullable Staleness ageMs,
            long unreadMs,
            long maxCatchUpMs) {}

    /** Percentiles in milliseconds, which are null if there are no samples. */
    public record Staleness(
            @Nullable Double p50,
            @Nullable Double p99,
            @Nullable Double p999,
            @Nullable Double max) {
        static Staleness of(Histogram valuesUs) {
            return new Staleness(
                    getPercentileMs(valuesUs, 50),
                    getPercentileMs(valuesUs, 99),
                    getPercentileMs(valuesUs, 99.9),
                    getPercentileMs(valuesUs, 100));
        }

        private Staleness merge(Staleness other) {
            return new Staleness(
                    getLarger(p50, other.p50),
                    getLarger(p99, other.p99),
                    getLarger(p999, other.p999),
                    getLarger(max, other.max));
        }

        private static @Nullable Double getLarger(@Nullable Double first, @Nullable Double second) {
            return first == null || (second != null && second > first) ? second : first;
        }

        private static @Nullable Double getPercentileMs(Histogram valuesUs, double percentile) {
            return valuesUs.getTotalCount() == 0 ? null : valuesUs.getValueAtPercentile(percentile) / 1e3;
        }
    }

    static FeedSummary of(Map<SubscriberGroup, FeedStatistics> statisticsByGroup, long laggingBooks) {
        FeedStatistics all = new FeedStatistics();
        FeedStatistics healthy = new FeedStatistics();
        List<Group> groups = new ArrayList<>();
        statisticsByGroup.forEach((group, statistics) -> {
            all.add(statistics);
            if (group.isHealthy()) {
                healthy.add(statistics);
            }
            groups.add(new Group(
                    group.name(),
                    statistics.subscriberCount,
                    statistics.datagramSubscriberCount,
                    Staleness.of(statistics.stalenessUs),
                    Staleness.of(statistics.ageUs),
                    NANOSECONDS.toMillis(statistics.unreadNs),
                    NANOSECONDS.toMillis(statistics.maxCatchUpNs)));
        });
        return new FeedSummary(
                all.subscriberCount,
                Staleness.of(healthy.stalenessUs),
                laggingBooks == 0 ? NANOSECONDS.toMillis(all.maxCatchUpNs) : null,
                laggingBooks,
                all.updateCount,
                all.staleNoticeCount,
                all.connectionErrorCount,
                groups);
    }

    /** Combines two shards. Counts add up, each time is that of the worse shard, and the groups of both are listed. */
    public FeedSummary merge(FeedSummary other) {
        return new FeedSummary(
                subscribers + other.subscribers,
                stalenessMs.merge(other.stalenessMs),
                maxCatchUpMs == null || other.maxCatchUpMs == null ? null : Math.max(maxCatchUpMs, other.maxCatchUpMs),
                laggingBooks + other.laggingBooks,
                updates + other.updates,
                staleNotices + other.staleNotices,
                connectionErrors + other.connectionErrors,
                Stream.concat(groups.stream(), other.groups.stream()).toList());
    }

    @Override
    public String toString() {
        return subscribers + " subscribers, staleness p50 " + stalenessMs.p50 + " ms, p99 " + stalenessMs.p99 + " ms, "
                + (maxCatchUpMs == null ? laggingBooks + " books never caught up" : "catch-up " + maxCatchUpMs + " ms");
    }
}
