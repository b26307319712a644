package com.wakefield.wex.load.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.load.feed.LoadSubscriber.FinalBook;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.server.cpu.CpuAffinity;
import com.wakefield.wex.transport.auth.DescriptorBudget;
import com.wakefield.wex.transport.system.SystemClock;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;

/** The market-data subscribers of a load run. Its methods may be called from any one thread at a time. */
public final class SubscriberLoad implements AutoCloseable {
    private static final int MAX_SUBSCRIBERS_PER_THREAD = 3_000;

    /** Leaves a thread enough idle time for the failover of a quarter of its subscribers. */
    private static final int SUBSCRIPTIONS_PER_THREAD = 8_000;

    /** For the order sessions, and for subscribers that are failing over. */
    private static final int RESERVED_SOCKET_COUNT = 1_500;

    /** The promised second of catch-up, and a margin so that the checker sees every deadline pass. */
    private static final long FINAL_CATCH_UP_NS = MILLISECONDS.toNanos(1_200);

    private final List<SubscriberThread> threads = new ArrayList<>();
    private boolean peakEnded;
    private long loadEndNs;

    private SubscriberLoad() {}

    /**
     * Connects every {@code shardCount}-th subscriber of {@code groups}, from {@code shardIndex}, to the last tier of
     * relays. Returns when all of them have their books.
     */
    public static SubscriberLoad start(
            FeedSites sites,
            List<SubscriberGroup> groups,
            FeedTransport transport,
            long seed,
            Path outputDirectory,
            int shardIndex,
            int shardCount,
            PrintWriter progress)
            throws IOException {
        int shardSubscriberCount =
                groups.stream().mapToInt(SubscriberGroup::count).sum() / shardCount;
        double datagramShare =
                transport == FeedTransport.TCP ? 0 : computeDatagramShare(shardSubscriberCount, progress);
        SubscriberLoad load = new SubscriberLoad();
        try {
            for (List<SubscriberPlan> groupPlans : drawPlans(sites.cluster().listings(), groups, seed)) {
                List<SubscriberPlan> plans = groupPlans.stream()
                        .filter(plan -> plan.index() % shardCount == shardIndex)
                        .toList();
                int threadCount = computeThreadCount(plans);
                for (int index = 0; index < threadCount; index++) {
                    List<SubscriberPlan> threadPlans =
                            plans.subList(index * plans.size() / threadCount, (index + 1) * plans.size() / threadCount);
                    load.threads.add(new SubscriberThread(sites, threadPlans, datagramShare, outputDirectory));
                }
            }
            load.threads.forEach(SubscriberThread::waitUntilConnected);
            return load;
        } catch (IOException | RuntimeException e) {
            CloseHelper.quietClose(load);
            throw e;
        }
    }

    /** Spreads the threads over the shared CPUs that publishers and relays have left free. */
    public void pinThreads(CpuAffinity affinity) {
        threads.forEach(thread -> thread.runAndWait(affinity::pinToSharedCpu));
    }

    /** Has the histories record when {@code check}, which must be thread-safe, reports an injected outage. */
    public void setInjectedOutageCheck(BooleanSupplier check) {
        threads.forEach(thread -> thread.setInjectedOutageCheck(check));
    }

    /** Starts to sample staleness, in a peak that is planned to last {@code durationNs}. */
    public void markPeakStart(long durationNs) {
        threads.forEach(thread -> thread.markPeakStart(durationNs));
    }

    /** Stops sampling staleness, and starts every subscriber's catch-up time. Only the first call has an effect. */
    public void markPeakEnd() {
        if (!peakEnded) {
            peakEnded = true;
            threads.forEach(SubscriberThread::markPeakEnd);
        }
    }

    /** Lets the subscribers catch up, and disconnects them. Call this after the last order's answer. */
    public void finish() throws InterruptedException {
        markPeakEnd();
        loadEndNs = new SystemClock().getWallClockNs();
        long allowanceNs = 0;
        for (SubscriberThread thread : threads) {
            allowanceNs = Math.max(allowanceNs, thread.markLoadEnd());
        }
        NANOSECONDS.sleep(FINAL_CATCH_UP_NS + allowanceNs);
        close();
    }

