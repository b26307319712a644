package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.config.directory.SymbolDirectory;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.marketdata.quota.Quota;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Distributes the books of one {@link BookSource} to the sessions of a node, independently of their protocol. */
public final class Conflator {
    private static final int MAX_LAG_MS = 60_000;

    private final EventLoop loop;
    private final BookSource source;
    private final FeedQuotas accountQuotas;
    private final FeedQuotas nodeQuotas = new FeedQuotas(FeedLimits.NONE);
    private final BookTopics topics;
    private final RoundScheduler scheduler;
    private final RequestScheduler requestScheduler;
    private final UpdateBatch batch = new UpdateBatch();

    // The sessions that cannot send an image until a topic changes, and those topics.
    private final Set<SubscriberSession> waitingSessions = new LinkedHashSet<>();
    private final BitSet awaitedTopics = new BitSet();
    private final Set<SubscriptionRequests> listingListeners = new LinkedHashSet<>();
    private final Long2LongHashMap partitionsBySymbol = new Long2LongHashMap(Integer.MIN_VALUE);
    private long changeCount;

    private List<Listing> currentListings = List.of();
    private @Nullable SymbolDirectory symbolDirectory;

    /** The index of a topic is that of its symbol in {@code listings}. */
    public Conflator(EventLoop loop, List<Listing> listings, BookSource source, FeedLimits limits) {
        this.loop = loop;
        this.source = source;
        this.accountQuotas = new FeedQuotas(limits);
        this.topics = new BookTopics(source);
        this.scheduler = new RoundScheduler(loop);
        this.requestScheduler = new RequestScheduler(loop);
        listings.forEach(listing -> topics.addTopic(Symbols.encode(listing.symbol())));
        setListings(listings);
    }

    /** Records the partition of each symbol. */
    public void setListings(List<Listing> listings) {
        currentListings = listings;
        symbolDirectory = null;
        listings.forEach(listing -> partitionsBySymbol.put(Symbols.encode(listing.symbol()), listing.partition()));
    }

    public SymbolDirectory getSymbolDirectory() {
        if (symbolDirectory == null) {
            symbolDirectory = new SymbolDirectory(currentListings);
        }
        return symbolDirectory;
    }

    /** Returns whether the listings assign {@code symbol} to {@code partition}. */
    public boolean isListedInPartition(long symbol, int partition) {
        return partitionsBySymbol.get(symbol) == partition;
    }

    public BookTopics getTopics() {
        return topics;
    }

    /** Returns the topic of {@code symbol}. A new one starts the subscriptions that wait for it. */
    public int findOrAddTopic(long symbol) {
        int topicIndex = topics.findIndex(symbol);
        if (topicIndex == BookTopics.NO_TOPIC) {
            topicIndex = topics.addTopic(symbol);
            changeCount++;
            // Deferred, so that the source knows the topic when it is requested.
            loop.execute(() -> listingListeners.forEach(listener -> listener.onSymbolListed(symbol)));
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

    /** Tells the topic's subscribers that its upstream is lost. The source's next image clears that. */
    public void markStale(int topicIndex) {
        markStateChanged(topicIndex, topics.getRecords().markStale(topicIndex));
    }

    /** Sets whether the topic is sent as stale, whatever the source says of it, because it may be too old. */
    public void setOverdue(int topicIndex, boolean overdue) {
        markStateChanged(topicIndex, topics.getRecords().setOverdue(topicIndex, overdue));
    }

    /** See {@link BookSource#refreshConfirmedNs}. */
    public long refreshConfirmedNs() {
        return source.refreshConfirmedNs(loop.getNowNs());
    }

    /** See {@link BookSource#refreshDirectConfirmedNs}. */
    public long refreshDirectConfirmedNs() {
        return source.refreshDirectConfirmedNs(loop.getNowNs());
    }

    /** Returns {@link BookSource#getLagNs} as the field {@code lagMs}. */
    public int getLagMs() {
        return (int) Math.min(MAX_LAG_MS, NANOSECONDS.toMillis(source.getLagNs(loop.getNowNs())));
    }

    /** Returns {@link #getLagMs} plus the time for which this node's rounds wait behind each other. */
    public int getDeliveryLagMs() {
        return Math.min(MAX_LAG_MS, getLagMs() + scheduler.getDelayMs());
    }

    private void markStateChanged(int topicIndex, long wordMask) {
        if (wordMask != 0) {
            markChanged(
                    topicIndex,
                    topics.getAvailableDepth(topicIndex),
                    wordMask,
                    topics.getRecords().getTimestampNs(topicIndex));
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
        Quota connections = accountQuotas.getConnections();
        sink.addGauge("feed_connections", "The connections of subscribers, child relays and consoles.", (double)
                (connections.getTotalAmount() + nodeQuotas.getConnections().getTotalAmount()));
        sink.addGauge("feed_lag_seconds", "The age of the slowest responsive upstream's books.", getLagMs() / 1e3);
        sink.addGauge("feed_subscribers", "The connections of feed accounts.", (double) connections.getTotalAmount());
        sink.addGauge("feed_max_connections", "The most feed connections that one account can have.", (double)
                connections.getMaxAccountAmount());
        sink.addGauge("feed_subscriptions", "The subscribed pairs of an account's connection and a symbol.", (double)
                accountQuotas.getSubscriptions().getTotalAmount());
    }

    public FeedQuotas getAccountQuotas() {
        return accountQuotas;
    }

    /** Returns quotas without limits, so that subscribers cannot lock out the cluster's own nodes. */
    public FeedQuotas getNodeQuotas() {
        return nodeQuotas;
    }

    /** The caller releases {@code reservation} after it has closed the session. */
    public SubscriberSession openSession(
            Conflation conflation, EncodingCache encodings, UpdateSink sink, FeedQuotas.Reservation reservation) {
        return new SubscriberSession(loop, this, conflation, encodings, sink, reservation);
    }

    /** Returns the partition of a topic, or a negative number if no listing has named it. */
    int getPartition(int topicIndex) {
        return (int) partitionsBySymbol.get(topics.getSymbol(topicIndex));
    }

    RequestScheduler getRequestScheduler() {
        return requestScheduler;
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

    void addListingListener(SubscriptionRequests listener) {
        listingListeners.add(listener);
    }

    void removeListingListener(SubscriptionRequests listener) {
        listingListeners.remove(listener);
    }
}
