package com.wakefield.wex.load.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.checker.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The measurements of some subscribers. Each thread has its own, and they are summed after the run. */
final class FeedStatistics {
    private static final int SIGNIFICANT_DIGITS = 3;

    private static final long CATCH_UP_LIMIT_NS = SECONDS.toNanos(1);
    private static final int MAX_LATE_UPDATE_COUNT = 100_000;

    final List<LateUpdate> lateUpdates = new ArrayList<>();
    final Histogram stalenessUs = new Histogram(SIGNIFICANT_DIGITS);
    final Histogram ageUs = new Histogram(SIGNIFICANT_DIGITS);
    int subscriberCount;
    int datagramSubscriberCount;
    long updateCount;
    long staleNoticeCount;
    long connectionErrorCount;
    long maxCatchUpNs;
    long unreadNs;

    /** Records an update after {@code previousSequence} that may have an event from before {@code startNs}. */
    void recordCatchUp(long symbol, long previousSequence, long startNs, long catchUpNs) {
        if (catchUpNs > CATCH_UP_LIMIT_NS && previousSequence >= 0 && lateUpdates.size() < MAX_LATE_UPDATE_COUNT) {
            lateUpdates.add(new LateUpdate(new LateUpdate.Event(symbol, previousSequence + 1), startNs, catchUpNs));
        } else {
            maxCatchUpNs = Math.max(maxCatchUpNs, catchUpNs);
        }
    }

    /** Counts the late updates of {@code statistics}, except those whose events {@code histories} show to be recent. */
    static void resolveLateUpdates(List<FeedStatistics> statistics, List<? extends History> histories) {
        Map<LateUpdate.Event, Long> timesNs = LateUpdate.findEventTimesNs(
                statistics.stream().flatMap(part -> part.lateUpdates.stream()).toList(), histories);
        for (FeedStatistics part : statistics) {
            part.maxCatchUpNs = part.lateUpdates.stream()
                    .filter(update -> timesNs.getOrDefault(update.oldestEvent(), 0L) < update.startNs())
                    .mapToLong(LateUpdate::catchUpNs)
                    .reduce(part.maxCatchUpNs, Math::max);
        }
    }

    void add(FeedStatistics other) {
        stalenessUs.add(other.stalenessUs);
        ageUs.add(other.ageUs);
        unreadNs = Math.max(unreadNs, other.unreadNs);
        subscriberCount += other.subscriberCount;
        datagramSubscriberCount += other.datagramSubscriberCount;
        updateCount += other.updateCount;
        staleNoticeCount += other.staleNoticeCount;
        connectionErrorCount += other.connectionErrorCount;
        maxCatchUpNs = Math.max(maxCatchUpNs, other.maxCatchUpNs);
    }
}
