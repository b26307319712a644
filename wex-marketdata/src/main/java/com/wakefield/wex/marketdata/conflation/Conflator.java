package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.config.Listing;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.MetricSink;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Distributes the books of one {@link BookSource} to the sessions of a node, independently of their protocol. */
public final class Conflator {
    /** The interval at which first-tier relays subscribe. Later tiers forward at once, so depth adds little delay. */
    public static final int PUBLISHER_INTERVAL_MS = 20;

    private final EventLoop loop;
    private final FeedLimits limits;
    private final BookTopics topics;
    private final RoundScheduler scheduler;
    private final UpdateBatch batch = new UpdateBatch();

    // The sessions that cannot send an image until a topic changes, and those topics.
    private final Set<SubscriberSession> waitingSessions = new LinkedHashSet<>();
    private final BitSet awaitedTopics = new BitSet();
    private int connectionCount;
    private int subscriptionCount;

    /** The index of a topic is that of its symbol in {@code listings}. */
    public Conflator(EventLoop loop, List<Listing> listings, BookSource source, FeedLimits limits) {
        this.loop = loop;
        this.limits = limits;
        this.topics = new BookTopics(listings, source);
        this.scheduler = new RoundScheduler(loop);
    }

    public BookTopics getTopics() {
        return topics;
    }

    /**
     * Notes that the source has a new state of a topic. The book is read later, from the event loop.
     *
     * @param changedSinceNs a lower bound on the timestamps of this change and all later ones, or 0 if unknown
     */
    public void markChanged(int topicIndex, long changedSinceNs) {
        topics.addVersion(topicIndex, changedSinceNs);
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

    public boolean hasSubscriptions() {
        return subscriptionCount > 0;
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

    public SubscriberSession openSession(Conflation conflation, UpdateSink sink) {
        return new SubscriberSession(loop, this, conflation, sink);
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
