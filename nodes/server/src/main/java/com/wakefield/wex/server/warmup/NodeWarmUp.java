package com.wakefield.wex.server.warmup;

import com.wakefield.wex.admin.activity.ActivityMeter;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.marketdata.PublisherNode;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses and runs the warm-up of a node that is starting.
 *
 * @param diskFactory opens a directory as the real node will
 */
public record NodeWarmUp(ClusterConfig config, NodeConfig node, Path dataDirectory, Function<Path, Disk> diskFactory) {
    private static final Logger LOG = LoggerFactory.getLogger(NodeWarmUp.class);

    /** A node starts cold if its private cluster has delivered nothing by then. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(10);

    /** Compiles the node's code. */
    public void run(@Nullable Executor matcherExecutor) {
        if (!handlesOrders() && FeedWarmUp.wouldExtendOutage(dataDirectory, config, node)) {
            LOG.info("skipping the warm-up, because no other publisher of the partition is running");
            return;
        }
        preloadClasses();
        if (handlesOrders()) {
            long reportCount = OrderPathWarmUp.run(
                    getDirectory(), diskFactory, config, node.kind(), matcherExecutor, START_TIMEOUT);
            LOG.info("warmed up with {} reports", reportCount);
        } else {
            LOG.info("warmed up with {} books", FeedWarmUp.run(getDirectory(), config, START_TIMEOUT));
        }
    }

    /** Only loads and links the order path. */
    public void runBriefly() {
        if (handlesOrders()) {
            OrderPathWarmUp.runBriefly(getDirectory(), diskFactory, config, node.kind(), START_TIMEOUT);
        }
    }

    private void preloadClasses() {
        ClassPreloader.initializePackages(Histogram.class, Symbols.class, EventLoop.class, TradingSession.class);
        ClassPreloader.initializePackages(
                switch (node.kind()) {
                    case REPLICA -> new Class<?>[] {ReplicaNode.class, StateMachine.class, MatchingEngine.class};
                    case GATEWAY -> new Class<?>[] {GatewayNode.class, ActivityMeter.class};
                    case FIX_GATEWAY -> new Class<?>[] {FixGatewayNode.class, StateMachine.class};
                    case PUBLISHER, RELAY ->
                        new Class<?>[] {PublisherNode.class, StateMachine.class, MatchingEngine.class};
                });
    }

    private boolean handlesOrders() {
        return node.kind().isOnOrderPath() || node.kind() == NodeKind.FIX_GATEWAY;
    }

    private Path getDirectory() {
        return dataDirectory.resolve("warm-up");
    }
}
