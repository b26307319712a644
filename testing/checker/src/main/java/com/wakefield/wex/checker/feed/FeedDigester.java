package com.wakefield.wex.checker.feed;

import com.wakefield.wex.checker.digest.FeedDigest;
import com.wakefield.wex.checker.digest.FeedObservations;
import com.wakefield.wex.checker.digest.FeedObservations.BookGroup;
import com.wakefield.wex.checker.digest.FeedObservations.CatchUp;
import com.wakefield.wex.checker.digest.FeedObservations.CurrentPeriod;
import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.protocol.Symbols;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** Checks the order of the feed books in one history, and collects the distinct books and the catch-up results. */
public final class FeedDigester implements HistoryListener {
    private static final long CATCH_UP_LIMIT_NS = TimeUnit.SECONDS.toNanos(1);

    /** A failure must first be detected, so its stale mark may take this many times the catch-up limit. */
    private static final int STALE_MARK_LIMIT_FACTOR = 2;

    /** Larger groups make a smaller digest, and smaller ones locate a wrong book more exactly. */
    private static final int TARGET_GROUP_COUNT = 20_000;

    private final Findings findings;
    private final Int2ObjectHashMap<Subscriber> subscribers = new Int2ObjectHashMap<>();
    private final Long2ObjectHashMap<SymbolFeed> feeds = new Long2ObjectHashMap<>();
    private final Queue<Deadline> deadlines = new PriorityQueue<>(Comparator.comparingLong(Deadline::deadlineNs));
    private long bookCount;
    private long recordingEndNs;

    /** The total time for which the recording thread left sockets unread. A catch-up limit does not count it. */
    private long unreadNs;

    /** The latest unbroken period of that time. */
    private long unreadStartNs = Long.MIN_VALUE;

    private long unreadEndNs = Long.MIN_VALUE;

    public FeedDigester(Findings findings) {
        this.findings = findings;
    }

    public long getBookCount() {
        return bookCount;
    }

    public long getRecordingEndNs() {
        return recordingEndNs;
    }

    public long getUnreadNs() {
        return unreadNs;
    }

    public List<FeedDigest> buildDigests() {
        subscribers.values().forEach(subscriber -> subscriber.endCatchUps(CatchUp.NONE));
        int groupSize = (int) (1 + bookCount / TARGET_GROUP_COUNT);
        return feeds.values().stream().map(feed -> feed.buildDigest(groupSize)).toList();
    }

    @Override
    public void onSubscription(int subscriber, long symbol, long timeNs) {
        getSubscription(subscriber, symbol, timeNs);
    }

    @Override
    public void onBook(int subscriber, long symbol, long symbolSequence, int depth, long digest, long timeNs) {
        expireDeadlines(timeNs);
        bookCount++;
        recordingEndNs = Math.max(recordingEndNs, timeNs);
        Subscription subscription = getSubscription(subscriber, symbol, timeNs);
        if (symbolSequence < subscription.symbolSequence) {
            findings.addViolation(
                    Promise.FEED_ORDER,
                    describeBook(subscriber, symbol, symbolSequence) + " after " + subscription.symbolSequence);
        } else if (symbolSequence > subscription.symbolSequence) {
            subscription.endCatchUps(timeNs, symbolSequence);
            endCurrentPeriod(getSubscriber(subscriber), subscription, timeNs);
        }
        subscription.symbolSequence = symbolSequence;

        BookSeries books = subscription.feed.booksByDepth.computeIfAbsent(depth, BookSeries::new);
        if (!books.addBook(symbolSequence, digest)) {
            findings.addViolation(
                    Promise.FEED_BOOKS,
                    describeBook(subscriber, symbol, symbolSequence)
                            + ", which differs from an earlier book with that sequence");
        }
    }

    @Override
    public void onStaleMark(int subscriber, long symbol, boolean stale, long timeNs) {
        Subscription subscription = getSubscription(subscriber, symbol, timeNs);
        endCurrentPeriod(getSubscriber(subscriber), subscription, timeNs);
        subscription.current = !stale;
    }

    @Override
    public void onRecorderPaused(long durationNs, long timeNs) {
        expireDeadlines(timeNs - durationNs);
        unreadNs += durationNs;
        unreadStartNs = timeNs - durationNs <= unreadEndNs ? unreadStartNs : timeNs - durationNs;
        unreadEndNs = timeNs;
    }

    @Override
    public void onInjectedOutage(long timeNs) {
        expireDeadlines(timeNs);
        deadlines.removeIf(deadline -> deadline.startNs() == deadline.subscriber().resumeTimeNs);
    }

