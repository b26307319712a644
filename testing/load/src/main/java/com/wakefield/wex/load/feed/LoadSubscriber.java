package com.wakefield.wex.load.feed;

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
import java.util.List;
import java.util.Objects;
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

    private List<Book> finalBooks = List.of();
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

    /** Returns the books as they were at {@link #close}. */
    Stream<Book> getBooks() {
        return finalBooks.stream();
    }

    void close() {
        thread.recordUnreadTime();
        recordReadingStopped();
        finalBooks = findBooks()
                .map(book -> new Book(book.getSymbol()).copyFrom(book))
                .toList();
        statistics.datagramSubscriberCount += client.usesDatagrams() ? 1 : 0;
        client.close();
    }

    @Override
    public void onBook(Book book, long changedSinceNs) {
        thread.recordUnreadTime();
        boolean stale = recordStaleChange(book);
        history.recordBook(
                plan.index(),
                book.getSymbol(),
                book.getSequence(),
                plan.depth(),
                BookDigest.hashBook(book),
                loop.getNowNs());
        if (stale) {
            statistics.staleNoticeCount++;
        } else {
            statistics.updateCount++;
        }
        // A book that is stale only for its age is measured too, or the slowest would be missing from the percentiles.
        if (book.isMarkedStale()) {
            return;
        }

        long previousSequence = currentSequences.put(book.getSymbol(), book.getSequence());
        if (previousSequence == NO_SEQUENCE
                && currentSequences.size() == plan.symbols().size()) {
            thread.onSubscriberConnected();
        }
        if (previousSequence < book.getSequence() && changedSinceNs != 0) {
            measureLag(book, previousSequence, changedSinceNs);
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

    /** Returns whether {@code book} is stale at the loop's time, which is also that of the records. */
    private boolean recordStaleChange(Book book) {
        boolean stale = book.isMarkedStale() || loop.getNowNs() > book.getExpiryNs();
        if (stale && currentSymbols.remove(book.getSymbol())) {
            // The book has been stale since its age passed the limit, whether or not this thread ran then.
            history.recordStaleMark(
                    plan.index(), book.getSymbol(), true, Math.min(loop.getNowNs(), book.getExpiryNs()));
        } else if (!stale && currentSymbols.add(book.getSymbol())) {
            history.recordStaleMark(plan.index(), book.getSymbol(), false, loop.getNowNs());
        }
        return stale;
    }

    /** The client may not have reported yet which books have expired. */
    private void recordReadingStopped() {
        findBooks().forEach(this::recordStaleChange);
        history.recordReadingStopped(plan.index(), loop.getNowNs());
    }

    private Stream<Book> findBooks() {
        return plan.symbols().stream().map(client::findBook).filter(Objects::nonNull);
    }

    private void measureLag(Book book, long previousSequence, long changedSinceNs) {
        long wallClockNs = loop.getClock().getWallClockNs();
        if (thread.isInPeak()) {
            statistics.stalenessUs.recordValue(NANOSECONDS.toMicros(Math.max(0, wallClockNs - changedSinceNs)));
            statistics.ageUs.recordValue(NANOSECONDS.toMicros(book.getAgeNs()));
        }
        if (changedSinceNs < catchUpStartNs) {
            statistics.recordCatchUp(
                    book.getSymbol(), previousSequence, catchUpStartNs, wallClockNs - catchUpStartNs - allowanceNs);
        }
    }

    private void toggleStall() {
        if (stalled && thread.holdsStalls()) {
            return;
        }
        thread.recordUnreadTime();
        stalled = !stalled;
        client.setReadEnabled(!stalled);
        if (stalled) {
            recordReadingStopped();
        } else {
            history.recordReadingResumed(plan.index(), loop.getNowNs());
            catchUpStartNs = loop.getClock().getWallClockNs();
        }
        stallTimer.schedule(MILLISECONDS.toNanos(plan.group().stallMs()));
    }
}
