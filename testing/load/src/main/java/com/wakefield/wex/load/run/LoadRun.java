package com.wakefield.wex.load.run;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.checker.history.HistoryFile;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.load.BackgroundTask;
import com.wakefield.wex.load.LoadOptions;
import com.wakefield.wex.load.ProfileTraffic;
import com.wakefield.wex.load.SenderSettings;
import com.wakefield.wex.load.SessionPlan;
import com.wakefield.wex.load.Shard;
import com.wakefield.wex.load.Traffic;
import com.wakefield.wex.load.WorkloadTraffic;
import com.wakefield.wex.load.feed.FeedSites;
import com.wakefield.wex.load.feed.FeedSummary;
import com.wakefield.wex.load.feed.SubscriberGroup;
import com.wakefield.wex.load.feed.SubscriberLoad;
import com.wakefield.wex.server.cpu.CpuAffinity;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.system.SystemClock;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * An open-loop load run, which continues in the background while the caller injects faults or waits for its summary.
 */
public final class LoadRun implements AutoCloseable {

    /** The time in which every sending thread learns the start time. */
    private static final Duration START_DELAY = Duration.ofMillis(20);

    private final Clock clock = new SystemClock();
    private final ClusterConfig config;
    private final LoadOptions options;
    private final PrintWriter progress;
    private final Traffic traffic;
    private final List<SessionPlan> sessions;
    private final LoadSummary.Generator generator;
    private final RunStatistics statistics;
    private final SenderSettings settings;
    private final SenderGroup senders;
    private final List<BackgroundTask> tasks = new ArrayList<>();
    private long startNs;
    private @Nullable SubscriberLoad subscribers;
    private @Nullable LoadSummary summary;
    private volatile boolean closed;

    private LoadRun(ClusterConfig config, LoadOptions options, PrintWriter progress) {
        this.config = config;
        this.options = options;
        this.progress = progress;
        traffic = options.workload == null ? new ProfileTraffic(config, options) : new WorkloadTraffic(config, options);
        sessions = SessionPlan.planShard(config, options, traffic);
        settings = SenderSettings.choose(config, options, sessions);
        generator = LoadSummary.Generator.of(options.seed, settings);
        statistics = new RunStatistics(traffic.getPeak(), config.getPartitionCount());
        senders = new SenderGroup(config, settings);
    }

    /** Logs in, and returns as the first order is sent. {@code progress} gets a line each second. */
    public static LoadRun start(ClusterConfig config, LoadOptions options, PrintWriter progress)
            throws IOException, InterruptedException {
        options.conclude();
        LoadRun run = new LoadRun(config, options, progress);
        run.createOutputDirectory();
        try {
            run.startSending();
            return run;
        } catch (IOException | InterruptedException | RuntimeException e) {
            run.discardRun();
            throw e;
        }
    }

