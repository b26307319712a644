package com.wakefield.wex.server.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.marketdata.FeedTopology;
import com.wakefield.wex.marketdata.PublisherNode;
import com.wakefield.wex.marketdata.RelayNode;
import com.wakefield.wex.marketdata.itch.ItchFeed;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.node.Node;
import com.wakefield.wex.transport.system.BlockingProbe;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.LoopbackNetwork;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Makes the JVM compile the code of a publisher or relay before the node starts. It runs a private publisher and two
 * tiers of relays in this process, for subscribers that keep reconnecting. Without it, the first surge and the first
 * failover of another relay's subscribers would run in the interpreter.
 */
public final class FeedWarmUp {
    private static final int MIN_BOOK_COUNT = 200_000;

    private static final int CONNECT_TIMEOUT_MS = 200;
    private static final int SUBSCRIBER_COUNT = 50;
    private static final int SYMBOLS_PER_SUBSCRIBER = 10;

    private static final long RECONNECT_INTERVAL_NS = MILLISECONDS.toNanos(10);

    private final SplittableRandom random = new SplittableRandom(1);
    private final Queue<FeedClient> subscribers = new ArrayDeque<>();
    private final EventLoop loop =
            new EventLoop(new SystemPlatform(network -> new LoopbackNetwork(network, new HashMap<>())));
    private final ClusterConfig config;
    private long bookCount;

    private FeedWarmUp(ClusterConfig realConfig) {
        config = WarmUpCluster.createConfig(realConfig, new NodeCounts(1, 1, 1, List.of(1, 1)));
    }

    /**
     * Blocks for a few seconds. {@code directory} is created and deleted; log output is discarded meanwhile.
     *
     * @param startTimeout for the first book
     * @return the number of books that the private subscribers received
     */
    public static long run(Path directory, ClusterConfig realConfig, Duration startTimeout) {
        return WarmUpCluster.runWithoutLogging(
                directory, () -> new FeedWarmUp(realConfig).runFeed(directory, startTimeout));
    }

    /** Returns whether {@code node} is a publisher that restarts while no other one of its partition is listening. */
    public static boolean wouldExtendOutage(Path dataDirectory, ClusterConfig cluster, NodeConfig node) {
        return ItchFeed.hasLog(new FileSystemDisk(dataDirectory))
                && new FeedTopology(cluster)
                        .getSiblings(node).stream()
                                .noneMatch(sibling -> BlockingProbe.isListening(sibling, CONNECT_TIMEOUT_MS));
    }

    private long runFeed(Path directory, Duration startTimeout) {
        WarmUpJournal journal = new WarmUpJournal(loop, config);
        Node publisher = new PublisherNode(
                loop,
                new FileSystemDisk(directory),
                config,
                config.getNodes(NodeKind.PUBLISHER).get(0));
        try (publisher;
                loop) {
            for (NodeConfig relay : config.getNodes(NodeKind.RELAY)) {
                new RelayNode(loop, config, relay);
            }
            loop.createTimer(this::replaceSubscriber).scheduleRepeating(RECONNECT_INTERVAL_NS);
            // These stay long enough for probes and heartbeats.
            for (int index = 0; index < SUBSCRIBER_COUNT; index++) {
                createSubscriber();
            }
            Runnable iteration = () -> {
                journal.sendEntry(loop.getClock().getWallClockNs());
                loop.runOnce(0);
            };
            WarmUpRounds rounds = new WarmUpRounds(loop.getClock());
            long startDeadlineNs = loop.refreshTime() + startTimeout.toNanos();
            while (bookCount == 0 && loop.getNowNs() < startDeadlineNs) {
                iteration.run();
            }
            rounds.runUntilCompiled(iteration, () -> bookCount >= MIN_BOOK_COUNT);
        }
        return bookCount;
    }

    private void replaceSubscriber() {
        if (subscribers.size() == SUBSCRIBER_COUNT) {
            subscribers.remove().close();
        }
        subscribers.add(createSubscriber());
    }

    private FeedClient createSubscriber() {
        FeedOptions options = new FeedOptions(
                new FeedTopology(config).getEdgeRelays(0),
                config.getAccounts(AccessProtocol.FEED).get(0).credentials(),
                config.tradingDay(),
                new Conflation(
                        random.nextInt(4) == 0 ? Book.MAX_DEPTH : Book.TOP_DEPTH, WarmUpCluster.FEED_INTERVAL_MS));
        FeedClient subscriber = new FeedClient(loop, options, (book, changedSinceNs) -> bookCount++);
        random.ints(SYMBOLS_PER_SUBSCRIBER, 0, config.listings().size())
                .forEach(index -> subscriber.subscribe(
                        Symbols.encode(config.listings().get(index).symbol())));
        return subscriber;
    }
}
