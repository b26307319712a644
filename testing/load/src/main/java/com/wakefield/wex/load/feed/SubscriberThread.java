package com.wakefield.wex.load.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.checker.history.HistoryFile;
import com.wakefield.wex.checker.history.HistoryWriter;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Runs subscribers of one group on one event loop, with one history file. */
final class SubscriberThread {
    /** Keeps the start of a run from overflowing the relays' accept queues. */
    private static final int MAX_CONNECTING_COUNT = 400;

    private static final long CONNECT_TIMEOUT_SECONDS = 20;
    private static final long MONITOR_INTERVAL_NS = MILLISECONDS.toNanos(10);

    /** Input may wait this long for the thread. Any longer wait is recorded, since the feed is not to blame for it. */
    private static final long MAX_READ_DELAY_NS = MILLISECONDS.toNanos(40);

    private static final long MIN_UNREAD_RECORD_NS = MILLISECONDS.toNanos(1);

    private final FeedSites sites;
    private final List<Account> accounts;
    private final List<SubscriberPlan> plans;
    private final int maxDatagramSubscriberCount;

    private final ThrottledPlatform platform;
    private final EventLoop loop;
    private final HistoryWriter history;
    private final Timer connectTimer;
    private final FeedStatistics statistics = new FeedStatistics();
    private final List<LoadSubscriber> subscribers = new ArrayList<>();
    private final CompletableFuture<Boolean> connected = new CompletableFuture<>();
    private final CompletableFuture<Void> ended;
    private BooleanSupplier hasInjectedOutage = () -> false;
    private long unreadRecordedUntilNs;
    private long wallClockOffsetNs;
    private int connectedCount;
    private String lastError = "the relays have no current books";
    private long peakEndNs;
    private boolean inPeak;
    private boolean stopped;

    /** Starts the thread, which starts to connect. The first {@code datagramShare} of the subscribers may use UDP. */
    SubscriberThread(FeedSites sites, List<SubscriberPlan> plans, double datagramShare, Path outputDirectory)
            throws IOException {
        this.sites = sites;
        this.accounts = sites.cluster().getAccounts(AccessProtocol.FEED);
        if (accounts.isEmpty()) {
            throw new IllegalArgumentException("subscribers need an account with protocol feed in credentials.csv");
        }
        String name = "subscribers-" + plans.get(0).index();
        this.plans = plans;
        this.maxDatagramSubscriberCount = (int) (datagramShare * plans.size());
        this.platform = new ThrottledPlatform(getGroup().readBytesPerSecond(), this::preparePoll);
        this.loop = platform.getLoop();
        this.history = HistoryFile.createWriter(outputDirectory, name, loop.getClock()::getMonotonicNs);
        this.connectTimer = loop.createTimer(() -> {
            throw new IllegalStateException(
                    "no subscriber connected for " + CONNECT_TIMEOUT_SECONDS + " s: " + lastError);
        });
        this.ended = CompletableFuture.runAsync(this::runLoop, task -> new Thread(task, name).start());
    }

    SubscriberGroup getGroup() {
        return plans.get(0).group();
    }

    /** Blocks until every subscriber has a current image of each of its books, or the thread has failed. */
    void waitUntilConnected() {
        joinFuture(CompletableFuture.anyOf(connected, ended));
    }

    void runAndWait(Runnable task) {
        joinFuture(CompletableFuture.anyOf(CompletableFuture.runAsync(task, loop::execute), ended));
    }

    void setInjectedOutageCheck(BooleanSupplier check) {
        loop.execute(() -> hasInjectedOutage = check);
    }

    void markPeakStart(long durationNs) {
        loop.execute(() -> {
            inPeak = true;
            peakEndNs = loop.getNowNs() + durationNs;
        });
    }

    /** Starts the catch-up of every subscriber. */
    void markPeakEnd() {
        long wallClockNs = loop.getClock().getWallClockNs();
        long nowNs = loop.getClock().getMonotonicNs();
        loop.execute(() -> {
            inPeak = false;
            recordUnreadTime();
            history.recordLoadEased(nowNs);
            subscribers.forEach(subscriber -> subscriber.onPeakEnd(wallClockNs));
        });
    }

