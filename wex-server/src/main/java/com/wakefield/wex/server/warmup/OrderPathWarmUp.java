package com.wakefield.wex.server.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeCounts;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.log.LogSizes;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Node;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Makes the JVM compile the order path before the node starts. It runs a private one-partition exchange in this
 * process, on loopback sockets and temporary files, through bursts, overload, handovers and failovers. Without it, the
 * first seconds of trading, the first surge and the first failover would each run in the interpreter.
 */
public final class OrderPathWarmUp {
    private static final int ROUND_COUNT = 6;
    private static final int REQUESTS_PER_ROUND = 50_000;
    private static final int REQUESTS_PER_HANDOVER = 3_000;
    private static final long ROUND_TIMEOUT_NS = MILLISECONDS.toNanos(1_000);
    private static final LogSizes LOG_SIZES = new LogSizes(2 << 20, 1 << 20);

    private final Path directory;
    private final ClusterConfig config;
    private final @Nullable Executor matcherExecutor;
    private final Map<Endpoint, Endpoint> boundEndpoints = new HashMap<>();
    private final List<RunningNode> nodes = new ArrayList<>();

    private record RunningNode(NodeConfig config, EventLoop loop, Node node) implements AutoCloseable {
        @Override
        public void close() {
            CloseHelper.closeAll(loop, node);
        }
    }

    private OrderPathWarmUp(Path directory, ClusterConfig realConfig, @Nullable Executor matcherExecutor) {
        this.directory = directory;
        this.matcherExecutor = matcherExecutor;
        this.config = PrivateCluster.createConfig(realConfig, new NodeCounts(1, 2, 0, List.of()));
    }

    /**
     * Blocks for a few seconds. {@code directory} is created and deleted; log output is discarded meanwhile.
     *
     * @return the number of reports that the private exchange delivered
     */
    public static long run(Path directory, ClusterConfig realConfig, @Nullable Executor matcherExecutor) {
        return PrivateCluster.runSilently(
                directory, () -> new OrderPathWarmUp(directory, realConfig, matcherExecutor).runRounds());
    }

    private long runRounds() {
        try (EventLoop clientLoop = createLoop()) {
            config.nodes().forEach(node -> nodes.add(startNode(node)));
            WarmUpTraffic traffic = new WarmUpTraffic(clientLoop, config);
            for (int round = 0; round < ROUND_COUNT; round++) {
                nodes.replaceAll(
                        running -> running.node().getRole() == Node.Role.PRIMARY ? restartNode(running) : running);
                long endNs = clientLoop.getClock().getMonotonicNs() + ROUND_TIMEOUT_NS;
                int requestCount = 0;
                int nextHandoverCount = REQUESTS_PER_HANDOVER;
                while (requestCount < REQUESTS_PER_ROUND && clientLoop.getNowNs() < endNs) {
                    requestCount += traffic.sendBurst();
                    if (requestCount >= nextHandoverCount) {
                        nextHandoverCount += REQUESTS_PER_HANDOVER;
                        nodes.forEach(running -> running.node().startHandover());
                    }
                    clientLoop.runOnce(0);
                    runNodes();
                }
            }
            return traffic.getReportCount();
        } finally {
            CloseHelper.closeAll(nodes);
        }
    }

    private void runNodes() {
        for (RunningNode running : nodes) {
            running.loop().runOnce(0);
        }
    }

    private RunningNode restartNode(RunningNode running) {
        running.close();
        return startNode(running.config());
    }

    private RunningNode startNode(NodeConfig nodeConfig) {
        EventLoop loop = createLoop();
        Node node = nodeConfig.kind() == NodeKind.GATEWAY
                ? new GatewayNode(loop, config, nodeConfig)
                : new ReplicaNode(
                        loop,
                        new FileSystemDisk(directory.resolve(nodeConfig.name())),
                        config,
                        nodeConfig,
                        LOG_SIZES,
                        matcherExecutor);
        return new RunningNode(nodeConfig, loop, node);
    }

    private EventLoop createLoop() {
        return new EventLoop(new SystemPlatform(network -> new LoopbackNetwork(network, boundEndpoints)));
    }
}
