package com.wakefield.wex.fix;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import com.wakefield.wex.admin.DeliveryOperations;
import com.wakefield.wex.admin.DeliveryOperations.Backlogs;
import com.wakefield.wex.admin.DeliveryOperations.RecoveryProgress;
import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.fix.connection.FixTls;
import com.wakefield.wex.fix.dictionary.FixDictionary;
import com.wakefield.wex.fix.inquiry.FixInquiryService;
import com.wakefield.wex.fix.session.FixCounters;
import com.wakefield.wex.fix.session.FixDirectory;
import com.wakefield.wex.fix.session.GracePeriodClock;
import com.wakefield.wex.fix.session.SessionServer;
import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.fix.state.MemoryReserver;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.fix.state.StartDayInputs;
import com.wakefield.wex.fix.store.BlockLoader;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.ReplicaListener;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.StartConditions;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.consensus.ReplicatedNode;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.JournalOrigin;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.auth.HandshakeScheduler;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import com.wakefield.wex.transport.timing.OrderLimits;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One of the three nodes of a FIX gateway shard. docs/fix-gateway.md describes the design. */
public final class FixGatewayNode implements ManagedNode, ReplicatedNode {
    /** The ClOrdIDs that one session may use in a trading day. */
    public static final int MAX_CL_ORD_ID_COUNT = 20_000_000;

    /** An election disconnects every member, and FIX engines take seconds to reconnect. A crash is noticed at once. */
    private static final long PAUSE_TOLERANCE_NS = SECONDS.toNanos(2);

    /** A snapshot needs a second copy of the state, so a node takes up to half of its memory. */
    private static final int HOST_MEMORY_DIVISOR = 4;

    /** Two copies fit into the direct memory that the launcher allows. */
    private static final long MAX_DEFAULT_STATE_BYTES = 16L << 30;

    private final EventLoop loop;
    private final FixState.Day day;
    private final @Nullable FixTls tls;
    private final Replica<FixState> replica;
    private final long maxStateBytes;
    private final OrderLimits orderLimits;
    private final FixPort port;
    private final BlockLoader blockLoader;
    private final ReachabilityMonitor reachability;
    private final MemoryReserver memoryReserver;
    private final FixCounters counters;
    private final GracePeriodClock gracePeriodClock;
    private ClusterConfig config;
    private FixDirectory directory;
    private @Nullable SessionServer server;
    private long deliveredPosition;
    private long dayKnownSinceNs = Long.MAX_VALUE;

    public FixGatewayNode(
            EventLoop loop, Disk disk, StartConditions conditions, ClusterConfig config, NodeConfig node) {
        this(loop, disk, conditions, config, node, LogSizes.DEFAULTS, MAX_CL_ORD_ID_COUNT);
    }

    public FixGatewayNode(
            EventLoop loop, Disk disk, ClusterConfig config, NodeConfig node, LogSizes logSizes, int maxClOrdIdCount) {
        this(loop, disk, StartConditions.withoutRecordDisk(disk), config, node, logSizes, maxClOrdIdCount);
    }

    private FixGatewayNode(
            EventLoop loop,
            Disk disk,
            StartConditions conditions,
            ClusterConfig config,
            NodeConfig node,
            LogSizes logSizes,
            int maxClOrdIdCount) {
        int shard = config.getFixShard(node);
        this.loop = loop;
        this.config = config;
        this.counters = new FixCounters(loop.getNowNs());
        this.gracePeriodClock = new GracePeriodClock(loop);
        this.directory = new FixDirectory(config, shard);
        this.day = createDay(config, shard, maxClOrdIdCount);
        this.orderLimits = new OrderLimits(loop, config.settings().transitAllowanceMs());
        this.maxStateBytes = computeMaxStateBytes(config, node);
        this.tls = config.tls()
                .createServerContext(Service.FIX)
                .map(context -> new FixTls(context, new HandshakeScheduler(loop, "tls-handshakes")))
                .orElse(null);
        ReplicaOptions options = ReplicaOptions.forNode(config, node, logSizes, PAUSE_TOLERANCE_NS);
        this.replica = new Replica<>(loop, disk, options, conditions, FixState::new, new Listener());
        this.reachability = new ReachabilityMonitor(loop, replica, config, node);
        this.blockLoader = new BlockLoader(loop, replica.getOutputLog());
        this.port = new FixPort(loop, node.getEndpoint(Service.FIX), new PrimaryRoute());
        this.memoryReserver = new MemoryReserver(loop.createWorker("memory-reserver"), replica::getStateMachine);
        // Parsing it at the first Logon would pause the event loop.
        requireNonNull(FixDictionary.INSTANCE);
        loop.enablePauseDetection(() -> replica.getServingRole() != ReplicaRole.RECOVERING || port.getProxyCount() > 0);
        loop.addAgent(this::doWork);
    }

    /** Returns the first input of a journal that replaces the lost one of {@code shard}. */
    public static DirectBuffer encodeRecoveryInput(ClusterConfig config, int shard, long hashSeed, long dayStartNs) {
        return StartDayInputs.encodeRecovery(createDay(config, shard, MAX_CL_ORD_ID_COUNT), hashSeed, dayStartNs);
    }

    public static Optional<JournalOrigin> findJournalOrigin(Disk disk, LogSizes logSizes) {
        return JournalOrigin.find(
                disk,
                logSizes,
                FixState::new,
                state -> new JournalOrigin(
                        state.getDay().tradingDay(),
                        ClusterConfig.formatFixShardName(state.getDay().shard())));
    }

