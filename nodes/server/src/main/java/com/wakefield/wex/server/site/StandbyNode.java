package com.wakefield.wex.server.site;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.consensus.StandbyReplica;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.node.Node.Role;
import java.util.List;
import java.util.function.Supplier;

/** A partition's replica or a FIX gateway at a standby site. */
final class StandbyNode implements ManagedNode {
    private final Supplier<ConfigVersion> versionSupplier;
    private final NodeConfig node;
    private final int index;
    private final StandbyReplica<?> replica;

    StandbyNode(
            EventLoop loop,
            Disk disk,
            Disk recordDisk,
            Supplier<ConfigVersion> versionSupplier,
            NodeConfig node,
            LogSizes sizes) {
        ReplicaOptions options = ReplicaOptions.forNode(versionSupplier.get().config(), node, sizes, 0);
        Supplier<StateMachine> factory =
                node.kind() == NodeKind.REPLICA ? ReplicaNode::createStateMachine : FixState::new;
        this.versionSupplier = versionSupplier;
        this.node = node;
        this.index = options.index();
        this.replica = new StandbyReplica<>(loop, disk, recordDisk, options, createFollowerOptions(), factory);
        loop.addAgent(replica);
    }

    @Override
    public Role getRole() {
        return Role.STANDBY;
    }

    @Override
    public boolean isReady() {
        return replica.isCurrent();
    }

    @Override
    public void collectMetrics(MetricSink sink) {
        replica.collectMetrics(sink);
    }

    @Override
    public void onConfigChange(ClusterConfig config) {
        replica.setFollowerOptions(createFollowerOptions());
    }

    @Override
    public void onDayEnd() {
        replica.beginStop();
    }

    @Override
    public boolean hasFinishedDay() {
        return replica.isStopped();
    }

    @Override
    public void close() {
        replica.close();
    }

    private FollowerOptions createFollowerOptions() {
        ConfigVersion version = versionSupplier.get();
        ClusterConfig config = version.config();
        List<List<NodeConfig>> activeSets = ClusterConfig.describeTopology(
                        version.site().orElseThrow().otherNodes())
                .listReplicaSets();
        int setIndex = node.kind() == NodeKind.REPLICA
                ? node.partition()
                : config.getPartitionCount() + config.getFixShard(node);
        return FollowerOptions.forRemoteCopy(node.name(), config, activeSets.get(setIndex), index);
    }
}
