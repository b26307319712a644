package com.wakefield.wex.server.warmup;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeCounts;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.log.LogSizes;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Node;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.LoopbackNetwork;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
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
    private static final int BRIEF_REPORT_COUNT = 1_000;
    private static final long BRIEF_TIMEOUT_NS = MILLISECONDS.toNanos(10_000);
    private static final long BRIEF_IDLE_NS = MICROSECONDS.toNanos(200);
    private static final LogSizes LOG_SIZES = new LogSizes(2 << 20, 1 << 20);

    /** A FIX request takes several times as long, and the nodes of many shards may be sharing the host's CPUs. */
    private static final long FIX_ROUND_TIMEOUT_NS = 4 * ROUND_TIMEOUT_NS;

    private static final int FIX_REQUESTS_PER_ROUND = REQUESTS_PER_ROUND / 4;

    private final Path directory;
    private final ClusterConfig config;
    private final @Nullable Executor matcherExecutor;
    private final boolean overFix;
    private final Map<Endpoint, Endpoint> boundEndpoints = new HashMap<>();
    private final List<RunningNode> nodes = new ArrayList<>();

    private record RunningNode(NodeConfig config, EventLoop loop, Node node) implements AutoCloseable {
        @Override
        public void close() {
            CloseHelper.closeAll(loop, node);
        }
    }

    private OrderPathWarmUp(
            Path directory, ClusterConfig realConfig, NodeKind kind, @Nullable Executor matcherExecutor) {
        this.overFix = kind == NodeKind.FIX_GATEWAY;
        this.directory = directory;
        this.matcherExecutor = matcherExecutor;
        this.config = PrivateCluster.createConfig(realConfig, new NodeCounts(1, 2, 0, List.of(), overFix ? 1 : 0));
    }

    /**
     * Blocks for a few seconds. {@code directory} is created and deleted; log output is discarded meanwhile.
     *
     * @param kind of the node that is starting; for a FIX gateway, the orders go through FIX gateways
     * @return the number of events that the private exchange delivered
     */
    public static long run(
            Path directory, ClusterConfig realConfig, NodeKind kind, @Nullable Executor matcherExecutor) {
        OrderPathWarmUp warmUp = new OrderPathWarmUp(directory, realConfig, kind, matcherExecutor);
        return PrivateCluster.runWithoutLogging(directory, () -> warmUp.runTraffic(warmUp::runRounds));
    }

    /**
     * Like {@link #run}, but only until the path's classes are loaded and linked, which takes about a second. The first
     * orders would otherwise wait for that, and exceed the queue limit.
     */
    public static long runBriefly(
            Path directory, ClusterConfig realConfig, NodeKind kind, @Nullable Executor matcherExecutor) {
        OrderPathWarmUp warmUp = new OrderPathWarmUp(directory, realConfig, kind, matcherExecutor);
        return PrivateCluster.runWithoutLogging(directory, () -> warmUp.runTraffic(warmUp::sendFirstRequests));
    }

    private long runTraffic(BiConsumer<EventLoop, WarmUpClients> script) {
        try (EventLoop clientLoop = createLoop()) {
            config.nodes().forEach(node -> nodes.add(startNode(node)));
            WarmUpClients traffic =
                    overFix ? new FixWarmUpClients(clientLoop, config) : new WarmUpTraffic(clientLoop, config);
            script.accept(clientLoop, traffic);
            return traffic.getReportCount();
        } finally {
            CloseHelper.closeAll(nodes);
        }
    }

    private void sendFirstRequests(EventLoop clientLoop, WarmUpClients traffic) {
        long endNs = clientLoop.getClock().getMonotonicNs() + BRIEF_TIMEOUT_NS;
        while (traffic.getReportCount() < BRIEF_REPORT_COUNT && clientLoop.getNowNs() < endNs) {
            traffic.sendBurst();
            // While the nodes wait for an election or a sync, others on this host need the CPU.
            clientLoop.runOnce(BRIEF_IDLE_NS);
            runNodes();
        }
    }

    private void runRounds(EventLoop clientLoop, WarmUpClients traffic) {
        int requestsPerRound = overFix ? FIX_REQUESTS_PER_ROUND : REQUESTS_PER_ROUND;
        long roundTimeoutNs = overFix ? FIX_ROUND_TIMEOUT_NS : ROUND_TIMEOUT_NS;
        for (int round = 0; round < ROUND_COUNT; round++) {
            nodes.replaceAll(running -> running.node().getRole() == Node.Role.PRIMARY ? restartNode(running) : running);
            long endNs = clientLoop.getClock().getMonotonicNs() + roundTimeoutNs;
            int requestCount = 0;
            int nextHandoverCount = REQUESTS_PER_HANDOVER;
            while (requestCount < requestsPerRound && clientLoop.getNowNs() < endNs) {
                requestCount += traffic.sendBurst();
                if (requestCount >= nextHandoverCount) {
                    nextHandoverCount += REQUESTS_PER_HANDOVER;
                    nodes.forEach(running -> running.node().startHandover());
                }
                clientLoop.runOnce(0);
                runNodes();
            }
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
        Disk disk = new FileSystemDisk(directory.resolve(nodeConfig.name()));
        Node node = switch (nodeConfig.kind()) {
            case GATEWAY -> new GatewayNode(loop, config, nodeConfig);
            case FIX_GATEWAY ->
                new FixGatewayNode(loop, disk, config, nodeConfig, LOG_SIZES, FixGatewayNode.MAX_CL_ORD_ID_COUNT);
            default -> new ReplicaNode(loop, disk, config, nodeConfig, LOG_SIZES, matcherExecutor);
        };
        return new RunningNode(nodeConfig, loop, node);
    }

    private EventLoop createLoop() {
        return new EventLoop(new SystemPlatform(network -> new LoopbackNetwork(network, boundEndpoints)));
    }
}
