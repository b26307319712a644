package com.wakefield.wex.server.warmup;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes the JVM compile the order path before the node starts. It runs a private one-partition exchange in this
 * process, on loopback sockets and temporary files, through bursts, overload, pauses, snapshots, logins, handovers and
 * failovers. Without it, the first surge and the first failover would each run in the interpreter. See
 * journal/warm-up.md.
 */
public final class OrderPathWarmUp {
    private static final int BRIEF_REPORT_COUNT = 1_000;
    private static final long BRIEF_IDLE_NS = MICROSECONDS.toNanos(200);

    private static final int FAULT_CYCLE_COUNT = 2;
    private static final int REQUESTS_PER_FAULT = 4_000;

    /** Enough for the several hundred logins after which their code is compiled. */
    private static final int LOGIN_ROUND_COUNT = 2;

    /** Beyond the default deadline of an order, and below an election timeout. */
    private static final long MAX_PAUSE_NS = MILLISECONDS.toNanos(36);

    /** Enough for deep books, and for the compilation of code that one request in a hundred runs. */
    static final int MIN_REPORT_COUNT = 500_000;

    private static final long SCRAPE_INTERVAL_NS = MILLISECONDS.toNanos(250);

    private static final String SNAPSHOT_INTERVAL_BYTES = Integer.toString(1 << 20);

    private final SplittableRandom random = new SplittableRandom(1);
    private final WarmUpNodes nodes;
    private final EventLoop clientLoop;
    private final WarmUpClients clients;
    private long requestCount;
    private long nextFaultRequestCount;

    private OrderPathWarmUp(WarmUpNodes nodes, EventLoop clientLoop, WarmUpClients clients) {
        this.nodes = nodes;
        this.clientLoop = clientLoop;
        this.clients = clients;
    }

    /**
     * Blocks until the compilers have settled, for some seconds. {@code directory} is created and deleted; log output
     * is discarded meanwhile.
     *
     * @param diskFactory opens a directory as the real node will
     * @param kind of the node that is starting; for a FIX gateway, the orders go through FIX gateways
     * @param startTimeout for the first reports
     * @return the number of events that the private exchange delivered
     */
    public static long run(
            Path directory,
            Function<Path, Disk> diskFactory,
            ClusterConfig realConfig,
            NodeKind kind,
            @Nullable Executor matcherExecutor,
            Duration startTimeout) {
        ClusterConfig config = createConfig(realConfig, kind, kind == NodeKind.REPLICA ? 1 : 0);
        return runScript(
                directory, diskFactory, config, matcherExecutor, warmUp -> warmUp.runUntilCompiled(startTimeout));
    }

    /**
     * Like {@link #run}, but only until the path's classes are loaded and linked, which takes about a second. The first
     * orders would otherwise wait for that, and exceed the queue limit.
     */
    public static long runBriefly(
            Path directory,
            Function<Path, Disk> diskFactory,
            ClusterConfig realConfig,
            NodeKind kind,
            Duration startTimeout) {
        return runScript(
                directory,
                diskFactory,
                createConfig(realConfig, kind, 0),
                null,
                warmUp -> warmUp.sendFirstRequests(startTimeout));
    }

    private static ClusterConfig createConfig(ClusterConfig realConfig, NodeKind kind, int publisherCount) {
        ClusterConfig config = WarmUpCluster.createConfig(
                realConfig, new NodeCounts(1, 2, publisherCount, List.of(), kind == NodeKind.FIX_GATEWAY ? 1 : 0));
        return config.withSettings(
                SettingsTable.replaceValue(config.settings(), "snapshot_interval_bytes", SNAPSHOT_INTERVAL_BYTES));
    }

    private static long runScript(
            Path directory,
            Function<Path, Disk> diskFactory,
            ClusterConfig config,
            @Nullable Executor matcherExecutor,
            Consumer<OrderPathWarmUp> script) {
        return WarmUpCluster.runWithoutLogging(directory, () -> {
            try (WarmUpNodes nodes = new WarmUpNodes(
                            config, name -> diskFactory.apply(directory.resolve(name)), matcherExecutor);
                    EventLoop clientLoop = nodes.createLoop()) {
                nodes.startNodes();
                WarmUpClients clients = config.getNodes(NodeKind.FIX_GATEWAY).isEmpty()
                        ? new WarmUpTraffic(clientLoop, config)
                        : new FixWarmUpClients(clientLoop, config);
                script.accept(new OrderPathWarmUp(nodes, clientLoop, clients));
                return clients.getReportCount();
            }
        });
    }

    private void sendFirstRequests(Duration timeout) {
        long endNs = getNowNs() + timeout.toNanos();
        while (clients.getReportCount() < BRIEF_REPORT_COUNT && getNowNs() < endNs) {
            // While the nodes wait for an election or a sync, others on this host need the CPU.
            runIteration(BRIEF_IDLE_NS);
        }
    }

    private void runUntilCompiled(Duration startTimeout) {
        WarmUpRounds rounds = new WarmUpRounds(clientLoop.getClock());
        sendFirstRequests(startTimeout);
        clientLoop.createTimer(nodes::collectMetrics).scheduleRepeating(SCRAPE_INTERVAL_NS);
        for (int cycle = 0; cycle < FAULT_CYCLE_COUNT; cycle++) {
            rounds.runRound(() -> runIterationWithFault(nodes::startHandovers));
            nodes.restartPrimaries();
            rounds.runRound(() -> runIterationWithFault(this::pauseAnyNode));
            nodes.restartGateway(cycle % 2);
            rounds.runRound(() -> runIterationWithFault(this::pauseAnyNode));
        }
        for (int round = 0; round < LOGIN_ROUND_COUNT; round++) {
            rounds.runRound(this::runIterationWithLogin);
        }
        // A publisher's matcher has other listeners, for which the replica's should not be optimized.
        nodes.stopPublishers();
        rounds.runUntilCompiled(() -> runIteration(0), () -> clients.getReportCount() >= MIN_REPORT_COUNT);
    }

    private void runIterationWithFault(Runnable fault) {
        runIteration(0);
        if (requestCount >= nextFaultRequestCount) {
            nextFaultRequestCount = requestCount + REQUESTS_PER_FAULT;
            fault.run();
        }
    }

    private void runIterationWithLogin() {
        runIteration(0);
        clients.restartAnyClient();
    }

    private void runIteration(long maxWaitNs) {
        requestCount += clients.sendBurst();
        clientLoop.runOnce(maxWaitNs);
        nodes.runOnce(getNowNs());
    }

    private void pauseAnyNode() {
        nodes.pauseAnyNode(random, getNowNs() + random.nextLong(MAX_PAUSE_NS));
    }

    private long getNowNs() {
        return clientLoop.getClock().getMonotonicNs();
    }
}
