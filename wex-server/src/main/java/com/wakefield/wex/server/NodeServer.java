package com.wakefield.wex.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.marketdata.PublisherNode;
import com.wakefield.wex.marketdata.RelayNode;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.log.LogSizes;
import com.wakefield.wex.server.console.Console;
import com.wakefield.wex.server.http.HttpServer;
import com.wakefield.wex.server.monitor.NodeMonitor;
import com.wakefield.wex.server.monitor.TargetsPage;
import com.wakefield.wex.server.warmup.FeedWarmUp;
import com.wakefield.wex.server.warmup.OrderPathWarmUp;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.EndpointRedirects;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Node;
import com.wakefield.wex.transport.RestartRequiredException;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as the whole of this process. */
public final class NodeServer {
    /** Precedes the cause in the log of a node that has stopped itself. */
    public static final String FATAL_ERROR_PREFIX = "fatal error: ";

    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
    private static final long DRAIN_TIMEOUT_SECONDS = 5;

    private final ConfigStore store;
    private final NodeConfig startedNode;
    private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    /** Changes only on the node's event loop. */
    private volatile ConfigVersion version;

    private boolean hasDayEnded;

    public NodeServer(ConfigStore store, NodeConfig node) {
        this.store = store;
        this.startedNode = node;
        this.version = store.loadVersion();
    }

