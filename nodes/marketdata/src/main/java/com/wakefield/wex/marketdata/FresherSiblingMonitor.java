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
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Finds out, while a relay lags, whether another of its tier is clearly fresher. Its clients can then move at once,
 * without trying relays that lag as well.
 */
final class FresherSiblingMonitor {
    /** A status has the lag only as of its time, so each check makes a new connection. */
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(250);

    private final EventLoop loop;
    private final NodeConfig node;
    private final Conflator conflator;
    private final Consumer<Boolean> listener;
    private ClusterConfig cluster;
    private @Nullable FeedConnector probe;
    private int siblingIndex;
    private boolean hasWaited;
    private boolean lagging;
    private boolean hasFresherSibling;

    FresherSiblingMonitor(
            EventLoop loop, ClusterConfig cluster, NodeConfig node, Conflator conflator, Consumer<Boolean> listener) {
        this.loop = loop;
        this.cluster = cluster;
        this.node = node;
        this.conflator = conflator;
        this.listener = listener;
        loop.createTimer(this::checkSibling).scheduleRepeating(CHECK_INTERVAL_NS);
    }

    void setCluster(ClusterConfig cluster) {
        this.cluster = cluster;
    }

    boolean hasFresherSibling() {
        return hasFresherSibling;
    }

    private void checkSibling() {
        // A distant sibling's status can take two checks.
        if (probe != null && probe.findServer() == null && !hasWaited) {
            hasWaited = true;
            return;
        }
        hasWaited = false;
        long lagNs = MILLISECONDS.toNanos(conflator.getLagMs());
        lagging = MoveSchedule.isLagging(lagNs, lagging);
        boolean isSiblingFresh = probe != null && probe.hasFreshServer();
        hasFresherSibling = lagging && isSiblingFresh;
        listener.accept(hasFresherSibling);
        CloseHelper.close(probe);
        probe = null;
        // The search starts early, so that a rising lag has its result at the limit.
        List<Endpoint> siblings =
                lagNs >= MoveSchedule.RECOVERY_LAG_NS ? new FeedTopology(cluster).getSiblings(node) : List.of();
        if (!siblings.isEmpty()) {
            siblingIndex = (siblingIndex + (isSiblingFresh ? 0 : 1)) % siblings.size();
            probe = ReadinessMonitor.createProbe(loop, cluster, node, List.of(siblings.get(siblingIndex)));
        }
    }
}
