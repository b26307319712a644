package com.wakefield.wex.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.marketdata.PublisherNode;
import com.wakefield.wex.marketdata.RelayNode;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.server.warmup.OrderPathWarmUp;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Node;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as the whole of this process. */
public final class NodeServer {
    /** Precedes the cause in the log of a node that has stopped itself. */
    public static final String FATAL_ERROR_PREFIX = "fatal error: ";

    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
    private static final String DATA_LOCK_FILE_NAME = "node.lock";
    private static final long DRAIN_TIMEOUT_SECONDS = 5;

    private final ClusterDirectory directory;
    private final NodeConfig nodeConfig;
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private volatile boolean stopRequested;

    public NodeServer(ClusterDirectory directory, NodeConfig nodeConfig) {
        this.directory = directory;
        this.nodeConfig = nodeConfig;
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
        String name = nodeConfig.name();
        Path dataDirectory = directory.getDataDirectory(nodeConfig);
        PidFile pidFile = PidFile.acquire(directory.getPidFile(nodeConfig), "node name " + name);
        PidFile dataLock =
                PidFile.acquire(dataDirectory.resolve(DATA_LOCK_FILE_NAME), "data directory " + dataDirectory);
        ClusterConfig config = directory.loadConfig();
        if (nodeConfig.kind().isReplicated()) {
            directory
                    .findArchiveDirectory(nodeConfig)
                    .ifPresent(archive -> ArchiveLink.attachArchive(dataDirectory, archive));
        }
        CpuPlan cpuPlan = CpuPlan.forHost(
                config.nodes(), nodeConfig.host(), Runtime.getRuntime().availableProcessors());
        long spinNs = nodeConfig.kind().isOnOrderPath() ? cpuPlan.spinNs() : 0;
        LOG.info(
                "starting {}: pid {}, data directory {}, spin {} ns",
                name,
                ProcessHandle.current().pid(),
                dataDirectory,
                spinNs);

        EventLoop loop = new EventLoop(new SystemPlatform());
        HealthMonitor monitor = new HealthMonitor(loop, name, dataDirectory);
        HealthServer healthServer = new HealthServer(
                nodeConfig.getEndpoint(Service.HTTP), monitor::getHealth, () -> LatencyReport.create(loop));
        // A node that spins has its own cores. On a crowded host, warming up would delay every node's start.
        if (config.settings().warmUp() && spinNs > 0) {
            LOG.info("warmed up with {} reports", OrderPathWarmUp.run(dataDirectory.resolve("warm-up"), config));
        }
        ManagedNode node = createNode(loop, new FileSystemDisk(dataDirectory), config);
        AdminService admin = new AdminService(directory, nodeConfig);
        node.registerOperations(admin.createRegistry(loop));
        monitor.startSampling(node);
        // Promotes what start-up allocated, which a young collection would otherwise copy during trading.
        System.gc();
        CpuAffinity affinity = CpuAffinity.confineProcess(cpuPlan);
        if (spinNs > 0) {
            affinity.pinCurrentThread();
        }
        loop.runUntil(() -> stopRequested, spinNs);
        drainNode(loop, node, spinNs);

        CloseHelper.closeAll(admin, loop, node, healthServer, affinity, dataLock, pidFile);
        LOG.info("stopped {}", name);
    }

    private static void drainNode(EventLoop loop, Node node, long spinNs) {
        long deadlineNs = loop.getNowNs() + SECONDS.toNanos(DRAIN_TIMEOUT_SECONDS);
        node.startDrain();
        loop.runUntil(() -> node.isDrained() || loop.getNowNs() >= deadlineNs, spinNs);
        if (!node.isDrained()) {
            LOG.warn("stopping although the drain has not finished after {} s", DRAIN_TIMEOUT_SECONDS);
        }
    }

    private ManagedNode createNode(EventLoop loop, Disk disk, ClusterConfig config) {
        return switch (nodeConfig.kind()) {
            case REPLICA -> new ReplicaNode(loop, disk, config, nodeConfig);
            case GATEWAY -> new GatewayNode(loop, config, nodeConfig);
            case FIX_GATEWAY -> new FixGatewayNode(loop, disk, config, nodeConfig);
            case PUBLISHER -> new PublisherNode(loop, disk, config, nodeConfig);
            case RELAY -> new RelayNode(loop, config, nodeConfig);
        };
    }

    private void stopAndWait() {
        stopRequested = true;
        closed.join();
    }

    private static void haltProcess(Throwable failure) {
        try {
            LOG.error("{}{}", FATAL_ERROR_PREFIX, Objects.toString(failure.getMessage(), failure.toString()), failure);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