    @Override
    public void onCatchUpAllowance(int subscriber, long allowanceNs) {
        getSubscriber(subscriber).allowanceNs = allowanceNs;
    }

    @Override
    public void onReadingStopped(int subscriber, long timeNs) {
        expireDeadlines(timeNs);
        recordingEndNs = Math.max(recordingEndNs, timeNs);
        Subscriber stopped = getSubscriber(subscriber);
        endCurrentPeriods(stopped, timeNs);
        stopped.reading = false;
        stopped.stopTimeNs = timeNs;
        stopped.stopCount++;
    }

    @Override
    public void onReadingResumed(int subscriber, long timeNs) {
        Subscriber resumed = getSubscriber(subscriber);
        if (!resumed.reading) {
            // Only a pause that a new deadline follows ends a catch-up. The final disconnect does not.
            resumed.endCatchUps(resumed.stopTimeNs);
        }
        endCurrentPeriods(resumed, timeNs);
        resumed.reading = true;
        resumed.resumeTimeNs = timeNs;
        addDeadline(resumed, timeNs);
    }

    @Override
    public void onLoadEased(long timeNs) {
        for (Subscriber subscriber : subscribers.values()) {
            if (subscriber.reading && subscriber.resumeTimeNs < timeNs) {
                addDeadline(subscriber, timeNs);
            }
        }
    }

    private void endCurrentPeriods(Subscriber subscriber, long timeNs) {
        subscriber.subscriptions.values().forEach(subscription -> endCurrentPeriod(subscriber, subscription, timeNs));
    }

    /** Call this before the book, its stale mark or {@code subscriber.reading} changes. */
    private void endCurrentPeriod(Subscriber subscriber, Subscription subscription, long timeNs) {
        long endNs = timeNs - STALE_MARK_LIMIT_FACTOR * (CATCH_UP_LIMIT_NS + subscriber.allowanceNs);
        if (subscription.current && subscriber.reading && endNs > subscription.changeTimeNs) {
            subscription.feed.addCurrentPeriod(
                    new CurrentPeriod(subscriber.id, subscription.symbolSequence, subscription.changeTimeNs, endNs));
        }
        subscription.changeTimeNs = timeNs;
    }

    /** Load can ease while the thread does not read, and is then recorded later. */
    private void addDeadline(Subscriber subscriber, long startNs) {
        long unreadSinceStartNs = startNs < unreadEndNs ? unreadEndNs - Math.max(startNs, unreadStartNs) : 0;
        long deadlineNs = startNs + CATCH_UP_LIMIT_NS + subscriber.allowanceNs + unreadSinceStartNs;
        queueDeadline(new Deadline(subscriber, subscriber.stopCount, startNs, deadlineNs, unreadNs), startNs);
    }

    private void expireDeadlines(long timeNs) {
        while (!deadlines.isEmpty() && deadlines.element().deadlineNs() < timeNs) {
            Deadline deadline = deadlines.remove();
            if (deadline.unreadNs() < unreadNs) {
                queueDeadline(deadline.postpone(unreadNs), deadline.deadlineNs());
            } else if (deadline.stopCount() == deadline.subscriber().stopCount) {
                deadline.subscriber().recordCatchUps(deadline.startNs(), deadline.deadlineNs() - deadline.startNs());
            }
        }
    }

    /** A limit that unread time has more than doubled no longer shows whether the feed was in time. */
    private void queueDeadline(Deadline deadline, long previousDeadlineNs) {
        long latestNs = deadline.startNs() + 2 * CATCH_UP_LIMIT_NS + deadline.subscriber().allowanceNs;
        if (previousDeadlineNs <= latestNs
                && deadline.deadlineNs() > latestNs
                && deadline.stopCount() == deadline.subscriber().stopCount) {
            findings.addViolation(
                    Promise.FEED_CATCH_UP,
                    "the catch-up of subscriber " + deadline.subscriber().id
                            + " is not shown: its own thread left sockets unread for over a second of it");
        }
        deadlines.add(deadline);
    }

    private Subscriber getSubscriber(int subscriber) {
        return subscribers.computeIfAbsent(subscriber, Subscriber::new);
    }

    private Subscription getSubscription(int subscriber, long symbol, long timeNs) {
        return getSubscriber(subscriber)
                .subscriptions
                .computeIfAbsent(
                        symbol, unused -> new Subscription(feeds.computeIfAbsent(symbol, SymbolFeed::new), timeNs));
    }