    @Override
    public void registerOperations(OperationRegistry registry) {
        new FixInquiryService(loop, replica).registerOperations(registry);
        registry.register(
                DeliveryOperations.POLL_BACKLOGS,
                (operator, request) -> new Backlogs(
                        config.day().dayCounter(),
                        server != null,
                        server == null ? List.of() : server.pollBacklogs(request.ends())));
        registry.register(
                DeliveryOperations.POLL_RECOVERY,
                (operator, request) -> new RecoveryProgress(hasFinishedRecovery(request.recoveryNumber())));
    }

    /** Returns whether this is the primary, and no session has kept orders that it is going to cancel. */
    public boolean hasFinishedRecovery(int recoveryNumber) {
        return server != null
                && directory.getAccounts().stream()
                        .filter(account -> account.protocol().isTrading())
                        .allMatch(account -> {
                            SessionState session = replica.getStateMachine().findSession(account.session());
                            return session == null
                                    || !directory.ownsSession(account, session)
                                    || session.hasFinishedRecovery(recoveryNumber, config.getPartitionCount());
                        });
    }

    @Override
    public void onConfigChange(ClusterConfig newConfig) {
        config = newConfig;
        reachability.onConfigChange(config);
        directory = new FixDirectory(config, day.shard());
        if (server != null) {
            server.setDirectory(directory);
        }
    }

    @Override
    public Replica<?> getReplica() {
        return replica;
    }

    @Override
    public boolean isReady() {
        return ReplicatedNode.super.isReady() && (server == null || reachability.canServe());
    }

    @Override
    public void startDrain() {
        port.close();
        replica.startDrain();
    }

    @Override
    public void collectMetrics(MetricSink sink) {
        replica.collectMetrics(sink);
        counters.collectMetrics(sink, loop.getNowNs());
        orderLimits.collectMetrics(sink);
        sink.addGauge("fix_proxied_connections", "FIX connections passed on to the primary.", port.getProxyCount());
        sink.addGauge("fix_state_bytes", "Memory of the orders and ClOrdIDs.", (double)
                replica.getStateMachine().getNativeMemoryBytes());
        sink.addGauge("fix_state_limit_bytes", "The limit of fix_state_bytes.", (double) maxStateBytes);
    }

    private static FixState.Day createDay(ClusterConfig config, int shard, int maxClOrdIdCount) {
        return new FixState.Day(
                config.tradingDay(), shard, config.getFixShardCount(), config.getPartitionCount(), maxClOrdIdCount);
    }

    private static long computeMaxStateBytes(ClusterConfig config, NodeConfig node) {
        if (config.settings().fixStateBytes() > 0) {
            return config.settings().fixStateBytes();
        }
        long hostBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long nodeCount = config.getNodes(NodeKind.FIX_GATEWAY).stream()
                .filter(other -> other.host().equals(node.host()))
                .count();
        return Math.min(MAX_DEFAULT_STATE_BYTES, hostBytes / nodeCount / HOST_MEMORY_DIVISOR);
    }

    private int doWork(long nowNs) {
        memoryReserver.poll();
        if (dayKnownSinceNs == Long.MAX_VALUE
                && replica.getStateMachine().getDay().tradingDay() != 0) {
            dayKnownSinceNs = nowNs;
        }
        return applyAndSend(nowNs) + replica.getFollowerServer().doWork();
    }

    private int applyAndSend(long nowNs) {
        if (server != null) {
            deliveredPosition = replica.getEndPosition();
        }
        long appliedPosition = replica.getAppliedPosition();
        int workCount = replica.doWork(nowNs);
        // One call applies less than the sockets can deliver in an iteration. A backlog of saved entries would make
        // every session busy, while input that waits in the sockets delays only the members that send most.
        while (server != null && replica.getAppliedPosition() > appliedPosition) {
            appliedPosition = replica.getAppliedPosition();
            replica.doWork(nowNs);
        }
        return server == null ? workCount : workCount + server.doWork();
    }

    private final class Listener implements ReplicaListener {
        @Override
        public void onServingRoleChange() {
            FixState.Day journalDay = replica.getStateMachine().getDay();
            if (journalDay.tradingDay() != 0 && !journalDay.equals(day)) {
                throw new IllegalStateException(
                        "the journal belongs to " + journalDay + ", but the cluster file says " + day);
            }
            if (server != null) {
                server.close();
                server = null;
            }
            if (replica.getServingRole() == ReplicaRole.PRIMARY) {
                port.closeProxies();
                server = new SessionServer(
                        loop,
                        replica,
                        directory,
                        day,
                        maxStateBytes,
                        new SessionServer.NodeServices(
                                counters, blockLoader, orderLimits, gracePeriodClock, dayKnownSinceNs));
            } else if (replica.getServingRole() == ReplicaRole.BACKUP) {
                replica.getStateMachine().setListener(gracePeriodClock);
            }
        }

        @Override
        public int getPriority() {
            // A partition matters to every session, and an old message only to some.
            return 4 * reachability.getPartitionCount() + (blockLoader.isStalled() ? 0 : 2);
        }

        @Override
        public boolean hasDeliveredResultsAfter(long position) {
            return deliveredPosition > position;
        }
    }

    private final class PrimaryRoute implements FixPort.Route {
        @Override
        public boolean isPrimary() {
            return server != null;
        }

        @Override
        public void serveConnection(Socket socket, ArrivalEstimator arrivalEstimator) {
            requireNonNull(server).accept(socket, arrivalEstimator, tls);
        }

        @Override
        public Optional<Endpoint> findPrimaryEndpoint() {
            return replica.findPrimaryPeerIndex()
                    .map(index -> config.getFixGateways(day.shard()).get(index).getEndpoint(Service.FIX));
        }
    }
}
