package com.wakefield.wex.load.run;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.checker.history.HistoryWriter;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.load.LoadSession;
import com.wakefield.wex.load.RequestSource;
import com.wakefield.wex.load.SenderSettings;
import com.wakefield.wex.load.SessionPlan;
import com.wakefield.wex.load.Traffic;
import com.wakefield.wex.load.measurement.Counter;
import com.wakefield.wex.load.measurement.RequestMeter;
import com.wakefield.wex.server.cpu.CpuAffinity;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One thread of the generator: an event loop with its sessions, which sends each request when it is due. */
final class Sender implements Runnable {
    /** A sender that is behind reads its sockets again after this many requests. */
    private static final int MAX_BATCH_SIZE = 1_024;

    /** Bounds memory. Past it, sending waits for answers, and that wait is part of the delayed requests' latency. */
    private static final int MAX_PENDING_COUNT = 1_000_000;

    private static final long STATUS_INTERVAL_NS = MILLISECONDS.toNanos(20);

    /** Visiting thousands of sessions at once would delay the requests that are due meanwhile by a millisecond. */
    private static final int MAX_EXPIRY_CHECK_COUNT = 256;

    private static final long SELECT_RESOLUTION_NS = MILLISECONDS.toNanos(1);
    private static final long MAX_PARK_NS = MICROSECONDS.toNanos(50);

    /** So many requests fit in the smallest usual receive buffer of a gateway's socket, even in one packet each. */
    private static final int MAX_TIMED_BACKLOG_COUNT = 64;

    private static final long FLUSH_RECORD_INTERVAL_NS = MILLISECONDS.toNanos(1);

    private final SenderSettings settings;
    private final int partitionCount;
    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final HistoryWriter history;
    private final RequestMeter meter;
    private final List<LoadSession> sessions = new ArrayList<>();
    private final Set<LoadSession> unreadySessions = new LinkedHashSet<>();
    private @Nullable RequestSource source;
    private int expiryCheckIndex;

    /** The monotonic time of the next batch, or {@link RequestSource#EXHAUSTED} before the start and after the end. */
    private long nextBatchNs = RequestSource.EXHAUSTED;

    private long flushedCount;
    private long nextFlushRecordNs;
    private volatile @Nullable String loginProblem = "not connected yet";
    private volatile long idleSinceNs = Long.MAX_VALUE;
    private volatile boolean stopped;

    Sender(
            ClusterConfig config,
            List<SessionPlan> plans,
            SenderSettings settings,
            boolean keepsStandbys,
            HistoryWriter history,
            RequestMeter meter) {
        this.settings = settings;
        this.partitionCount = config.getPartitionCount();
        this.history = history;
        this.meter = meter;
        loop.execute(() -> {
            for (SessionPlan plan : plans) {
                sessions.add(new LoadSession(
                        sessions.size(),
                        plan,
                        keepsStandbys,
                        config.tradingDay(),
                        loop,
                        history,
                        meter,
                        unreadySessions::add));
            }
            unreadySessions.addAll(sessions);
            loop.createTimer(this::updateStatus).scheduleRepeating(STATUS_INTERVAL_NS);
        });
        loop.addAgent(this::sendDueRequests);
    }

    /** Returns why one of the sessions cannot trade, or null if all can. Thread-safe. */
    @Nullable
    String getLoginProblem() {
        return loginProblem;
    }

    /** Returns since when nothing is left to send or await and no report has come, or Long.MAX_VALUE. Thread-safe. */
    long getIdleSinceNs() {
        return idleSinceNs;
    }

    /** Creates this sender's source on its thread. Thread-safe. */
    CompletableFuture<RequestSource> createSource(Traffic traffic) {
        return CompletableFuture.supplyAsync(() -> traffic.createSource(sessions), loop::execute);
    }

    /** Thread-safe. */
    CompletableFuture<Void> pinThread(CpuAffinity affinity) {
        return CompletableFuture.runAsync(affinity::pinCurrentThread, loop::execute);
    }

    /** Sends the requests of {@code newSource}, whose times are relative to {@code startNs}. Thread-safe. */
    void startSending(RequestSource newSource, long startNs) {
        loop.execute(() -> {
            source = newSource;
            sessions.forEach(session -> session.setSource(newSource));
            meter.setStartNs(startNs);
            nextBatchNs = startNs;
        });
    }