    /** Waits until the peak rate begins. */
    public void waitUntilPeak() throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(traffic.getPeak().startNs() - getElapsedNs());
    }

    /** See {@link SubscriberLoad#setInjectedOutageCheck}. */
    public void setInjectedOutageCheck(BooleanSupplier check) {
        if (subscribers != null) {
            subscribers.setInjectedOutageCheck(check);
        }
    }

    /** Returns the time until the rate drops from its peak, or zero if it has. */
    public Duration getTimeUntilPeakEnd() {
        return Duration.ofNanos(Math.max(0, traffic.getPeak().endNs() - getElapsedNs()));
    }

    /** Waits until the run has ended and its files are complete. */
    public LoadSummary awaitSummary() {
        BackgroundTask.awaitAll(tasks);
        return requireNonNull(summary, "the run was closed before its end");
    }

    /** Stops the run if it has not ended. Its histories are completed, but it gets no summary. */
    @Override
    public void close() {
        closed = true;
        BackgroundTask.awaitAll(tasks);
    }

    private void createOutputDirectory() throws IOException {
        try {
            Files.createDirectories(options.output);
        } catch (IOException e) {
            throw new IOException("cannot create the directory --output " + options.output + ": " + e, e);
        }
        if (Files.exists(options.output.resolve(RunFile.NAME))
                || !HistoryFile.findAll(options.output).isEmpty()) {
            throw new IllegalArgumentException(
                    "--output " + options.output + " already holds a run; delete it or choose another directory");
        }
    }

    private void startSending() throws IOException, InterruptedException {
        String runJson = JsonFiles.format(options);
        progress.println("logging in " + sessions.size() + " sessions; " + generator);
        if (options.warmUp && !sessions.isEmpty()) {
            WarmUp.run(options.output, settings);
        }
        senders.logIn(sessions, statistics, options.output);
        senders.prepareSources(traffic);
        connectSubscribers();
        CpuAffinity affinity = senders.pinThreads();
        if (subscribers != null) {
            subscribers.pinThreads(affinity);
        }
        // Empties the young generation, so that no collection has to copy the sessions during the run.
        System.gc();
        Duration delay = options.startAt == null ? START_DELAY : Duration.between(Instant.now(), options.startAt);
        if (delay.isNegative()) {
            throw new IllegalArgumentException("--start-at " + options.startAt + " had passed by "
                    + delay.negated().toMillis() + " ms when the sessions were ready; choose a later time");
        }
        startNs = clock.getMonotonicNs() + delay.toNanos();
        senders.startSending(startNs);
        TimeUnit.NANOSECONDS.sleep(-getElapsedNs());
        TextFiles.write(options.output.resolve(RunFile.NAME), runJson + "\n");
        tasks.add(BackgroundTask.start("load-monitor", this::monitorRun));
    }

    private void connectSubscribers() throws IOException {
        Shard shard = options.findSubscriberShard().orElse(null);
        if (shard != null) {
            List<SubscriberGroup> groups = options.subscriberGroups == null
                    ? SubscriberGroup.createDefaults(options.subscribers)
                    : SubscriberGroup.readFile(options.subscriberGroups);
            subscribers = SubscriberLoad.start(
                    new FeedSites(config, options.otherSiteNodes),
                    groups,
                    options.feedTransport,
                    options.seed,
                    options.output,
                    shard.number() - 1,
                    shard.count(),
                    progress);
        }
    }

    /** Cleans up after a failed start, so that the same command can be repeated. */
    private void discardRun() throws IOException {
        CloseHelper.quietCloseAll(senders, traffic, subscribers);
        if (startNs == 0) {
            for (HistoryFile history : HistoryFile.findAll(options.output)) {
                Files.delete(history.path());
            }
        }
    }

    private void monitorRun() throws IOException, InterruptedException {
        try (traffic;
                senders;
                SubscriberLoad feedLoad = subscribers) {
            if (feedLoad != null) {
                monitorUntil(() -> getElapsedNs() >= traffic.getPeak().startNs());
                feedLoad.markPeakStart(traffic.getPeak().endNs() - getElapsedNs());
                monitorUntil(() -> getElapsedNs() >= traffic.getPeak().endNs() || hasFinishedSending());
                feedLoad.markPeakEnd();
            }
            monitorUntil(() -> senders.hasFinishedReceiving() && hasFinishedSending());
            if (feedLoad != null && !closed) {
                feedLoad.finish();
            }
        }
        if (!closed) {
            FeedSummary feed =
                    subscribers == null ? null : subscribers.summarizeRun(HistoryFile.findAll(options.output));
            Measurements measurements = statistics.finish(getElapsedNs(), generator, feed);
            measurements.write(options.output);
            summary = LoadSummary.of(measurements);
            JsonFiles.write(options.output.resolve("summary.json"), summary);
        }
    }

    /** A shard without sessions follows the schedule of the others. */
    private boolean hasFinishedSending() {
        return sessions.isEmpty() ? getElapsedNs() >= traffic.getEndNs() : senders.hasFinishedSending();
    }

    private void monitorUntil(BooleanSupplier condition) throws InterruptedException {
        while (!closed && !condition.getAsBoolean()) {
            senders.waitForPollInterval();
            if (getElapsedNs() >= statistics.getNextSampleNs()) {
                progress.println(statistics.takeSample(getElapsedNs()));
            }
        }
    }

    private long getElapsedNs() {
        return clock.getMonotonicNs() - startNs;
    }
}
