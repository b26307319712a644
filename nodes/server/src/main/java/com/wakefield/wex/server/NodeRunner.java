package com.wakefield.wex.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.marketdata.PublisherNode;
import com.wakefield.wex.marketdata.RelayNode;
import com.wakefield.wex.partition.PartitionState;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.StartConditions;
import com.wakefield.wex.replication.consensus.ReplicatedNode;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.server.cpu.CpuAffinity;
import com.wakefield.wex.server.cpu.CpuPlan;
import com.wakefield.wex.server.cpu.ThreadScheduler;
import com.wakefield.wex.server.linux.LinuxSendQueueReader;
import com.wakefield.wex.server.linux.PageCache;
import com.wakefield.wex.server.linux.PortWatchdog;
import com.wakefield.wex.server.linux.RetransmissionTuner;
import com.wakefield.wex.server.monitor.NodeMonitor;
import com.wakefield.wex.server.site.PassiveNodes;
import com.wakefield.wex.server.warmup.NodeWarmUp;
import com.wakefield.wex.transport.EndpointRedirects;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import com.wakefield.wex.transport.node.Node;
import com.wakefield.wex.transport.node.RebuildRequiredException;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node, with its HTTP server, from its start on a trading day until that day ends or the process stops. */
final class NodeRunner {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRunner.class);
    private static final long DRAIN_TIMEOUT_SECONDS = 5;
    private static final long STOP_TIMEOUT_NS = SECONDS.toNanos(2);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterConfig startConfig;
    private final NodeConfig nodeConfig;
    private final Optional<ReplicaOptions> recoveredAs;
    private final Path dataDirectory;
    private final SiteFile.Role siteRole;
    private final CpuPlan hostPlan;
    private final CpuPlan cpuPlan;
    private final long spinNs;
    private final SystemPlatform platform = new SystemPlatform();
    private final EventLoop loop = new EventLoop(platform);
    private final WorkerFence fence = new WorkerFence();
    private final EarlierSessionJob earlierSessionJob;

    /** Changes only on the node's event loop. */
    private volatile ConfigVersion version;

    private boolean hasEnded;

    /** Set by a {@code wex admin replace} that took this node for down while it was starting. */
    private boolean hasNewGeneration;

    NodeRunner(ConfigVersion version, NodeConfig nodeConfig, Optional<ReplicaOptions> recoveredAs) {
        this.recoveredAs = recoveredAs;
        this.version = version;
        this.startConfig = version.config();
        this.earlierSessionJob = new EarlierSessionJob(loop, () -> this.version);
        this.nodeConfig = nodeConfig;
        this.dataDirectory = version.directory().getDataDirectory(nodeConfig);
        this.siteRole = version.getSiteRole();
        this.hostPlan = CpuPlan.forHost(
                startConfig.nodes(), nodeConfig.host(), Runtime.getRuntime().availableProcessors());
        // A passive site claims no CPU, and stays off those that an active one on the same machine would claim.
        this.cpuPlan = siteRole == SiteFile.Role.ACTIVE
                ? hostPlan
                : new CpuPlan(0, hostPlan.dedicatedCpuCount(), false, hostPlan.journalCpuCount());
        this.spinNs = nodeConfig.kind().isOnOrderPath() ? cpuPlan.spinNs() : 0;
    }

    /** Returns nothing if {@code version} has removed {@code node}, or replaced it with one on another host. */
    static Optional<NodeConfig> findSameNode(ConfigVersion version, NodeConfig node) {
        return version.directory().clusterFile().getHostNodes(node.host()).stream()
                .filter(candidate -> candidate.name().equals(node.name()))
                .findFirst();
    }

    /**
     * Returns the options of the node's replica, if it has one that was recovered when the day ended.
     *
     * @param isRoleChange whether this process has warmed up in another role of its site. The market may be down
     */
    Optional<ReplicaOptions> runTradingDay(
            AdminService admin, BooleanSupplier isStopRequested, Set<String> knownNames, boolean isRoleChange)
            throws IOException {
        ArchiveLink archiveLink = openArchiveLink();
        LOG.info(
                "starting {} on trading day {}: pid {}, data directory {}, spin {} ns",
                nodeConfig.name(),
                startConfig.tradingDay(),
                ProcessHandle.current().pid(),
                dataDirectory,
                spinNs);

        HttpServices httpServices = startHttpServices(knownNames, admin);
        NodeMonitor monitor = httpServices.getMonitor();
        SpinningExecutor matcherExecutor = nodeConfig.kind() == NodeKind.REPLICA && cpuPlan.hasMatcherThreads()
                ? new SpinningExecutor("matcher", spinNs)
                : null;
        Optional<PortWatchdog> watchdog = nodeConfig.kind() == NodeKind.FIX_GATEWAY && siteRole == SiteFile.Role.ACTIVE
                ? PortWatchdog.tryStart(loop, nodeConfig.getEndpoint(Service.FIX))
                : Optional.empty();
        watchdog.ifPresent(platform::setListenerObserver);
        if (nodeConfig.kind() == NodeKind.RELAY) {
            platform.setListenerObserver(RetransmissionTuner.loadTuner());
        }
        platform.setSendQueueReader(LinuxSendQueueReader.loadReader());
        if (!isRoleChange) {
            warmUp(monitor, matcherExecutor);
        }
        ManagedNode node = createNode(matcherExecutor);
        OperationRegistry registry = admin.attachLoop(loop, newVersion -> applyVersion(node, newVersion));
        node.setConfigRefresher(callback -> admin.refreshConfig(() -> loop.execute(() -> runUnlessEnded(callback))));
        node.setSiteTokens(admin.createSiteTokens(() -> version));
        startServices(node, registry, archiveLink);
        monitor.startSampling(node);
        // Promotes what start-up allocated, which a young collection would otherwise copy during trading.
        httpServices.collectGarbage();
        CpuAffinity affinity = pinThreads(matcherExecutor);

        boolean hasLostData = false;
        try {
            serveUntilDayEnds(node, admin, isStopRequested);
            long deadlineNs = loop.getNowNs() + SECONDS.toNanos(DRAIN_TIMEOUT_SECONDS);
            loop.runUntil(() -> !hasEnded || node.hasFinishedDay() || loop.getNowNs() >= deadlineNs, spinNs);
        } catch (DataDeletedException | RebuildRequiredException e) {
            LOG.error("{}; starting again to rebuild this node from the replicas", e.getMessage());
            hasLostData = true;
        }
        if (!hasEnded && !hasLostData) {
            drainNode(node);
        }
        if (hasLostData) {
            loop.getEventRecorder().recordEvent(Kind.DOWN, "has lost its files, and rebuilds");
        } else {
            loop.getEventRecorder().recordEvent(Kind.STOP, describeStop());
        }

        admin.detachLoop();
        earlierSessionJob.cancel();
        if (node instanceof ReplicatedNode replicated) {
            replicated.getReplica().stopSnapshots();
        }

        ThreadScheduler.restoreDefaults();
        watchdog.ifPresent(PortWatchdog::close);
        httpServices.close();
        fence.closeNode(CLOSE_TIMEOUT, loop, node, matcherExecutor);
        affinity.close();
        affinity.restoreProcess();
        return !hasLostData && node instanceof ReplicatedNode replicated
                ? replicated.getReplica().findRecoveredOptions()
                : Optional.empty();
    }

    private String describeStop() {
        if (!hasEnded) {
            return "has stopped";
        }
        if (version.getSiteRole() != siteRole) {
            return "has stopped because its site is now " + EnumNames.format(version.getSiteRole());
        }
        return version.config().day().equals(startConfig.day())
                ? "has been removed or replaced"
                : "has ended its trading day";
    }

    private ArchiveLink openArchiveLink() throws IOException {
        ArchiveLink archiveLink =
                new ArchiveLink(dataDirectory, ArchiveRoot.findForNode(version.directory(), nodeConfig));
        if (nodeConfig.kind().isReplicated()) {
            archiveLink.detectInheritedVolume(startConfig.day());
            archiveLink.attachArchive();
        }
        return archiveLink;
    }

    private HttpServices startHttpServices(Set<String> knownNodeNames, AdminService admin) throws IOException {
        return new HttpServices(
                loop, () -> version.config(), nodeConfig, dataDirectory, knownNodeNames, admin::collectMetrics);
    }

    private void serveUntilDayEnds(ManagedNode node, AdminService admin, BooleanSupplier isStopRequested) {
        PauseRefresher pauseRefresher = new PauseRefresher(loop, admin);
        Runnable refreshTask = () -> {
            if (!nodeConfig.kind().isReplicated() && pauseRefresher.refreshIfPaused()) {
                // The loop reads its sockets before it runs the task that applies this version.
                long leaseEndNs = admin.getLeaseEndNs();
                applyVersion(node, admin.getVersion());
                loop.getCredentialLease().setEndNs(leaseEndNs);
            }
        };
        // A pause can also begin within an iteration, before or during its poll.
        platform.setDispatchListener(refreshTask);
        loop.runUntil(
                () -> {
                    refreshTask.run();
                    return isStopRequested.getAsBoolean() || hasEnded || hasNewGeneration;
                },
                spinNs);
        platform.setDispatchListener(() -> {});
        if (hasEnded) {
            node.onDayEnd();
        }
    }

    private void startServices(ManagedNode node, OperationRegistry registry, ArchiveLink archiveLink) {
        node.registerOperations(registry);
        MaintenanceOperations.registerAll(registry, node, startConfig.getPartitionCount(), loop.getEventRecorder());
        if (node instanceof ReplicatedNode replicated) {
            archiveLink.startMaintenance(loop, replicated.getReplica().getFailures());
            registry.register(
                    JournalState.QUERY, (operator, request) -> JournalState.describeReplica(replicated.getReplica()));
        }
        if (nodeConfig.kind() == NodeKind.REPLICA) {
            new EarlierJournalService(
                            loop,
                            createEarlierDirectories(),
                            startConfig.getReplicaSetName(nodeConfig),
                            startConfig.day())
                    .registerOperation(registry);
        }
    }

    private void warmUp(NodeMonitor monitor, @Nullable Executor matcherExecutor) {
        NodeWarmUp warmUp = new NodeWarmUp(startConfig, nodeConfig, dataDirectory, this::openDisk);
        // A node that spins has its own cores. On a shared host, a full warm-up would delay every node's start.
        if (hostPlan.spinNs() > 0) {
            CpuAffinity.runAvoidingClaimedCpus(cpuPlan, () -> {
                // The classes that this loads would otherwise invalidate compiled code.
                monitor.warmUp();
                if (startConfig.settings().warmUp()) {
                    warmUp.run(matcherExecutor);
                }
            });
        } else if (startConfig.settings().warmUp()) {
            warmUp.runBriefly();
        }
    }

    private Disk openDisk(Path directory) {
        return fence.guardDisk(new FileSystemDisk(directory, PageCache.loadControl()));
    }

    private ManagedNode createNode(@Nullable Executor matcherExecutor) {
        loop.setNodeIdentity(startConfig.getNodeIdentity(nodeConfig));
        loop.loadNativeLibraries();
        Disk disk = openDisk(dataDirectory);
        if (siteRole != SiteFile.Role.ACTIVE) {
            return PassiveNodes.createNode(
                    loop,
                    disk,
                    () -> createStartConditions().recordDisk(),
                    () -> version,
                    nodeConfig,
                    LogSizes.DEFAULTS);
        }
        return switch (nodeConfig.kind()) {
            case REPLICA ->
                new ReplicaNode(
                        loop,
                        disk,
                        createStartConditions(),
                        MemoryPlan.fitToMachine(startConfig),
                        nodeConfig,
                        LogSizes.DEFAULTS.withDeferredOutputLength(
                                MemoryPlan.computeDeferredBytes(startConfig.settings())),
                        matcherExecutor);
            case GATEWAY -> new GatewayNode(loop, startConfig, nodeConfig);
            case FIX_GATEWAY -> new FixGatewayNode(loop, disk, createStartConditions(), startConfig, nodeConfig);
            case PUBLISHER -> createPublisher(disk);
            case RELAY -> new RelayNode(loop, startConfig, nodeConfig);
        };
    }

    private PublisherNode createPublisher(Disk disk) {
        List<Disk> directories = createEarlierDirectories().listSessionDirectories().stream()
                .map(fence::guardDisk)
                .toList();
        Optional<ClusterDay> previousDay = earlierSessionJob.findPreviousDay(nodeConfig.partition());
        Optional<Disk> previousDayDisk =
                previousDay.map(day -> openDisk(dataDirectory.resolve(EarlierDirectories.PREVIOUS_DAY_DIRECTORY_NAME)));
        PublisherNode publisher = new PublisherNode(
                loop,
                disk,
                Stream.concat(directories.stream(), previousDayDisk.stream()).toList(),
                startConfig,
                nodeConfig);
        publisher.setDeferredItchLength(MemoryPlan.computeDeferredBytes(startConfig.settings()));
        publisher.startInterimBooks(PartitionState::readMatcher);
        earlierSessionJob.findLastSession(directories, nodeConfig.partition()).ifPresent(session -> {
            publisher.serveUnfinishedSession(session, () -> {});
            earlierSessionJob.startOnce(publisher, session);
        });
        previousDayDisk
                .flatMap(dayDisk ->
                        earlierSessionJob.findSession(dayDisk, previousDay.orElseThrow(), nodeConfig.partition()))
                .ifPresent(session -> publisher.serveUnfinishedSession(
                        session, () -> earlierSessionJob.startOnce(publisher, session)));
        return publisher;
    }

    private EarlierDirectories createEarlierDirectories() {
        return new EarlierDirectories(
                new FileSystemDisk(version.directory().getDataRoot()),
                nodeConfig.name(),
                LostHistories.parse(version.files()));
    }

    private StartConditions createStartConditions() {
        ClusterDirectory directory = version.directory();
        return new StartConditions(
                fence.guardDisk(new FileSystemDisk(directory.path())
                        .openSubdirectory(ClusterDirectory.START_RECORD_DIRECTORY_NAME)),
                recoveredAs);
    }

    private CpuAffinity pinThreads(@Nullable Executor matcherExecutor) {
        CpuAffinity affinity = CpuAffinity.confineProcess(cpuPlan);
        if (spinNs > 0) {
            affinity.pinCurrentThread();
        } else if (siteRole == SiteFile.Role.ACTIVE
                && (nodeConfig.kind() == NodeKind.PUBLISHER || nodeConfig.kind() == NodeKind.RELAY)) {
            affinity.pinToSharedCpu();
        }
        if (matcherExecutor != null) {
            CompletableFuture.runAsync(affinity::pinCurrentThread, matcherExecutor)
                    .join();
        }
        if (siteRole == SiteFile.Role.ACTIVE
                && (nodeConfig.kind().isOnOrderPath() || nodeConfig.kind() == NodeKind.FIX_GATEWAY)) {
            affinity.pinJournalWriters();
            ThreadScheduler.prioritizeOrderPath();
        }
        return affinity;
    }

    private void runUnlessEnded(Runnable task) {
        if (!hasEnded) {
            task.run();
        }
    }

    private void applyVersion(ManagedNode node, ConfigVersion newVersion) {
        ConfigVersion oldVersion = version;
        if (oldVersion.files().toOrdinal().follows(newVersion.files().toOrdinal())) {
            // A refresh after a pause has overtaken this task.
            return;
        }
        version = newVersion;
        hasEnded = !newVersion.config().day().equals(startConfig.day())
                || newVersion.config().getFirstRecoveryNumber() != startConfig.getFirstRecoveryNumber()
                || newVersion.getSiteRole() != siteRole
                || findSameNode(newVersion, nodeConfig).isEmpty();
        hasNewGeneration = findSameNode(newVersion, nodeConfig)
                .filter(same -> same.generation() > nodeConfig.generation())
                .isPresent();
        // The first call changes nothing, but links this code before trading, when that would take milliseconds.
        if (!hasEnded) {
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

    private void drainNode(Node node) {
        long deadlineNs = loop.getNowNs() + SECONDS.toNanos(DRAIN_TIMEOUT_SECONDS);
        loop.getEventRecorder().recordEvent(Kind.DRAIN, "is draining before it stops");
        node.startDrain();
        loop.runUntil(() -> node.isDrained() || loop.getNowNs() >= deadlineNs, spinNs);
        if (!node.isDrained()) {
            LOG.warn("stopping although the drain has not finished after {} s", DRAIN_TIMEOUT_SECONDS);
        }
        if (node instanceof ReplicatedNode replicated) {
            long stopDeadlineNs = loop.getNowNs() + STOP_TIMEOUT_NS;
            replicated.getReplica().prepareStop();
            loop.runUntil(() -> !replicated.getReplica().isStopPending() || loop.getNowNs() >= stopDeadlineNs, spinNs);
        }
    }
}
