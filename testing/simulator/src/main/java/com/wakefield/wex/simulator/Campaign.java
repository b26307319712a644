package com.wakefield.wex.simulator;

import com.wakefield.wex.simulator.cluster.RunLog;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads, and collects their failures and event counts. */
final class Campaign {
    private static final int SEEDS_PER_PROGRESS_MESSAGE = 5_000;

    private final boolean hasAuctions;
    private final Consumer<String> progressOutput;
    private final SortedMap<Long, Throwable> failuresBySeed = new TreeMap<>();
    private final SortedMap<String, LongSummaryStatistics> countsByEvent = new TreeMap<>();
    private long finishedSeedCount;

    Campaign(boolean hasAuctions, Consumer<String> progressOutput) {
        this.hasAuctions = hasAuctions;
        this.progressOutput = progressOutput;
    }

    /** Runs {@code seedCount} seeds from {@code firstSeed}, but starts none after {@code maxFailureCount} failed. */
    void runSeeds(long firstSeed, long seedCount, int threadCount, int maxFailureCount) {
        AtomicLong nextIndex = new AtomicLong();
        Runnable worker = () -> {
            while (getFailureCount() < maxFailureCount) {
                long index = nextIndex.getAndIncrement();
                if (index >= seedCount) {
                    return;
                }
                runSeed(firstSeed + index);
            }
        };
        Stream.generate(() -> CompletableFuture.runAsync(worker, task -> new Thread(task, "simulator").start()))
                .limit(threadCount)
                .toList()
                .forEach(CompletableFuture::join);
    }

    synchronized long getFinishedSeedCount() {
        return finishedSeedCount;
    }

    synchronized int getFailureCount() {
        return failuresBySeed.size();
    }

    SortedMap<Long, Throwable> getFailuresBySeed() {
        return failuresBySeed;
    }

    /** Returns, for each event, the statistics of its count over the seeds in which it occurred. */
    SortedMap<String, LongSummaryStatistics> getCountsByEvent() {
        return countsByEvent;
    }

    private void runSeed(long seed) {
        RunLog log = new RunLog(null);
        try {
            RandomScenario.runSeed(seed, hasAuctions, log);
        } catch (AssertionError | RuntimeException e) {
            addFailure(seed, e);
        }
        addEventCounts(log.getEventCounts());
    }

    private synchronized void addFailure(long seed, Throwable failure) {
        failuresBySeed.put(seed, failure);
    }

    private synchronized void addEventCounts(Map<String, Long> eventCounts) {
        eventCounts.forEach((event, count) -> countsByEvent
                .computeIfAbsent(event, key -> new LongSummaryStatistics())
                .accept(count));
        if (++finishedSeedCount % SEEDS_PER_PROGRESS_MESSAGE == 0) {
            progressOutput.accept(finishedSeedCount + " seeds run, " + failuresBySeed.size() + " failed");
        }
    }
}
