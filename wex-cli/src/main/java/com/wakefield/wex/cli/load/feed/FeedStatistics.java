package com.wakefield.wex.cli.load.feed;

import org.HdrHistogram.Histogram;

/** The measurements of some subscribers. Each thread has its own, and they are summed after the run. */
final class FeedStatistics {
    private static final int SIGNIFICANT_DIGITS = 3;

    final Histogram stalenessUs = new Histogram(SIGNIFICANT_DIGITS);
    int subscriberCount;
    long updateCount;
    long staleNoticeCount;
    long connectionErrorCount;
    long maxCatchUpNs;

    void add(FeedStatistics other) {
        stalenessUs.add(other.stalenessUs);
        subscriberCount += other.subscriberCount;
        updateCount += other.updateCount;
        staleNoticeCount += other.staleNoticeCount;
        connectionErrorCount += other.connectionErrorCount;
        maxCatchUpNs = Math.max(maxCatchUpNs, other.maxCatchUpNs);
    }
}
