package com.wakefield.wex.load.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.checker.history.BookDigest;
import com.wakefield.wex.checker.history.HistoryWriter;
import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedListener;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/** One subscriber of a load run. It records every book, measures how far behind it is, and stalls if planned to. */
final class LoadSubscriber implements FeedListener {
    private static final long NO_SEQUENCE = -1;

    private final SubscriberThread thread;
    private final EventLoop loop;
    private final HistoryWriter history;
    private final FeedStatistics statistics;
    private final SubscriberPlan plan;
    private final long allowanceNs;
    private final FeedClient client;
    private final Timer stallTimer;
    private final Long2LongHashMap currentSequences = new Long2LongHashMap(NO_SEQUENCE);
    private final LongHashSet currentSymbols = new LongHashSet();

    private boolean stalled;

    /** The wall-clock time at which load last eased or reading last resumed, or 0. */
    private long catchUpStartNs;

    LoadSubscriber(SubscriberThread thread, SubscriberPlan plan, FeedOptions options) {
        this.thread = thread;
        this.loop = thread.getLoop();
        this.history = thread.getHistory();
        this.statistics = thread.getStatistics();
        this.plan = plan;
        this.allowanceNs = plan.getCatchUpAllowanceNs();
        this.stallTimer = loop.createTimer(this::toggleStall);
        this.client = new FeedClient(loop, options, this);
        statistics.subscriberCount++;
        history.recordCatchUpAllowance(plan.index(), allowanceNs, loop.getNowNs());
        plan.symbols().forEach(symbol -> history.recordSubscription(plan.index(), symbol, loop.getNowNs()));
        if (plan.group().symbolCount() == SubscriberGroup.ALL_SYMBOLS) {
            client.subscribe(Symbols.ALL);
        } else {
            plan.symbols().forEach(client::subscribe);
        }
    }

    /** Schedules the first stall after {@code phase}, from 0 to 1, of the period of a stall and a read. */
    void startStalls(double phase) {
        if (plan.group().stallMs() > 0) {
            stallTimer.schedule(
                    (long) (phase * MILLISECONDS.toNanos(2L * plan.group().stallMs())));
        }
    }

    void endStalls() {
        if (stalled) {
            toggleStall();
        }
        stallTimer.cancel();
    }

    void onPeakEnd(long wallClockNs) {
        boolean isStallHeld = stalled && !stallTimer.isScheduled();
        if (isStallHeld) {
            toggleStall();
        }
        catchUpStartNs = wallClockNs;
    }

    Stream<Book> getBooks() {
        return plan.symbols().stream().map(symbol -> requireNonNull(client.findBook(symbol)));
    }

    void close() {
        thread.recordPause();
        history.recordReadingStopped(plan.index(), loop.getNowNs());
        client.close();
    }

    @Override
    public void onBook(Book book, long changedSinceNs) {
        thread.recordPause();
        if (book.isStale() ? currentSymbols.remove(book.getSymbol()) : currentSymbols.add(book.getSymbol())) {
            history.recordStaleMark(plan.index(), book.getSymbol(), book.isStale(), loop.getNowNs());
        }
        history.recordBook(
                plan.index(),
                book.getSymbol(),
                book.getSequence(),
                plan.depth(),
                BookDigest.hashBook(book),
                loop.getNowNs());
        if (book.isStale()) {
            statistics.staleNoticeCount++;
            return;
        }
        statistics.updateCount++;

        long previousSequence = currentSequences.put(book.getSymbol(), book.getSequence());
        if (previousSequence == NO_SEQUENCE
                && currentSequences.size() == plan.symbols().size()) {
            thread.onSubscriberConnected();
        }
        if (previousSequence < book.getSequence() && changedSinceNs != 0) {
            measureLag(book.getSymbol(), previousSequence, changedSinceNs);
        }
    }

    @Override
    public void onSubscribeRejected(long symbol, SubscribeRejectReason reason) {
        throw new IllegalStateException(
                "a relay rejected a subscription of subscriber " + plan.index() + ": " + reason);
    }

    /** The thread reports the cause once for all of its subscribers. */
    @Override
    public void onLoginRefused(String cause) {}

    @Override
    public void onConnectionError(Endpoint server, DisconnectReason reason, String message) {
        statistics.connectionErrorCount++;
        thread.onConnectionError(reason, "relay " + server + ": " + message);
    }

    private void measureLag(long symbol, long previousSequence, long changedSinceNs) {
        long wallClockNs = loop.getClock().getWallClockNs();
        if (thread.isInPeak()) {
            statistics.stalenessUs.recordValue(NANOSECONDS.toMicros(Math.max(0, wallClockNs - changedSinceNs)));
        }
        if (changedSinceNs < catchUpStartNs) {
            statistics.recordCatchUp(
                    symbol, previousSequence, catchUpStartNs, wallClockNs - catchUpStartNs - allowanceNs);
        }
    }

    private void toggleStall() {
        if (stalled && thread.holdsStalls()) {
            return;
        }
        thread.recordPause();
        stalled = !stalled;
        client.setReadEnabled(!stalled);
        if (stalled) {
            history.recordReadingStopped(plan.index(), loop.getNowNs());
        } else {
            history.recordReadingResumed(plan.index(), loop.getNowNs());
            catchUpStartNs = loop.getClock().getWallClockNs();
        }
        stallTimer.schedule(MILLISECONDS.toNanos(plan.group().stallMs()));
    }
}
