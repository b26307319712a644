package com.wakefield.wex.server.warmup;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.marketdata.PublisherNode;
import com.wakefield.wex.marketdata.RelayNode;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.server.monitor.Metrics;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.Node;
import com.wakefield.wex.transport.system.LoopbackNetwork;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** The nodes of a warm-up's cluster, which all run on the calling thread, and the faults that can be injected. */
final class WarmUpNodes implements AutoCloseable {
    /** Small, so that segments roll over and are compressed. */
    private static final LogSizes LOG_SIZES = new LogSizes(1 << 20, 1 << 20);

    private final ClusterConfig config;
    private final Function<String, Disk> diskFactory;
    private final @Nullable Executor matcherExecutor;
    private final Map<Endpoint, Endpoint> boundEndpoints = new HashMap<>();
    private final List<RunningNode> nodes = new ArrayList<>();
    private int pausedIndex;
    private long pauseEndNs = Long.MIN_VALUE;

    private record RunningNode(NodeConfig config, EventLoop loop, Node node) implements AutoCloseable {
        @Override
        public void close() {
            CloseHelper.closeAll(loop, node);
        }
    }

    /** {@code diskFactory} takes the name of a node. */
    WarmUpNodes(ClusterConfig config, Function<String, Disk> diskFactory, @Nullable Executor matcherExecutor) {
        this.config = config;
        this.diskFactory = diskFactory;
        this.matcherExecutor = matcherExecutor;
    }

    /** Returns a loop whose network reaches these nodes. */
    EventLoop createLoop() {
        return new EventLoop(new SystemPlatform(network -> new LoopbackNetwork(network, boundEndpoints)));
    }

    void startNodes() {
        config.nodes().forEach(node -> nodes.add(startNode(node)));
    }

    /** Runs one iteration of each node that is not paused. */
    void runOnce(long nowNs) {
        for (int index = 0; index < nodes.size(); index++) {
            if (index != pausedIndex || nowNs >= pauseEndNs) {
                nodes.get(index).loop().runOnce(0);
            }
        }
    }

    /** A scrape runs on the node's loop, where linking its code would delay orders by about 10 ms. */
    void collectMetrics() {
        nodes.forEach(running -> running.node().collectMetrics(new Metrics()));
    }

    void pauseAnyNode(RandomGenerator random, long endNs) {
        pausedIndex = random.nextInt(nodes.size());
        pauseEndNs = endNs;
    }

    void startHandovers() {
        nodes.forEach(running -> running.node().startHandover());
    }

    void restartPrimaries() {
        nodes.replaceAll(running -> running.node().getRole() == Node.Role.PRIMARY ? restartNode(running) : running);
    }

    void restartGateway(int index) {
        NodeConfig gateway = config.getNodes(NodeKind.GATEWAY).get(index);
        nodes.replaceAll(running -> running.config().equals(gateway) ? restartNode(running) : running);
    }

    void stopPublishers() {
        List<RunningNode> publishers = nodes.stream()
                .filter(running -> running.config().kind() == NodeKind.PUBLISHER)
                .toList();
        nodes.removeAll(publishers);
        CloseHelper.closeAll(publishers);
    }

    @Override
    public void close() {
        CloseHelper.closeAll(nodes);
    }

    private RunningNode restartNode(RunningNode running) {
        running.close();
        return startNode(running.config());
    }

    private RunningNode startNode(NodeConfig nodeConfig) {
        EventLoop loop = createLoop();
        Disk disk = diskFactory.apply(nodeConfig.name());
        Node node = switch (nodeConfig.kind()) {
            case REPLICA -> new ReplicaNode(loop, disk, config, nodeConfig, LOG_SIZES, matcherExecutor);
            case GATEWAY -> new GatewayNode(loop, config, nodeConfig);
            case FIX_GATEWAY ->
                new FixGatewayNode(loop, disk, config, nodeConfig, LOG_SIZES, FixGatewayNode.MAX_CL_ORD_ID_COUNT);
            case PUBLISHER -> new PublisherNode(loop, disk, config, nodeConfig);
            case RELAY -> new RelayNode(loop, config, nodeConfig);
        };
        return new RunningNode(nodeConfig, loop, node);
    }
}
