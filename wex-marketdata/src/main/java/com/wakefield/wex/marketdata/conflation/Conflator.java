package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.config.Listing;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Distributes the books of one {@link BookSource} to the sessions of a node, independently of their protocol. */
public final class Conflator {
    private final EventLoop loop;
    private final FeedLimits limits;
    private final List<BookTopic> topics;
    private final Long2ObjectHashMap<BookTopic> topicsBySymbol = new Long2ObjectHashMap<>();
    private int connectionCount;
    private int subscriptionCount;
    private long earliestAlignedRoundNs;

    public Conflator(EventLoop loop, List<Listing> listings, BookSource source, FeedLimits limits) {
        this.loop = loop;
        this.limits = limits;
        this.topics = listings.stream()
                .map(listing -> new BookTopic(Symbols.encode(listing.symbol()), source))
                .toList();
        topics.forEach(topic -> topicsBySymbol.put(topic.getSymbol(), topic));
    }

    /**
     * Notes that the source has a new state of {@code symbol}. The book is read later, from the event loop.
     *
     * @param changedSinceNs a lower bound on the timestamps of this change and all later ones, or 0 if unknown
     */
    public void markChanged(long symbol, long changedSinceNs) {
        BookTopic topic = topicsBySymbol.get(symbol);
        if (topic != null) {
            topic.markChanged(changedSinceNs);
        }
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

    @Nullable
    BookTopic findTopic(long symbol) {
        return topicsBySymbol.get(symbol);
    }

    List<BookTopic> getTopics() {
        return topics;
    }

    long getEarliestAlignedRoundNs() {
        return Math.max(earliestAlignedRoundNs, loop.getNowNs());
    }

    /**
     * Postpones the next rounds of all sessions with short intervals by the duration of the round that began at
     * {@code startNs}. Otherwise rounds that outlast their interval would starve the node's input, and it would never
     * catch up.
     */
    void chargeAlignedRound(long startNs) {
        long endNs = loop.getClock().getMonotonicNs();
        earliestAlignedRoundNs = Math.max(earliestAlignedRoundNs, endNs) + (endNs - startNs);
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
