package com.wakefield.wex.marketdata;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookPrefetcher;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FailoverOptions;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedListener;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.Listing;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.marketdata.conflation.BookSource;
import com.wakefield.wex.marketdata.conflation.BookTopics;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.marketdata.websocket.WebSocketFeedServer;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.transport.ClientDrain;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.MetricSink;
import com.wakefield.wex.transport.StageLatencies.Stage;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node of the fan-out tree. Towards its parents it is an ordinary subscriber, of exactly the symbols that its own
 * subscribers have requested. It keeps no durable state.
 */
public final class RelayNode implements ManagedNode {
    private static final Logger LOG = LoggerFactory.getLogger(RelayNode.class);

    /**
     * The silence timeout is shorter than a subscriber's, because the reconnection delay and the subscriber's
     * conflation interval come on top of it, and the sum must stay within the one-second catch-up limit.
     */
    private static final FailoverOptions FAILOVER =
            new FailoverOptions(MILLISECONDS.toNanos(500), MILLISECONDS.toNanos(250));

    private final String name;
    private final Map<List<Endpoint>, FeedClient> linksByParents = new LinkedHashMap<>();
    private final Long2ObjectHashMap<FeedClient> linksBySymbol = new Long2ObjectHashMap<>();
    private final Conflator conflator;
    private final BookTopics topics;

    /** By topic, the upstream link's own book. An element is null before the topic's first image. */
    private final Book[] books;

    private final BinaryFeedServer server;
    private final WebSocketFeedServer webSocketServer;
    private final ClientDrain drain;

    public RelayNode(EventLoop loop, ClusterConfig cluster, NodeConfig node) {
        this.name = node.name();
        Upstream upstream = new Upstream(loop);
        this.conflator = new Conflator(loop, cluster.listings(), upstream, FeedLimits.DEFAULTS);
        this.topics = conflator.getTopics();
        this.books = new Book[topics.getCount()];
        this.server = new BinaryFeedServer(loop, cluster, node.getEndpoint(Service.FEED), conflator);
        this.drain = new ClientDrain(loop);
        this.webSocketServer = new WebSocketFeedServer(loop, cluster, conflator);
        webSocketServer.listen(node.getEndpoint(Service.WEBSOCKET));

        FeedTopology topology = new FeedTopology(cluster);
        List<FeedClient> linksByPartition = new ArrayList<>();
        for (int partition = 0; partition < cluster.getPartitionCount(); partition++) {
            linksByPartition.add(linksByParents.computeIfAbsent(
                    topology.getParents(node, partition),
                    parents -> new FeedClient(loop, createLinkOptions(cluster, node, parents), upstream)));
        }
        for (Listing listing : cluster.listings()) {
            linksBySymbol.put(Symbols.encode(listing.symbol()), linksByPartition.get(listing.partition()));
        }
    }

    @Override
    public Role getRole() {
        return Role.UP;
    }

    @Override
    public void collectMetrics(MetricSink sink) {
        conflator.collectMetrics(sink);
        for (FeedClient link : linksByParents.values()) {
            Endpoint parent = link.findServer();
            if (parent != null) {
                sink.addGauge(
                        "feed_parent_ready",
                        "1 if a connected parent is responsive and has all of its upstream.",
                        link.isReady() ? 1 : 0,
                        "parent",
                        parent.toString());
            }
        }
    }

    @Override
    public boolean isReady() {
        return !drain.hasStarted() && linksByParents.values().stream().allMatch(FeedClient::isReady);
    }

    @Override
    public void startDrain() {
        server.startDrain(drain);
        webSocketServer.startDrain(drain);
    }

    @Override
    public boolean isDrained() {
        return drain.hasFinished();
    }

    private static FeedOptions createLinkOptions(ClusterConfig cluster, NodeConfig node, List<Endpoint> parents) {
        Conflation conflation = new Conflation(Book.MAX_DEPTH, node.tier() == 1 ? Conflator.PUBLISHER_INTERVAL_MS : 0);
        return new FeedOptions(parents, cluster.getNodeCredentials(node), cluster.tradingDay(), conflation, FAILOVER);
    }

    private final class Upstream implements BookSource, FeedListener {
        private static final long RETRY_DELAY_NS = SECONDS.toNanos(1);
        private static final int UPDATES_PER_AGE_SAMPLE = 16;

        private final LongHashSet rejectedSymbols = new LongHashSet();
        private final BookPrefetcher prefetcher = new BookPrefetcher();
        private final EventLoop loop;
        private final Timer retryTimer;
        private int updateCount;

        Upstream(EventLoop loop) {
            this.loop = loop;
            retryTimer = loop.createTimer(this::retryRejectedSymbols);
        }

        @Override
        public void subscribe(int topicIndex) {
            subscribeToSymbol(topics.getSymbol(topicIndex));
        }

        @Override
        public void unsubscribe(int topicIndex) {
            long symbol = topics.getSymbol(topicIndex);
            rejectedSymbols.remove(symbol);
            getLink(symbol).unsubscribe(symbol);
        }

        @Override
        public Book getBook(int topicIndex) {
            return books[topicIndex];
        }

        @Override
        public void prefetchBooks(int[] topicIndexes, int count, int depth) {
            prefetcher.prefetchBooks(books, topicIndexes, count, depth);
        }

        @Override
        public void onBook(Book book, long changedSinceNs) {
            int topicIndex = topics.findIndex(book.getSymbol());
            books[topicIndex] = book;
            conflator.markChanged(topicIndex, changedSinceNs);
            if (++updateCount % UPDATES_PER_AGE_SAMPLE == 0 && changedSinceNs != 0 && !book.isStale()) {
                loop.getStageLatencies().record(Stage.FEED, loop.getClock().getWallClockNs() - changedSinceNs);
            }
        }

        @Override
        public void onSubscribeRejected(long symbol, SubscribeRejectReason reason) {
            rejectedSymbols.add(symbol);
            if (!retryTimer.isScheduled()) {
                LOG.warn("{}: a parent rejected the subscription to {}: {}", name, Symbols.decode(symbol), reason);
                retryTimer.schedule(RETRY_DELAY_NS);
            }
        }

        @Override
        public void onReadyChange(boolean ready) {
            LOG.info("{}: an upstream link is {}", name, ready ? "ready" : "not ready");
            server.setReady(isReady());
        }

        @Override
        public void onConnectionError(Endpoint parent, DisconnectReason reason, String message) {
            switch (reason) {
                case CLOSED, CONNECTION_LOST, TIMEOUT -> LOG.debug("{}: parent {}: {}", name, parent, message);
                default -> LOG.warn("{}: parent {}: {}", name, parent, message);
            }
        }

        private void retryRejectedSymbols() {
            rejectedSymbols.forEachLong(this::subscribeToSymbol);
            rejectedSymbols.clear();
        }

        private void subscribeToSymbol(long symbol) {
            getLink(symbol).subscribe(symbol);
        }

        private FeedClient getLink(long symbol) {
            return requireNonNull(linksBySymbol.get(symbol));
        }
    }
}
