package com.wakefield.wex.load.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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

/** One subscriber of a load run. It records every book, measures how far behind it is, and stalls if planned to. */
final class LoadSubscriber implements FeedListener {
    private static final long NO_SEQUENCE = -1;
    private static final long CURRENT_BIT = 1;
    private static final long NANOS_PER_MICRO = 1_000;

    private final SubscriberThread thread;
    private final EventLoop loop;
    private final HistoryWriter history;
    private final FeedStatistics statistics;
    private final SubscriberPlan plan;
    private final long allowanceNs;
    private final FeedClient client;
    private final Timer stallTimer;

    /** By symbol, the last sequence that was not marked as stale, above a bit that is set while the book is current. */
    private final Long2LongHashMap bookStates = new Long2LongHashMap(NO_SEQUENCE << 1);

    private int imageCount;

    private List<FinalBook> finalBooks = List.of();
    private boolean stalled;

    /** The wall-clock time at which load last eased or reading last resumed, or 0. */
    private long catchUpStartNs;

    record FinalBook(long symbol, long sequence, long timestampNs, boolean isStale) {}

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
    Stream<FinalBook> getBooks() {
        return finalBooks.stream();
    }

    /** The thread has read until {@code endNs}. The books age while it closes its other subscribers. */
    void close(long endNs) {
        thread.recordUnreadTime();
        recordReadingStopped();
        finalBooks = findBooks()
                .map(book -> new FinalBook(
                        book.getSymbol(),
                        book.getSequence(),
                        book.getTimestampNs(),
                        book.isMarkedStale() || endNs > book.getExpiryNs()))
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

        long previousSequence =
                bookStates.put(book.getSymbol(), (book.getSequence() << 1) | (stale ? 0 : CURRENT_BIT)) >> 1;
        if (previousSequence == NO_SEQUENCE && ++imageCount == plan.symbols().size()) {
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
        long state = bookStates.get(book.getSymbol());
        if (stale == ((state & CURRENT_BIT) != 0)) {
            bookStates.put(book.getSymbol(), state ^ CURRENT_BIT);
            // The book has been stale since its age passed the limit, whether or not this thread ran then.
            history.recordStaleMark(
                    plan.index(), book.getSymbol(), stale, Math.min(loop.getNowNs(), book.getExpiryNs()));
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
        long wallClockNs = thread.getWallClockNs();
        if (thread.isInPeak()) {
            statistics.stalenessUs.recordValue(Math.max(0, wallClockNs - changedSinceNs) / NANOS_PER_MICRO);
            statistics.ageUs.recordValue(book.getAgeNs(loop.getNowNs()) / NANOS_PER_MICRO);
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
