package com.wakefield.wex.marketdata.link;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.feed.FailoverOptions;
import com.wakefield.wex.client.feed.FeedConnector;
import com.wakefield.wex.client.feed.MoveSchedule;
import com.wakefield.wex.client.feed.PartitionSet;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.LinkErrors;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.marketdata.conflation.BookSource;
import com.wakefield.wex.marketdata.conflation.BookTopics;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.BookAgeProbeEncoder;
import com.wakefield.wex.protocol.codec.BookConfirmationDecoder;
import com.wakefield.wex.protocol.codec.BookDifferencesDecoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.OpenRelayLinkEncoder;
import com.wakefield.wex.protocol.codec.SubscribeTopicEncoder;
import com.wakefield.wex.protocol.codec.SymbolListDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A relay's end of the link to any one of its equivalent parents. The parent says which symbols it serves, so a new
 * listing reaches every relay from the journal.
 */
public final class ParentLink {
    /**
     * The silence timeout is shorter than a subscriber's, because a parent is silent for 100 ms at most, and the
     * subscribers' own delays come on top of it within the one-second catch-up limit.
     */
    public static final FailoverOptions FAILOVER =
            new FailoverOptions(MILLISECONDS.toNanos(250), MILLISECONDS.toNanos(100));

    /** How long either end of a link waits at most before it sends a heartbeat. */
    public static final long HEARTBEAT_INTERVAL_NS = MILLISECONDS.toNanos(50);

    /** A topic's subscription changes at most this often, which costs a parent about as much as a changing book. */
    private static final long MIN_SUBSCRIBE_INTERVAL_NS = MILLISECONDS.toNanos(10);

    private static final Logger LOG = LoggerFactory.getLogger(ParentLink.class);

    private final EventLoop loop;
    private final String name;
    private final Conflator conflator;
    private final BookTopics topics;
    private final Runnable readyListener;
    private final DifferenceBatch batch;
    private final FeedConnector connector;

    /** The topics whose books come through this link, and those of them that the present parent has announced. */
    private final BitSet linkTopics = new BitSet();

    private final BitSet announcedTopics = new BitSet();
    /** The topics whose requested depth the parent has yet to be sent. */
    private final BitSet dirtyTopics = new BitSet();

    /** The topics whose subscription was sent in the current interval. */
    private final BitSet recentTopics = new BitSet();

    /** The symbols of all partitions that the present parent has announced, if it is a sibling. */
    private final LongArrayList siblingSymbols = new LongArrayList();

    private final Timer intervalTimer;

    private final SubscribeTopicEncoder subscribeEncoder = new SubscribeTopicEncoder();
    private final BookAgeProbeEncoder probeEncoder = new BookAgeProbeEncoder();
    private final BookConfirmationDecoder confirmationDecoder = new BookConfirmationDecoder();
    private long confirmedNs;
    private long parentLagNs;

    /**
     * Whether the link's books are sent as stale for their age. That keeps a slow partition out of the confirmations of
     * the others, and tells the subscribers that send no probes.
     */
    private boolean overdue;

    private boolean hasSymbolList;
    private int siblingPartition;

    /**
     * Starts to connect. {@code readyListener} runs when the result of {@link #getMissingPartitions} may have changed.
     */
    public ParentLink(
            EventLoop loop,
            ClusterConfig cluster,
            NodeConfig relay,
            List<Endpoint> parents,
            Conflator conflator,
            Runnable readyListener) {
        this.loop = loop;
        this.name = relay.name();
        this.conflator = conflator;
        this.topics = conflator.getTopics();
        this.readyListener = readyListener;
        this.confirmedNs = loop.getNowNs();
        this.batch = new DifferenceBatch(conflator);
        this.intervalTimer = loop.createTimer(this::startNextInterval);
        this.connector = new FeedConnector(
                loop,
                parents,
                cluster.getNodeCredentials(relay),
                cluster.tradingDay(),
                FAILOVER,
                new ConnectorHandler());
        new ParentSelector(loop, connector).start();
        loop.createTimer(this::checkLagAndSendHeartbeat).scheduleRepeating(HEARTBEAT_INTERVAL_NS);
    }