    /** Ends all stalls, and returns the longest catch-up allowance. */
    long markLoadEnd() {
        loop.execute(() -> {
            recordUnreadTime();
            subscribers.forEach(LoadSubscriber::endStalls);
            history.recordLoadEased(loop.getNowNs());
        });
        return plans.stream()
                .mapToLong(SubscriberPlan::getCatchUpAllowanceNs)
                .max()
                .orElse(0);
    }

    void requestStop() {
        loop.execute(() -> stopped = true);
    }

    /** Blocks until the thread has ended, and throws its failure if it had one. */
    void waitUntilEnded() {
        joinFuture(ended);
    }

    // The remaining methods are for the thread itself, or for any thread after it has ended.

    EventLoop getLoop() {
        return loop;
    }

    HistoryWriter getHistory() {
        return history;
    }

    FeedStatistics getStatistics() {
        return statistics;
    }

    Stream<LoadSubscriber.FinalBook> getBooks() {
        return subscribers.stream().flatMap(LoadSubscriber::getBooks);
    }

    /** Returns the loop's time on the wall clock, without reading a clock. */
    long getWallClockNs() {
        return loop.getNowNs() + wallClockOffsetNs;
    }

    boolean isInPeak() {
        return inPeak;
    }

    /** Returns whether a stall that is due to end now continues until the end of the peak. */
    boolean holdsStalls() {
        return inPeak && getGroup().holdsStall(peakEndNs - loop.getNowNs());
    }

    /** Records the time so far for which input may have waited too long, whether the thread was paused or busy. */
    void recordUnreadTime() {
        // The client library judges a book's age by the clock, so the records must not have an earlier time.
        loop.refreshTime();
        long startNs = Math.max(unreadRecordedUntilNs, platform.getCompletePollNs() + MAX_READ_DELAY_NS);
        long durationNs = loop.getNowNs() - startNs;
        if (durationNs >= MIN_UNREAD_RECORD_NS) {
            unreadRecordedUntilNs = loop.getNowNs();
            history.recordRecorderPaused(durationNs, unreadRecordedUntilNs);
            statistics.unreadNs += connected.isDone() ? durationNs : 0;
        }
    }

    void onSubscriberConnected() {
        if (++connectedCount < plans.size()) {
            connectMoreSubscribers();
            return;
        }
        connectTimer.cancel();
        for (int index = 0; index < subscribers.size(); index++) {
            subscribers.get(index).startStalls((double) index / subscribers.size());
        }
        connected.complete(true);
    }

    void onConnectionError(DisconnectReason reason, String message) {
        if (reason == DisconnectReason.AUTHENTICATION_FAILED) {
            throw new IllegalStateException(message);
        }
        lastError = message;
    }

    private void connectMoreSubscribers() {
        connectTimer.schedule(SECONDS.toNanos(CONNECT_TIMEOUT_SECONDS));
        while (subscribers.size() < Math.min(plans.size(), connectedCount + MAX_CONNECTING_COUNT)) {
            SubscriberPlan plan = plans.get(subscribers.size());
            Credentials credentials =
                    accounts.get(plan.index() % accounts.size()).credentials();
            FeedTransport transport =
                    subscribers.size() < maxDatagramSubscriberCount ? FeedTransport.AUTO : FeedTransport.TCP;
            subscribers.add(new LoadSubscriber(
                    this, plan, plan.createOptions(sites, credentials).withTransport(transport)));
        }
    }

    /** A pause between the two clock reads can only make the next updates seem older. */
    private void preparePoll() {
        recordUnreadTime();
        wallClockOffsetNs = loop.getClock().getWallClockNs() - loop.getNowNs();
    }

    private void recordInterruptions() {
        recordUnreadTime();
        if (hasInjectedOutage.getAsBoolean()) {
            history.recordInjectedOutage(loop.getNowNs());
        }
    }

    private void runLoop() {
        try (loop;
                history) {
            loop.createTimer(this::recordInterruptions).scheduleRepeating(MONITOR_INTERVAL_NS);
            loop.execute(this::connectMoreSubscribers);
            loop.runUntil(() -> stopped, 0);
            long endNs = loop.refreshTime();
            subscribers.forEach(subscriber -> subscriber.close(endNs));
        }
    }

    private static void joinFuture(CompletableFuture<?> future) {
        try {
            future.join();
        } catch (CompletionException e) {
            Throwable cause = requireNonNull(e.getCause());
            throw new IllegalStateException(
                    "subscribers failed: " + Objects.toString(cause.getMessage(), cause.toString()), cause);
        }
    }
}
