package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.config.Listing;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.MetricSink;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Distributes the books of one {@link BookSource} to the sessions of a node, independently of their protocol. */
public final class Conflator {
    private final EventLoop loop;
    private final FeedLimits limits;
    private final BookTopics topics;
    private final RoundScheduler scheduler;
    private final UpdateBatch batch = new UpdateBatch();

    // The sessions that cannot send an image until a topic changes, and those topics.
    private final Set<SubscriberSession> waitingSessions = new LinkedHashSet<>();
    private final BitSet awaitedTopics = new BitSet();
    private final Set<SubscriberSession> sessionsOfAllSymbols = new LinkedHashSet<>();
    private long changeCount;
    private int connectionCount;
    private int subscriptionCount;

    /** The index of a topic is that of its symbol in {@code listings}. */
    public Conflator(EventLoop loop, List<Listing> listings, BookSource source, FeedLimits limits) {
        this.loop = loop;
        this.limits = limits;
        this.topics = new BookTopics(source);
        this.scheduler = new RoundScheduler(loop);
        listings.forEach(listing -> topics.addTopic(Symbols.encode(listing.symbol())));
    }

    public BookTopics getTopics() {
        return topics;
    }

    /** Returns the topic of {@code symbol}. A new one is added to the subscriptions to all symbols. */
    public int findOrAddTopic(long symbol) {
        int topicIndex = topics.findIndex(symbol);
        if (topicIndex == BookTopics.NO_TOPIC) {
            topicIndex = topics.addTopic(symbol);
            changeCount++;
            // Deferred, so that the source knows the topic when it is requested.
            loop.execute(() -> sessionsOfAllSymbols.forEach(session -> session.subscribeIfAbsent(symbol)));
        }
        return topicIndex;
    }

    /** Returns a number that increases with each new version and each new topic. */
    public long getChangeCount() {
        return changeCount;
    }

    /** Stores {@code depth} levels of {@code book} as a new version; see {@link #markChanged}. */
    public void publishBook(int topicIndex, Book book, int depth, long changedSinceNs) {
        markChanged(topicIndex, depth, topics.getRecords().writeBook(topicIndex, book, depth), changedSinceNs);
    }

    /** Tells the topic's subscribers that its upstream is lost. */
    public void markStale(int topicIndex) {
        BookRecords records = topics.getRecords();
        long wordMask = records.markStale(topicIndex);
        if (wordMask != 0) {
            markChanged(topicIndex, topics.getAvailableDepth(topicIndex), wordMask, records.getTimestampNs(topicIndex));
        }
    }

    /**
     * Makes a topic's record a new version. Subscribers are sent it later, from the event loop.
     *
     * @param depth the number of levels per side that are valid in the record
     * @param wordMask includes the words of the record that have changed, and the sequence only if it has
     * @param changedSinceNs a lower bound on the timestamps of this change and all later ones, or 0 if unknown
     */
    public void markChanged(int topicIndex, int depth, long wordMask, long changedSinceNs) {
        topics.addVersion(topicIndex, depth, wordMask, changedSinceNs);
        changeCount++;
        scheduler.scheduleRounds();
        if (awaitedTopics.get(topicIndex)) {
            waitingSessions.forEach(SubscriberSession::scheduleImageScan);
            waitingSessions.clear();
            awaitedTopics.clear();
        }
    }

    public void collectMetrics(MetricSink sink) {
        sink.addGauge("feed_connections", "The connections of subscribers and child relays.", connectionCount);
        sink.addGauge("feed_max_connections", "The limit of feed connections.", limits.maxConnections());
        sink.addGauge("feed_subscriptions", "The subscribed pairs of a connection and a symbol.", subscriptionCount);
    }

    /** Counts a new connection, or returns false if the node is at its limit. */
    public boolean reserveConnection() {
        boolean accepted = connectionCount < limits.maxConnections();
        if (accepted) {
            connectionCount++;
        }
        return accepted;
    }

    public void releaseConnection() {
        connectionCount--;
    }

    /** Returns the error message for a connection that {@link #reserveConnection} refused. */
    public String describeConnectionLimit() {
        return "this server is at its limit of " + limits.maxConnections() + " connections";
    }

    public SubscriberSession openSession(Conflation conflation, EncodingCache encodings, UpdateSink sink) {
        return new SubscriberSession(loop, this, conflation, encodings, sink);
    }

    RoundScheduler getScheduler() {
        return scheduler;
    }

    UpdateBatch getBatch() {
        return batch;
    }

    /** Schedules an image scan of {@code session} at the next change of the topic, or earlier. */
    void waitForChange(SubscriberSession session, int topicIndex) {
        waitingSessions.add(session);
        awaitedTopics.set(topicIndex);
    }

    void cancelWaits(SubscriberSession session) {
        waitingSessions.remove(session);
    }

    void setSubscribedToAll(SubscriberSession session, boolean subscribed) {
        if (subscribed) {
            sessionsOfAllSymbols.add(session);
        } else {
            sessionsOfAllSymbols.remove(session);
        }
    }

    boolean reserveSubscriptions(int count) {
        boolean accepted = count <= limits.maxSubscriptions() - subscriptionCount;
        if (accepted) {
            subscriptionCount += count;
        }
        return accepted;
    }

    void releaseSubscription() {
        subscriptionCount--;
    }
}