    /** Sums the measures. Call this after {@link #finish}, once all of the run's {@code histories} are complete. */
    public FeedSummary summarizeRun(List<? extends History> histories) {
        FeedStatistics.resolveLateUpdates(
                threads.stream().map(SubscriberThread::getStatistics).toList(), histories);
        Map<SubscriberGroup, FeedStatistics> statisticsByGroup = new LinkedHashMap<>();
        for (SubscriberThread thread : threads) {
            statisticsByGroup
                    .computeIfAbsent(thread.getGroup(), group -> new FeedStatistics())
                    .add(thread.getStatistics());
        }
        return FeedSummary.of(statisticsByGroup, countLaggingBooks());
    }

    @Override
    public void close() {
        threads.forEach(SubscriberThread::requestStop);
        threads.forEach(SubscriberThread::waitUntilEnded);
    }

    /** Subscribers of many symbols get more threads, as far as there are CPUs. */
    private static int computeThreadCount(List<SubscriberPlan> plans) {
        long subscriptionCount =
                plans.stream().mapToLong(plan -> plan.symbols().size()).sum();
        long maxThreadCount = Math.min(plans.size(), Runtime.getRuntime().availableProcessors());
        return (int) Math.max(
                (plans.size() + MAX_SUBSCRIBERS_PER_THREAD - 1) / MAX_SUBSCRIBERS_PER_THREAD,
                Math.min(maxThreadCount, subscriptionCount / SUBSCRIPTIONS_PER_THREAD));
    }

    /** Returns the share of the subscribers for whose UDP socket this process has a file descriptor. */
    private static double computeDatagramShare(int subscriberCount, PrintWriter progress) {
        long socketLimit = DescriptorBudget.PROCESS.getSocketLimit();
        long datagramCount = Math.max(0, socketLimit - RESERVED_SOCKET_COUNT - subscriberCount);
        if (datagramCount >= subscriberCount) {
            return 1;
        }
        progress.println("warning: the open file limit allows UDP sockets for only " + datagramCount + " of "
                + subscriberCount + " subscribers, so the others use TCP; raise the limit or use --shard");
        progress.flush();
        return (double) datagramCount / subscriberCount;
    }

    // Ignores events after loadEndNs, which other clients of the cluster may still be causing.
    private long countLaggingBooks() {
        List<FinalBook> books =
                threads.stream().flatMap(SubscriberThread::getBooks).toList();
        Map<Long, Long> newestSequences = books.stream()
                .filter(book -> book.timestampNs() <= loadEndNs)
                .collect(Collectors.toMap(FinalBook::symbol, FinalBook::sequence, Math::max));
        return books.stream()
                .filter(book -> book.isStale() || book.sequence() < newestSequences.getOrDefault(book.symbol(), 0L))
                .count();
    }

    private static List<List<SubscriberPlan>> drawPlans(
            List<Listing> listings, List<SubscriberGroup> groups, long seed) {
        List<Long> symbols = listings.stream()
                .map(listing -> Symbols.encode(listing.symbol()))
                .toList();
        double[] cumulativeWeights =
                listings.stream().mapToDouble(Listing::weight).toArray();
        for (int index = 1; index < cumulativeWeights.length; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
        RandomGenerator random = new SplittableRandom(seed);
        List<List<SubscriberPlan>> plansByGroup = new ArrayList<>();
        int nextIndex = 0;
        for (SubscriberGroup group : groups) {
            List<SubscriberPlan> plans = new ArrayList<>();
            while (plans.size() < group.count()) {
                plans.add(SubscriberPlan.draw(nextIndex++, group, symbols, cumulativeWeights, random));
            }
            plansByGroup.add(plans);
        }
        return plansByGroup;
    }
}