    /** Makes {@link #getIdleSinceNs} ignore reports with a timestamp after {@code wallClockNs}. Thread-safe. */
    void setReportCutoffNs(long wallClockNs) {
        loop.execute(() -> meter.setReportCutoffNs(wallClockNs));
    }

    /** Makes {@link #run} log out, complete the history and return. Thread-safe. */
    void stop() {
        stopped = true;
    }

    @Override
    public void run() {
        try (history;
                loop) {

            boolean idle = false;
            while (!stopped) {
                long valueAtEnter = meter.enterCriticalSection();
                try {
                    idle = runIteration(idle) == 0;
                } finally {
                    meter.exitCriticalSection(valueAtEnter);
                }
                recordFlush();
            }
            sessions.forEach(LoadSession::close);
        }
    }

    /** A selector waits in whole milliseconds, which would send late, so the last part of a wait spins or parks. */
    private int runIteration(boolean idle) {
        long waitNs = nextBatchNs - loop.getNowNs();
        if (idle && waitNs > 2 * SELECT_RESOLUTION_NS) {
            return loop.runOnce(waitNs - 2 * SELECT_RESOLUTION_NS);
        }
        if (idle && (!settings.spin() || loop.isBatching())) {
            LockSupport.parkNanos(waitNs > 0 ? Math.min(waitNs, MAX_PARK_NS) : MAX_PARK_NS);
        }
        return loop.runOnce(0);
    }

    /** An iteration of the loop ends with its writes. A later time than that only makes the check more lenient. */
    private void recordFlush() {
        if (meter.getCount(Counter.SENT) > flushedCount
                && Math.max(loop.getNowNs(), nextBatchNs) >= nextFlushRecordNs) {
            history.recordFlush(
                    MILLISECONDS.toNanos(settings.maxTransitMs()),
                    settings.timesFixOrders() ? MAX_TIMED_BACKLOG_COUNT : -1,
                    loop.refreshTime());
            flushedCount = meter.getCount(Counter.SENT);
            nextFlushRecordNs = loop.getNowNs() + FLUSH_RECORD_INTERVAL_NS;
        }
    }

    private int sendDueRequests(long nowNs) {
        if (nowNs < nextBatchNs || source == null) {
            return 0;
        }
        long elapsedNs = nowNs - meter.getStartNs();
        long maxCount = Math.min(MAX_BATCH_SIZE, MAX_PENDING_COUNT - meter.getPendingCount());
        int count = 0;
        while (count < maxCount && source.getNextTimeNs() <= elapsedNs && source.sendNext()) {
            count++;
        }
        long nextTimeNs = source.getNextTimeNs();
        nextBatchNs = nextTimeNs == RequestSource.EXHAUSTED
                ? RequestSource.EXHAUSTED
                : Math.max(meter.getStartNs() + nextTimeNs, nowNs + MICROSECONDS.toNanos(settings.writeIntervalUs()));
        return count;
    }

    private void updateStatus() {
        long expiryNs = loop.getNowNs() - SECONDS.toNanos(settings.timeoutSeconds());
        long pendingCount = meter.getPendingCount();
        for (int count = Math.min(sessions.size(), MAX_EXPIRY_CHECK_COUNT); count > 0; count--) {
            expiryCheckIndex = (expiryCheckIndex + 1) % sessions.size();
            sessions.get(expiryCheckIndex).expireRequests(expiryNs);
        }
        unreadySessions.removeIf(session -> session.isReady(partitionCount));
        loginProblem = unreadySessions.isEmpty()
                ? null
                : unreadySessions.iterator().next().describeLoginState();
        if (meter.getPendingCount() < pendingCount) {
            // A timeout fails the run, so the remaining requests would only postpone that result.
            nextBatchNs = RequestSource.EXHAUSTED;
        }
        if (source != null && nextBatchNs == RequestSource.EXHAUSTED && meter.getPendingCount() == 0) {
            idleSinceNs = Math.max(Math.min(idleSinceNs, loop.getNowNs()), meter.getLastReportNs());
        }
    }
}
