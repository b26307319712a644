package com.wakefield.wex.load.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.checker.history.HistoryFile;
import com.wakefield.wex.checker.history.HistoryWriter;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.load.BackgroundTask;
import com.wakefield.wex.load.RequestSource;
import com.wakefield.wex.load.SenderSettings;
import com.wakefield.wex.load.SessionPlan;
import com.wakefield.wex.load.Traffic;
import com.wakefield.wex.server.cpu.CpuAffinity;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.auth.DescriptorBudget;
import com.wakefield.wex.transport.system.SystemClock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Takes the sending threads through the stages of a run together. A failure of any of them is thrown to the caller. */
final class SenderGroup implements AutoCloseable {
    private static final long POLL_INTERVAL_MS = 2;

    /** Fills of resting orders and drop copies trail the last answer. They are complete after this long without any. */
    private static final long QUIET_PERIOD_NS = MILLISECONDS.toNanos(500);

    /**
     * Other clients can fill resting orders indefinitely, so the run does not wait for events that happen this long
     * after its last answer. The margin covers clock offsets, and shards that end slightly later.
     */
    private static final long REPORT_CUTOFF_DELAY_NS = SECONDS.toNanos(2);

    private final Clock clock = new SystemClock();
    private final ClusterConfig config;
    private final SenderSettings settings;
    private final List<Sender> senders = new ArrayList<>();
    private final List<BackgroundTask> tasks = new ArrayList<>();
    private final List<RequestSource> sources = new ArrayList<>();
    private @Nullable CpuAffinity affinity;
    private long lastLoginProblemNs;
    private boolean reportCutoffSet;

    SenderGroup(ClusterConfig config, SenderSettings settings) {
        this.config = config;
        this.settings = settings;
    }

    /** Starts the threads and waits until all of {@code sessions} can trade. */
    void logIn(List<SessionPlan> sessions, RunStatistics statistics, Path outputDirectory)
            throws IOException, InterruptedException {
        // Two sockets per session must leave some for subscribers.
        boolean keepsStandbys = 3L * sessions.size() <= DescriptorBudget.PROCESS.getSocketLimit();
        for (List<SessionPlan> plans : SessionPlan.splitByCost(sessions, settings.threadCount())) {
            if (!plans.isEmpty()) {
                String name = "sessions-" + plans.get(0).account().session();
                HistoryWriter history = HistoryFile.createWriter(outputDirectory, name, clock::getMonotonicNs);

                Sender sender = new Sender(config, plans, settings, keepsStandbys, history, statistics.createMeter());
                senders.add(sender);
                tasks.add(BackgroundTask.start(name, sender::run));
            }
        }
        long deadlineNs = clock.getMonotonicNs() + SECONDS.toNanos(settings.timeoutSeconds());
        for (Optional<String> problem = findLoginProblem(); problem.isPresent(); problem = findLoginProblem()) {
            if (clock.getMonotonicNs() > deadlineNs) {
                throw new IllegalStateException("no login within " + settings.timeoutSeconds() + " s: " + problem.get()
                        + "; see wex cluster status");
            }
            waitForPollInterval();
        }
    }

    void prepareSources(Traffic traffic) throws InterruptedException {
        for (Sender sender : senders) {
            sources.add(awaitResult(sender.createSource(traffic)));
        }
        traffic.prepareSources();
    }

    /** Gives each sending thread its own CPU, and moves all other threads off the cluster's, if the plan says so. */
    CpuAffinity pinThreads() throws InterruptedException {
        affinity = CpuAffinity.confineProcess(settings.cpuPlan());
        for (Sender sender : senders) {
            awaitResult(sender.pinThread(affinity));
        }
        return affinity;
    }

    void startSending(long startNs) {
        for (int index = 0; index < senders.size(); index++) {
            senders.get(index).startSending(sources.get(index), startNs);
        }
    }

    /** Returns whether every request has been sent, and has been answered or has timed out. */
    boolean hasFinishedSending() {
        return getIdleSinceNs() != Long.MAX_VALUE;
    }

    /**
     * Returns whether the trailing reports have arrived too. A session that is reconnecting gets the timeout for that.
     */
    boolean hasFinishedReceiving() {
        if (!reportCutoffSet && hasFinishedSending()) {
            reportCutoffSet = true;
            senders.forEach(sender -> sender.setReportCutoffNs(clock.getWallClockNs() + REPORT_CUTOFF_DELAY_NS));
        }
        long nowNs = clock.getMonotonicNs();
        long idleNs = nowNs - getIdleSinceNs();
        if (findLoginProblem().isPresent()) {
            lastLoginProblemNs = nowNs;
        }
        return Math.min(idleNs, nowNs - lastLoginProblemNs) > QUIET_PERIOD_NS
                || idleNs > SECONDS.toNanos(settings.timeoutSeconds());
    }

    void throwIfFailed() {
        tasks.forEach(BackgroundTask::throwIfFailed);
    }

    void waitForPollInterval() throws InterruptedException {
        throwIfFailed();
        Thread.sleep(POLL_INTERVAL_MS);
    }

    @Override
    public void close() {
        senders.forEach(Sender::stop);
        CloseHelper.close(affinity);
        BackgroundTask.awaitAll(tasks);
    }

    private <T> T awaitResult(CompletableFuture<T> result) throws InterruptedException {
        while (!result.isDone()) {
            waitForPollInterval();
        }
        return result.join();
    }

    private long getIdleSinceNs() {
        long idleSinceNs = 0;
        for (Sender sender : senders) {
            idleSinceNs = Math.max(idleSinceNs, sender.getIdleSinceNs());
        }
        return idleSinceNs;
    }

    private Optional<String> findLoginProblem() {
        return senders.stream()
                .map(Sender::getLoginProblem)
                .filter(Objects::nonNull)
                .findFirst();
    }
}