    /**
     * Runs the node until the JVM shuts down, as on SIGTERM, and then drains it. A failure on any thread halts the
     * process.
     */
    public void run() {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> haltProcess(failure));
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopAndWait, "shutdown"));
        try {
            runUntilStopped();
        } catch (IOException | RuntimeException | Error e) {
            haltProcess(e);
        }
        closed.complete(true);
    }

    /** Closes resources only after a clean stop: closing could flush the state of a node with a broken invariant. */
    private void runUntilStopped() throws IOException {
        String name = startedNode.name();
        ClusterDirectory directory = version.directory();
        Path dataDirectory = directory.getDataDirectory(startedNode);
        PidFile pidFile = PidFile.acquire(directory.getPidFile(startedNode), "node name " + name);
        PidFile dataLock =
                PidFile.acquire(dataDirectory.resolve(DataRollover.LOCK_FILE_NAME), "data directory " + dataDirectory);
        DataRollover.prepareDataDirectory(directory, startedNode);
        AdminService admin = new AdminService(store, version, startedNode);
        CompletableFuture.anyOf(admin.getSynchronization(), stopRequest).join();
        while (!stopRequest.isDone()) {
            version = admin.getVersion();
            DataRollover.prepareDataDirectory(version.directory(), startedNode);
            Optional<NodeConfig> nodeConfig = findOwnNode();
            if (nodeConfig.isEmpty()) {
                LOG.warn("the cluster no longer has a node {} on host {}", name, startedNode.host());
                break;
            }
            hasDayEnded = false;
            runTradingDay(admin, version.directory(), version.config(), nodeConfig.get());
        }
        CloseHelper.closeAll(admin, dataLock, pidFile);
        LOG.info("stopped {}", name);
    }

    private void runTradingDay(
            AdminService admin, ClusterDirectory directory, ClusterConfig config, NodeConfig nodeConfig)
            throws IOException {
        String name = nodeConfig.name();
        Path dataDirectory = directory.getDataDirectory(nodeConfig);
        if (nodeConfig.kind().isReplicated()) {
            directory
                    .findArchiveDirectory(nodeConfig)
                    .ifPresent(archive -> ArchiveLink.attachArchive(dataDirectory, archive));
        }
        CpuPlan cpuPlan = CpuPlan.forHost(
                config.nodes(), nodeConfig.host(), Runtime.getRuntime().availableProcessors());
        long spinNs = CpuPlan.needsOwnCpu(nodeConfig, config.nodes()) ? cpuPlan.spinNs() : 0;
        LOG.info(
                "starting {} on trading day {}: pid {}, data directory {}, spin {} ns",
                name,
                config.tradingDay(),
                ProcessHandle.current().pid(),
                dataDirectory,
                spinNs);

        EventLoop loop = new EventLoop(new SystemPlatform());
        HttpServer httpServer = new HttpServer();
        NodeMonitor monitor = new NodeMonitor(httpServer, loop, nodeConfig, dataDirectory, config.tls());
        httpServer.addRoute(
                TargetsPage.PATH,
                exchange -> TargetsPage.sendPage(exchange, version.config().nodes()));
        Console.addRoutes(httpServer, () -> version.config(), nodeConfig);
        httpServer.listen(nodeConfig.getEndpoint(Service.HTTP), config.tls().createServerContext(Service.HTTP));
        SpinningExecutor matcherExecutor = nodeConfig.kind() == NodeKind.REPLICA && cpuPlan.hasMatcherThreads()
                ? new SpinningExecutor("matcher", spinNs)
                : null;
        // A node that spins has its own cores. On a crowded host, warming up would delay every node's start.
        boolean warmsUp = config.settings().warmUp() && cpuPlan.spinNs() > 0;
        if (warmsUp && (nodeConfig.kind().isOnOrderPath() || nodeConfig.kind() == NodeKind.FIX_GATEWAY)) {
            LOG.info(
                    "warmed up with {} reports",
                    OrderPathWarmUp.run(dataDirectory.resolve("warm-up"), config, nodeConfig.kind(), matcherExecutor));
        } else if (warmsUp) {
            LOG.info("warmed up with {} books", FeedWarmUp.run(dataDirectory.resolve("warm-up"), config));
        }
        if (cpuPlan.spinNs() > 0) {
            monitor.warmUp();
            // Loads the native library now rather than in the first surge.
            PageCache.evictFile(dataDirectory);
        }
        ManagedNode node = createNode(
                loop, new FileSystemDisk(dataDirectory, PageCache::evictFile), config, nodeConfig, matcherExecutor);
        OperationRegistry registry =
                admin.attachLoop(loop, newVersion -> applyVersion(loop, node, config.tradingDay(), newVersion));
        node.registerOperations(registry);
        MaintenanceOperations.registerAll(registry, node);
        monitor.startSampling(node);
        // Promotes what start-up allocated, which a young collection would otherwise copy during trading.
        // The JVM skips the collection if another thread is loading a class, as the HTTP thread does for a request.
        httpServer.getExecutor().submit(System::gc).syncUninterruptibly();
        CpuAffinity affinity = pinEventLoop(cpuPlan, nodeConfig.kind(), spinNs);
        if (matcherExecutor != null) {
            CompletableFuture.runAsync(affinity::pinCurrentThread, matcherExecutor)
                    .join();
        }
        loop.runUntil(() -> stopRequest.isDone() || hasDayEnded, spinNs);
        if (!hasDayEnded) {
            drainNode(loop, node, spinNs);
        }

        admin.detachLoop();
        CloseHelper.closeAll(httpServer, loop, node, matcherExecutor, affinity);
        affinity.restoreProcess();
    }

    private static CpuAffinity pinEventLoop(CpuPlan cpuPlan, NodeKind kind, long spinNs) {
        CpuAffinity affinity = CpuAffinity.confineProcess(cpuPlan);
        if (spinNs > 0) {
            affinity.pinCurrentThread();
        } else if (kind == NodeKind.PUBLISHER || kind == NodeKind.RELAY) {
            affinity.pinToSharedCpu();
        }
        return affinity;
    }

    private void applyVersion(EventLoop loop, ManagedNode node, int tradingDay, ConfigVersion newVersion) {
        ConfigVersion oldVersion = version;
        version = newVersion;
        hasDayEnded =
                newVersion.config().tradingDay() != tradingDay || findOwnNode().isEmpty();
        // The first call changes nothing, but links this code before trading, when that would take milliseconds.
        if (!hasDayEnded) {
            redirectMovedNodes(loop.getRedirects(), oldVersion.config(), newVersion.config());
            node.onConfigChange(newVersion.config());
        }
    }

    private static void redirectMovedNodes(
            EndpointRedirects redirects, ClusterConfig oldConfig, ClusterConfig newConfig) {
        Map<String, NodeConfig> oldNodes = oldConfig.nodes().stream().collect(toMap(NodeConfig::name, node -> node));
        for (NodeConfig node : newConfig.nodes()) {
            NodeConfig oldNode = oldNodes.getOrDefault(node.name(), node);
            if (!oldNode.host().equals(node.host())) {
                node.ports()
                        .keySet()
                        .forEach(service ->
                                redirects.moveEndpoint(oldNode.getEndpoint(service), node.getEndpoint(service)));
            }
        }
    }

    /** Returns nothing if this node has been removed, or replaced by one on another host. */
    private Optional<NodeConfig> findOwnNode() {
        return version.directory().clusterFile().getHostNodes(startedNode.host()).stream()
                .filter(node -> node.name().equals(startedNode.name()))
                .findFirst();
    }

    private static void drainNode(EventLoop loop, Node node, long spinNs) {
        long deadlineNs = loop.getNowNs() + SECONDS.toNanos(DRAIN_TIMEOUT_SECONDS);
        node.startDrain();
        loop.runUntil(() -> node.isDrained() || loop.getNowNs() >= deadlineNs, spinNs);
        if (!node.isDrained()) {
            LOG.warn("stopping although the drain has not finished after {} s", DRAIN_TIMEOUT_SECONDS);
        }
    }

    private static ManagedNode createNode(
            EventLoop loop,
            Disk disk,
            ClusterConfig config,
            NodeConfig nodeConfig,
            @Nullable Executor matcherExecutor) {
        return switch (nodeConfig.kind()) {
            case REPLICA -> new ReplicaNode(loop, disk, config, nodeConfig, LogSizes.DEFAULTS, matcherExecutor);
            case GATEWAY -> new GatewayNode(loop, config, nodeConfig);
            case FIX_GATEWAY -> new FixGatewayNode(loop, disk, config, nodeConfig);
            case PUBLISHER -> new PublisherNode(loop, disk, config, nodeConfig);
            case RELAY -> new RelayNode(loop, config, nodeConfig);
        };
    }

    private void stopAndWait() {
        stopRequest.complete(true);
        closed.join();
    }

    private static void haltProcess(Throwable failure) {
        try {
            LOG.error("{}{}", FATAL_ERROR_PREFIX, Objects.toString(failure.getMessage(), failure.toString()), failure);
        } finally {
            Runtime.getRuntime()
                    .halt(failure instanceof RestartRequiredException ? MaintenanceOperations.RESTART_EXIT_STATUS : 1);
        }
    }
}
