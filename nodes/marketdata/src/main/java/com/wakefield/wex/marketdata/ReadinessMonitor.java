package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.feed.FeedConnector;
import com.wakefield.wex.client.feed.PartitionSet;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.marketdata.conflation.Readiness;
import com.wakefield.wex.marketdata.link.ParentLink;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Finds out, while a node lacks its upstream, whether the other nodes of its tier lack it too. If each subscriber
 * probed them instead, the loss of a partition would cause a connection storm.
 */
final class ReadinessMonitor {
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(50);

    /** Longer than a node's own failover, so that clients do not move because a sibling's was a little faster. */
    private static final int CONFIRMATION_CHECK_COUNT = 4;

    private final EventLoop loop;
    private final NodeConfig node;
    private final Consumer<Readiness> listener;
    private final Timer checkTimer;
    private ClusterConfig cluster;
    private @Nullable FeedConnector probe;
    private PartitionSet missingPartitions = PartitionSet.ALL;
    private int localOutageCheckCount;

    /** Starts as not ready. {@code listener} may get the same value repeatedly. */
    ReadinessMonitor(EventLoop loop, ClusterConfig cluster, NodeConfig node, Consumer<Readiness> listener) {
        this.loop = loop;
        this.cluster = cluster;
        this.node = node;
        this.listener = listener;
        this.checkTimer = loop.createTimer(this::checkSiblings);
        checkTimer.scheduleRepeating(CHECK_INTERVAL_NS);
    }

    /** Returns a connector of {@code node} that only reads the status of one of {@code siblings}. */
    static FeedConnector createProbe(EventLoop loop, ClusterConfig cluster, NodeConfig node, List<Endpoint> siblings) {
        return new FeedConnector(
                loop,
                siblings,
                cluster.getNodeCredentials(node),
                cluster.tradingDay(),
                ParentLink.FAILOVER,
                (connection, frame) -> {
                    throw frame.createUnexpectedTypeException();
                });
    }

    void setCluster(ClusterConfig cluster) {
        this.cluster = cluster;
    }

    void setMissingPartitions(PartitionSet partitions) {
        if (partitions.equals(missingPartitions)) {
            return;
        }
        missingPartitions = partitions;
        localOutageCheckCount = 0;
        if (partitions.isEmpty()) {
            CloseHelper.close(probe);
            probe = null;
            checkTimer.cancel();
        } else if (!checkTimer.isScheduled()) {
            checkTimer.scheduleRepeating(CHECK_INTERVAL_NS);
        }
        listener.accept(new Readiness(partitions, partitions));
    }

    /** Returns the node whose missing partitions the listener was last given as the sibling's. */
    @Nullable
    Endpoint findSibling() {
        return probe == null ? null : probe.findServer();
    }

    private void checkSiblings() {
        if (probe == null) {
            List<Endpoint> siblings = new FeedTopology(cluster).getSiblings(node);
            if (siblings.isEmpty()) {
                return;
            }
            probe = createProbe(loop, cluster, node, siblings);
        }
        probe.setUsedPartitions(missingPartitions);
        PartitionSet siblingMissingPartitions = probe.isResponsive() ? probe.getMissingPartitions() : PartitionSet.NONE;
        boolean isOutageShared = !siblingMissingPartitions.isSmallerOutageThan(missingPartitions, missingPartitions);
        localOutageCheckCount = isOutageShared ? 0 : localOutageCheckCount + 1;
        listener.accept(new Readiness(
                missingPartitions,
                localOutageCheckCount < CONFIRMATION_CHECK_COUNT ? missingPartitions : siblingMissingPartitions));
    }
}
