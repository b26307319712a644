package com.wakefield.wex.replication;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.List;
import java.util.Objects;

/**
 * The configuration of one replica.
 *
 * @param setName names the replica set; replicas of different sets refuse each other
 * @param endpoints the replication endpoints of the three replicas
 * @param index this replica's index in {@code endpoints}
 * @param generations for each replica, the lowest generation that is accepted
 * @param secret the password of the links between replicas
 * @param syncBeforeAck whether a journal counts as a copy only after it is synced
 * @param snapshotIntervalBytes the journal growth between snapshots
 * @param pauseToleranceNs added to the time that a peer may be silent, where a needless election costs more than a late
 *     one
 */
public record ReplicaOptions(
        ClusterDay day,
        String setName,
        List<Endpoint> endpoints,
        int index,
        List<Integer> generations,
        String secret,
        boolean syncBeforeAck,
        long snapshotIntervalBytes,
        LogSizes logSizes,
        long pauseToleranceNs) {
    public static final int REPLICA_COUNT = 3;

    private static final int HEARTBEATS_PER_TOLERATED_PAUSE = 20;

    public ReplicaOptions {
        if (endpoints.size() != REPLICA_COUNT || generations.size() != REPLICA_COUNT) {
            throw new IllegalArgumentException(setName + " has " + endpoints.size() + " replicas, expected 3");
        }
        Objects.checkIndex(index, REPLICA_COUNT);
    }

    /** Returns the options of {@code node}, which is a partition's replica or a FIX gateway. */
    public static ReplicaOptions forNode(
            ClusterConfig config, NodeConfig node, LogSizes logSizes, long pauseToleranceNs) {
        boolean isFixGateway = node.kind() == NodeKind.FIX_GATEWAY;
        List<NodeConfig> replicas =
                isFixGateway ? config.getFixGateways(config.getFixShard(node)) : config.getReplicas(node.partition());
        return new ReplicaOptions(
                config.day(),
                config.getReplicaSetName(node),
                replicas.stream()
                        .map(replica -> replica.getEndpoint(Service.REPLICATION))
                        .toList(),
                replicas.stream().map(NodeConfig::name).toList().indexOf(node.name()),
                replicas.stream().map(NodeConfig::generation).toList(),
                config.clusterSecret(),
                config.settings().syncBeforeAck(),
                config.settings().snapshotIntervalBytes(),
                logSizes,
                pauseToleranceNs);
    }

    public DataIdentity getDataIdentity() {
        return new DataIdentity(day, setName);
    }

    public int getOwnGeneration() {
        return generations.get(index);
    }

    /** A set that tolerates long pauses needs fewer heartbeats, which are most of an idle replica's CPU time. */
    public long getHeartbeatIntervalNs() {
        return Math.max(Timeouts.DEFAULTS.heartbeatIntervalNs(), pauseToleranceNs / HEARTBEATS_PER_TOLERATED_PAUSE);
    }

    /** Returns the username of replica {@code replicaIndex} on the links between replicas. */
    public String getUsername(int replicaIndex) {
        return setName + "/" + replicaIndex;
    }

    @Override
    public String toString() {
        return getUsername(index);
    }
}