    /** Returns whether the link has a responsive parent, which has all of its own upstream. */
    public boolean isReady() {
        return connector.isReady() && hasSymbolList;
    }

    /** Returns the partitions that the parent lacks, or all without a responsive parent. */
    public PartitionSet getMissingPartitions() {
        return hasSymbolList ? connector.getMissingPartitions() : PartitionSet.ALL;
    }

    /** See {@link BookSource#refreshConfirmedNs}. */
    public long refreshConfirmedNs(long nowNs) {
        if (overdue != MoveSchedule.isLagging(nowNs - confirmedNs, overdue)) {
            overdue = !overdue;
            LOG.info("{}: an upstream link is {}", name, overdue ? "not current" : "current");
            linkTopics.stream().forEach(topicIndex -> conflator.setOverdue(topicIndex, overdue));
        }
        return overdue || !connector.isResponsive() ? nowNs : Math.min(nowNs, confirmedNs);
    }

    /** See {@link BookSource#getLagNs}. */
    public long getLagNs(long nowNs) {
        return connector.isResponsive() ? Math.max(nowNs - confirmedNs, usesSibling() ? 0 : parentLagNs) : 0;
    }

    public @Nullable Endpoint findParent() {
        return connector.findServer();
    }

    /** Replaces the parents to fail over to. Call this after the conflator has the new listings. */
    public void setParents(List<Endpoint> parents) {
        connector.setServers(parents);
        addSiblingTopics();
    }

    /** Unless the link is ready, makes one attempt to get its {@code partition} from a relay of the same tier. */
    public void trySibling(Endpoint sibling, int partition) {
        siblingPartition = partition;
        connector.tryFallbackServer(sibling, partition);
    }

    public boolean usesSibling() {
        return connector.usesFallbackServer();
    }

    /**
     * Passes the topic's requested depth upstream, if the parent serves it. Rapid changes, and those that the socket
     * cannot take, are conflated, so that subscribers cannot overflow the link.
     */
    public void updateSubscription(int topicIndex) {
        Connection connection = connector.findConnection();
        if (connection == null || !announcedTopics.get(topicIndex)) {
            return;
        }
        boolean isDeferred = recentTopics.get(topicIndex) || connection.isWriteBlocked();
        dirtyTopics.set(topicIndex, isDeferred);
        if (!isDeferred) {
            recentTopics.set(topicIndex);
            connection
                    .append(subscribeEncoder)
                    .symbol(topics.getSymbol(topicIndex))
                    .minSequence(topics.getRecords().getSequence(topicIndex))
                    .topicId(topicIndex)
                    .depth((short) topics.getRequestedDepth(topicIndex));
        }
        if (!intervalTimer.isScheduled()) {
            intervalTimer.schedule(MIN_SUBSCRIBE_INTERVAL_NS);
        }
    }

    private void checkLagAndSendHeartbeat() {
        refreshConfirmedNs(loop.getNowNs());
        connector.setLagNs(getLagNs(loop.getNowNs()));
        sendHeartbeat();
    }

    private void sendHeartbeat() {
        Connection connection = connector.findConnection();
        if (connection != null && !connection.isWriteBlocked()) {
            connection.append(probeEncoder).timeNs(loop.getNowNs());
        }
    }

    private void startNextInterval() {
        recentTopics.clear();
        for (int index = dirtyTopics.nextSetBit(0); index >= 0; index = dirtyTopics.nextSetBit(index + 1)) {
            updateSubscription(index);
        }
    }

