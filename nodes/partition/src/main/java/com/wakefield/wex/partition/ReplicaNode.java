package com.wakefield.wex.partition;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.admission.BacklogMonitor;
import com.wakefield.wex.partition.admission.InputBatch;
import com.wakefield.wex.partition.sequencing.ContinuationScheduler;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.ReplicaListener;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.StartConditions;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.consensus.ReplicatedNode;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.JournalOrigin;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.timing.OrderLimits;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a partition: it sequences gateways' inputs when primary, matches saved inputs, and serves the results.
 */
public final class ReplicaNode implements ManagedNode, ReplicatedNode {
    private final EventLoop loop;
    private final ClusterConfig config;
    private final int partition;
    private final Disk disk;
    private final Replica<PartitionState> replica;
    private final OrderLimits orderLimits;
    private final Sequencer sequencer;
    private final CommandService commandService;
    private final LinkServer linkServer;
    private final MarketMonitor marketMonitor;

    /** Matches on {@code matcherExecutor}, which needs its own core to gain anything, or on the loop if it is null. */
    public ReplicaNode(
            EventLoop loop,
            Disk disk,
            ClusterConfig config,
            NodeConfig node,
            LogSizes logSizes,
            @Nullable Executor matcherExecutor) {
        this(loop, disk, StartConditions.withoutRecordDisk(disk), config, node, logSizes, matcherExecutor);
    }

    public ReplicaNode(
            EventLoop loop,
            Disk disk,
            StartConditions conditions,
            ClusterConfig config,
            NodeConfig node,
            LogSizes logSizes,
            @Nullable Executor matcherExecutor) {
        this.loop = loop;
        this.config = config;
        this.disk = disk;
        this.partition = node.partition();
        this.replica = new Replica<>(
                loop,
                disk,
                ReplicaOptions.forNode(config, node, logSizes, 0),
                conditions,
                () -> new PartitionState(matcherExecutor),
                new Listener());
        this.orderLimits = new OrderLimits(loop, config.settings().transitAllowanceMs());
        BacklogMonitor backlog = new BacklogMonitor(
                loop,
                replica,
                orderLimits,
                () -> replica.getStateMachine().getPipeline().getMatcherCpuTimeNs(loop.getClock()));
        this.sequencer = new Sequencer(loop, replica, config, partition, new InputBatch(orderLimits, backlog));
        this.commandService = new CommandService(loop, disk, replica, sequencer, config, partition);
        this.marketMonitor = new MarketMonitor(loop, replica);
        this.linkServer = new LinkServer(loop, config, node, replica, sequencer, backlog);
        replica.getDrainedStateMachine()
                .getEngine()
                .reserveCapacity(config.settings().reservedOrders());
        loop.listen(node.getEndpoint(Service.LINK), ConnectionOptions.INTERNAL, linkServer);
        loop.addAgent(this::doWork);
    }

    /** Returns an empty partition that matches on the calling thread. */
    public static StateMachine createStateMachine() {
        return new PartitionState(null);
    }

    public static Optional<JournalOrigin> findJournalOrigin(Disk disk, LogSizes logSizes) {
        return JournalOrigin.find(
                disk,
                logSizes,
                () -> new PartitionState(null),
                state -> new JournalOrigin(
                        state.getEngine().getTradingDay(),
                        ClusterConfig.formatPartitionName(state.getEngine().getPartition())));
    }

    @Override
    public Replica<?> getReplica() {
        return replica;
    }

    /** See {@link MatchingEngine#validateInvariants}. */
    public void validateInvariants() {
        replica.getDrainedStateMachine().getEngine().validateInvariants();
    }

    @Override
    public void collectMetrics(MetricSink sink) {
        replica.collectMetrics(sink);
        commandService.collectMetrics(sink);
        marketMonitor.collectMetrics(sink);
        orderLimits.collectMetrics(sink);
    }

    @Override
    public void registerOperations(OperationRegistry registry) {
        commandService.registerOperations(registry);
    }

    @Override
    public void onConfigChange(ClusterConfig newConfig) {
        commandService.onConfigChange(newConfig);
        linkServer.onConfigChange(newConfig);
    }

    private int doWork(long nowNs) {
        sequencer.finishEntry();
        marketMonitor.recordNewCommands();
        long appliedPosition = replica.getAppliedPosition();
        int workCount = replica.doWork(nowNs)
                + linkServer.doWork(nowNs)
                + replica.getFollowerServer().doWork();
        return workCount
                + (replica.getAppliedPosition() == appliedPosition && !loop.hasReadBacklog()
                        ? linkServer.logDeferredReports()
                        : 0);
    }

    private void checkJournalIdentity() {
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        if (engine.getTradingDay() != 0
                && (engine.getTradingDay() != config.tradingDay() || engine.getPartition() != partition)) {
            throw new IllegalStateException("the journal belongs to partition " + engine.getPartition()
                    + " on trading day " + engine.getTradingDay() + ", but the cluster file says partition " + partition
                    + " on " + config.tradingDay());
        }
    }

    private final class Listener implements ReplicaListener {
        @Override
        public void onServingRoleChange() {
            checkJournalIdentity();
            if (replica.getServingRole() == ReplicaRole.PRIMARY) {
                sequencer.start();
                commandService.journalStartOfDay();
                sequencer.journalRecovery();
                if (Recoveries.getRecoveryNumber(replica.getServingEpoch()) > 0) {
                    PendingAuditFiles.readMissingInputs(
                                    disk, replica.getDrainedStateMachine().getAuditTrail())
                            .forEach(sequencer::appendOwnInput);
                }
            }
            linkServer.onServingRoleChange();
        }

        @Override
        public boolean isAwaitingResults() {
            int pendingWork = replica.getStateMachine().getPipeline().getPendingWork();
            return linkServer.isSendingReports() || ContinuationScheduler.needsSteps(pendingWork);
        }

        @Override
        public boolean hasDeliveredResultsAfter(long position) {
            return linkServer.getDeliveredPosition() > position;
        }
    }
}
