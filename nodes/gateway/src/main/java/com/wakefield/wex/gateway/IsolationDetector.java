package com.wakefield.wex.gateway;

import com.wakefield.wex.gateway.forwarding.PartitionClient;
import com.wakefield.wex.gateway.routing.Reachability;
import com.wakefield.wex.gateway.session.SessionRedirector;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.List;

/**
 * Tells a partition that is down from one that this gateway is cut off from, by which replicas and gateways respond. A
 * dead process and a firewall both refuse connections, so a refusal counts only if no primary hears from that gateway.
 */
final class IsolationDetector {

    /** For connecting to a peer and its first reply. */
    private static final long REPLY_TIMEOUT_NS =
            Timeouts.DEFAULTS.maxRetryDelayNs() + Timeouts.DEFAULTS.checkIntervalNs();

    /** The gateways notice a partition's failure, and its return, at different times. */
    private static final long MIN_STABLE_DURATION_NS =
            Timeouts.DEFAULTS.settlingTimeNs() + Timeouts.DEFAULTS.idleProbeIntervalNs();

    private static final int CHECKS_PER_MEMBER_QUERY = 2;

    private final EventLoop loop;
    private final List<PartitionClient> partitions;
    private final GatewayPeers peers;
    private final SessionRedirector redirector;

    /** By partition, when its reachability last changed. */
    private final long[] changeTimesNs;

    private long queryEndNs = Long.MIN_VALUE;
    private long checkCount;

    IsolationDetector(
            EventLoop loop, List<PartitionClient> partitions, GatewayPeers peers, SessionRedirector redirector) {
        this.loop = loop;
        this.partitions = partitions;
        this.peers = peers;
        this.redirector = redirector;
        this.changeTimesNs = new long[partitions.size()];
    }

    void start() {
        loop.createTimer(this::checkPartitions).scheduleRepeating(Timeouts.DEFAULTS.checkIntervalNs());
    }

    /** Returns whether the rest of the cluster may have changed its day or its accounts without this gateway. */
    static boolean isIsolated(List<PartitionClient> partitions) {
        return partitions.stream()
                .map(partition -> partition.getLocator().getReachability())
                .allMatch(Reachability::mayBeCutOff);
    }

    private void checkPartitions() {
        long nowNs = loop.getNowNs();
        checkCount++;
        for (PartitionClient partition : partitions) {
            if (!partition.hasResponsivePrimary()) {
                queryEndNs = nowNs + Timeouts.DEFAULTS.lingerNs();
                checkPartition(partition, nowNs);
            }
        }
        if (nowNs < queryEndNs) {
            peers.sendQueries();
        } else {
            peers.stopQueries();
        }
    }

    private void checkPartition(PartitionClient partition, long nowNs) {
        int index = partition.getIndex();
        Reachability reachability = decideReachability(partition);
        if (reachability != partition.getLocator().getReachability()) {
            partition.getLocator().setReachability(reachability);
            changeTimesNs[index] = nowNs;
        }
        // Only a member can find out whether a gateway that does not answer this one is better.
        if (reachability != Reachability.DOWN
                && partition.getLocator().getOutageDurationNs() >= REPLY_TIMEOUT_NS
                && checkCount % CHECKS_PER_MEMBER_QUERY == 0) {
            redirector.sendGatewayQueries(index);
        }
        if (nowNs - changeTimesNs[index] >= MIN_STABLE_DURATION_NS) {
            moveMembers(partition);
        }
    }

    private void moveMembers(PartitionClient partition) {
        int index = partition.getIndex();
        if (peers.isReachedByPeer(index)) {
            redirector.moveSessions(index, false, login -> true);
        } else if (partition.getLocator().getReachability() == Reachability.CUT_OFF) {
            redirector.moveSessions(index, hasAnyPrimary(), login -> !login.forwardsQueries());
        } else if (partition.getLocator().getReachability() == Reachability.PRESUMED_DOWN
                && mayHaveSilentGateway(partition)) {
            redirector.moveSessions(index, true, login -> !login.forwardsQueries() && login.hasWaitingInput(index));
        }
    }

    private Reachability decideReachability(PartitionClient partition) {
        if (peers.isReachedByPeer(partition.getIndex())) {
            return Reachability.CUT_OFF;
        }
        if (peers.haveAllReplied()) {
            return Reachability.DOWN;
        }
        if (partition.getLocator().getOutageDurationNs() < REPLY_TIMEOUT_NS) {
            return Reachability.UNKNOWN;
        }
        long knownGatewayCount = 1 + peers.countReplies();
        if (!hasAnyPrimary()
                || partitions.stream()
                        .anyMatch(other -> other.hasResponsivePrimary()
                                && other.getLocator().getGatewayCount() > knownGatewayCount)) {
            return Reachability.CUT_OFF;
        }
        return partition.getLocator().hasResponsiveReplica() || !mayHaveSilentGateway(partition)
                ? Reachability.PRESUMED_DOWN
                : Reachability.CUT_OFF;
    }

    /**
     * Returns whether a gateway that neither replies nor refuses may have served {@code partition} until its outage.
     */
    private boolean mayHaveSilentGateway(PartitionClient partition) {
        return !peers.haveAllRepliedOrRefused()
                && (partition.getLocator().getGatewayCount() == 0
                        || partition.getLocator().getGatewayCount() > 1 + peers.countReplies());
    }

    private boolean hasAnyPrimary() {
        return partitions.stream().anyMatch(PartitionClient::hasResponsivePrimary);
    }
}