    private void onSymbolList(Frame frame) {
        SymbolListDecoder list = frame.decode(new SymbolListDecoder());
        for (int index = 0; index < frame.getPayloadLength(list) / Long.BYTES; index++) {
            long symbol = frame.getBuffer().getLong(frame.getPayloadOffset(list) + index * Long.BYTES, LITTLE_ENDIAN);
            if (usesSibling()) {
                siblingSymbols.addLong(symbol);
            } else {
                addTopic(conflator.findOrAddTopic(symbol));
            }
        }
        addSiblingTopics();
        hasSymbolList |= Booleans.decode(list.complete());
        readyListener.run();
    }

    /** Skips the symbols of other partitions, because each book must come through one link only. */
    private void addSiblingTopics() {
        siblingSymbols.forEachOrderedLong(symbol -> {
            if (conflator.isListedInPartition(symbol, siblingPartition)) {
                int topicIndex = conflator.findOrAddTopic(symbol);
                if (!announcedTopics.get(topicIndex)) {
                    addTopic(topicIndex);
                }
            }
        });
    }

    private void addTopic(int topicIndex) {
        announcedTopics.set(topicIndex);
        linkTopics.set(topicIndex);
        conflator.setOverdue(topicIndex, overdue);
        if (topics.getRequestedDepth(topicIndex) > 0) {
            updateSubscription(topicIndex);
        }
    }

    private void onDifferences(Frame frame) {
        long changedSinceNs = batch.applyBooks(frame);
        if (changedSinceNs != 0 && connector.isReady()) {
            loop.getStageLatencies().record(Stage.FEED, loop.getClock().getWallClockNs() - changedSinceNs);
        }
    }

    /** A new parent whose books are older than this relay's sends neither images nor marks, but confirmations. */
    private void onConfirmation(BookConfirmationDecoder confirmation) {
        parentLagNs = MILLISECONDS.toNanos(confirmation.lagMs());
        if (overdue) {
            batch.markOutdatedBooksStale();
        }
        if (!batch.hasUnmarkedOutdatedBook()) {
            confirmedNs = confirmation.timeNs();
            refreshConfirmedNs(loop.getNowNs());
        }
    }

    private final class ConnectorHandler implements FeedConnector.Handler {
        @Override
        public void onActivate(Connection connection) {
            batch.awaitImages(linkTopics);
            parentLagNs = 0;
            announcedTopics.clear();
            siblingSymbols.clear();
            dirtyTopics.clear();
            recentTopics.clear();
            connection.append(new OpenRelayLinkEncoder());
            sendHeartbeat();
        }

        @Override
        public void onInterrupt() {
            linkTopics.stream().forEach(conflator::markStale);
        }

        @Override
        public void onResume() {
            sendHeartbeat();
            announcedTopics.stream()
                    .filter(topicIndex -> topics.getRequestedDepth(topicIndex) > 0)
                    .forEach(ParentLink.this::updateSubscription);
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            switch (frame.getType()) {
                case BookDifferencesDecoder.TEMPLATE_ID -> onDifferences(frame);
                case BookConfirmationDecoder.TEMPLATE_ID -> onConfirmation(frame.decode(confirmationDecoder));
                case SymbolListDecoder.TEMPLATE_ID -> onSymbolList(frame);
                default -> throw frame.createUnexpectedTypeException();
            }
        }

        @Override
        public void onReadyChange(boolean ready) {
            LOG.info("{}: an upstream link is {}", name, ready ? "ready" : "not ready");
            if (!ready) {
                batch.markOutdatedBooksStale();
            }
        }

        @Override
        public void onStateChange() {
            readyListener.run();
        }

        @Override
        public void onConnectionError(Endpoint parent, DisconnectReason reason, String message) {
            switch (reason) {
                case CLOSED, CONNECTION_LOST, TIMEOUT -> LOG.debug("{}: parent {}: {}", name, parent, message);
                default -> LOG.warn("{}: parent {}: {}", name, parent, LinkErrors.describeError(reason, message));
            }
        }
    }
}
