package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.client.feed.FeedConnector;
import com.wakefield.wex.client.feed.MoveSchedule;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Finds out, while a relay lags, whether another of its tier is clearly fresher. It does that for WebSocket clients,
 * which have no library to compare relays.
 */
final class FresherSiblingMonitor {
    /** A status has the lag only as of its time, so each check makes a new connection. */
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final NodeConfig node;
    private final Conflator conflator;
    private ClusterConfig cluster;
    private @Nullable FeedConnector probe;
    private int siblingIndex;
    private boolean lagging;
    private boolean hasFresherSibling;

    FresherSiblingMonitor(EventLoop loop, ClusterConfig cluster, NodeConfig node, Conflator conflator) {
        this.loop = loop;
        this.cluster = cluster;
        this.node = node;
        this.conflator = conflator;
        loop.createTimer(this::checkSibling).scheduleRepeating(CHECK_INTERVAL_NS);
    }

    void setCluster(ClusterConfig cluster) {
        this.cluster = cluster;
    }

    boolean hasFresherSibling() {
        return hasFresherSibling;
    }

    private void checkSibling() {
        lagging = MoveSchedule.isLagging(MILLISECONDS.toNanos(conflator.getLagMs()), lagging);
        hasFresherSibling = lagging && probe != null && probe.hasFreshServer();
        CloseHelper.close(probe);
        probe = null;
        List<Endpoint> siblings = lagging ? new FeedTopology(cluster).getSiblings(node) : List.of();
        if (!siblings.isEmpty()) {
            siblingIndex = (siblingIndex + (hasFresherSibling ? 0 : 1)) % siblings.size();
            probe = ReadinessMonitor.createProbe(loop, cluster, node, List.of(siblings.get(siblingIndex)));
        }
    }
}