    private static String describeBook(int subscriber, long symbol, long symbolSequence) {
        return "subscriber " + subscriber + " received " + Symbols.decode(symbol) + " at symbolSequence "
                + symbolSequence;
    }

    /**
     * A catch-up deadline. It lapses if the subscriber stops reading, which changes its {@code stopCount}.
     *
     * @param unreadNs the thread's total unread time that {@code deadlineNs} has been postponed for
     */
    private record Deadline(Subscriber subscriber, int stopCount, long startNs, long deadlineNs, long unreadNs) {
        Deadline postpone(long newUnreadNs) {
            return new Deadline(subscriber, stopCount, startNs, deadlineNs + newUnreadNs - unreadNs, newUnreadNs);
        }
    }

    private static final class Subscriber {
        final int id;
        final Long2ObjectHashMap<Subscription> subscriptions = new Long2ObjectHashMap<>();
        boolean reading = true;
        int stopCount;
        long stopTimeNs;
        long resumeTimeNs = Long.MIN_VALUE;
        long allowanceNs;

        Subscriber(int id) {
            this.id = id;
        }

        void recordCatchUps(long startNs, long limitNs) {
            for (Subscription subscription : subscriptions.values()) {
                if (subscription.startNs <= startNs) {
                    subscription.unfinishedCatchUps.add(
                            CatchUp.createUnfinished(id, subscription.symbolSequence, startNs, limitNs));
                }
            }
        }

        void endCatchUps(long endNs) {
            subscriptions.values().forEach(subscription -> subscription.endCatchUps(endNs, CatchUp.NONE));
        }
    }

    private static final class Subscription {
        final SymbolFeed feed;
        final long startNs;
        final List<CatchUp> unfinishedCatchUps = new ArrayList<>();
        long symbolSequence;
        boolean current;
        long changeTimeNs;

        Subscription(SymbolFeed feed, long startNs) {
            this.feed = feed;
            this.startNs = startNs;
        }

        void endCatchUps(long endNs, long nextSequence) {
            for (CatchUp catchUp : unfinishedCatchUps) {
                feed.addCatchUp(catchUp.withEnd(endNs, nextSequence));
            }
            unfinishedCatchUps.clear();
        }
    }

    private record CatchUpKey(long symbolSequence, long startNs, long limitNs) {}

    private static final class SymbolFeed {
        final long symbol;
        final Int2ObjectHashMap<BookSeries> booksByDepth = new Int2ObjectHashMap<>();
        final Map<CatchUpKey, CatchUp> catchUps = new LinkedHashMap<>();
        final Map<Long, Deque<CurrentPeriod>> periodsBySequence = new LinkedHashMap<>();

        SymbolFeed(long symbol) {
            this.symbol = symbol;
        }

        /** Of the catch-ups with the same book and deadline, keeps the latest end and the oldest next book. */
        void addCatchUp(CatchUp catchUp) {
            CatchUpKey key = new CatchUpKey(catchUp.symbolSequence(), catchUp.startNs(), catchUp.limitNs());
            catchUps.merge(key, catchUp, (first, second) -> {
                CatchUp latest = first.endNs() >= second.endNs() ? first : second;
                return latest.withEnd(latest.endNs(), Math.min(first.nextSequence(), second.nextSequence()));
            });
        }

        /** Merges {@code period} with the previous one of its book if they overlap. */
        void addCurrentPeriod(CurrentPeriod period) {
            Deque<CurrentPeriod> periods =
                    periodsBySequence.computeIfAbsent(period.symbolSequence(), unused -> new ArrayDeque<>(1));
            CurrentPeriod last = periods.peekLast();
            CurrentPeriod other = last != null && last.startNs() <= period.endNs() && period.startNs() <= last.endNs()
                    ? periods.removeLast()
                    : period;
            CurrentPeriod later = other.endNs() > period.endNs() ? other : period;
            periods.add(new CurrentPeriod(
                    later.subscriber(),
                    later.symbolSequence(),
                    Math.min(other.startNs(), period.startNs()),
                    later.endNs()));
        }

        FeedDigest buildDigest(int groupSize) {
            List<BookGroup> groups = new ArrayList<>();
            booksByDepth.values().forEach(books -> groups.addAll(books.buildGroups(groupSize)));
            return FeedDigest.pack(
                    symbol,
                    new FeedObservations(
                            groups,
                            List.copyOf(catchUps.values()),
                            periodsBySequence.values().stream()
                                    .flatMap(Deque::stream)
                                    .toList()));
        }
    }
}
