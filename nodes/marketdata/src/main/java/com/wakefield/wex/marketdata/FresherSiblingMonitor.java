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
import java.util.function.DoubleConsumer;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Finds out, while a node delivers late, whether another of its tier is clearly fresher. Its clients can then move
 * without trying nodes that are late as well. See journal/feed-catch-up.md.
 */
final class FresherSiblingMonitor {
    /** A status has the lag only as of its time, so each check makes a new connection. */
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(250);

    /** A slow reader needs the rest of the catch-up limit to read its books. */
    private static final long MAX_DELIVERY_LAG_NS = MILLISECONDS.toNanos(400);

    /**
     * Below the catch-up limit, the clients are asked to move over this many checks. A node that is short of CPU time
     * then keeps those that it can serve, instead of overloading the next node with all.
     */
    private static final int MOVE_STEP_COUNT = 8;

    private final EventLoop loop;
    private final NodeConfig node;
    private final Conflator conflator;
    private final DoubleConsumer listener;
    private ClusterConfig cluster;
    private @Nullable FeedConnector probe;
    private int siblingIndex;
    private boolean hasWaited;
    private boolean lagging;
    private int moveStepIndex;

    /** {@code listener} gets the probability with which each remaining client should now be asked to move. */
    FresherSiblingMonitor(
            EventLoop loop, ClusterConfig cluster, NodeConfig node, Conflator conflator, DoubleConsumer listener) {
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

    boolean shouldMoveAllClients() {
        return moveStepIndex == MOVE_STEP_COUNT;
    }

    private void checkSibling() {
        // A distant sibling's status can take two checks.
        if (probe != null && probe.findServer() == null && !hasWaited) {
            hasWaited = true;
            return;
        }
        hasWaited = false;
        lagging = MoveSchedule.isLagging(MILLISECONDS.toNanos(conflator.getLagMs()), lagging);
        long lagNs = MILLISECONDS.toNanos(conflator.getDeliveryLagMs());
        boolean isLate = lagNs >= MAX_DELIVERY_LAG_NS;
        boolean isSiblingFresh = isLate && probe != null && probe.hasFreshServer(lagNs / 2);
        int nextStepIndex = lagging ? MOVE_STEP_COUNT : Math.min(MOVE_STEP_COUNT, moveStepIndex + 1);
        moveStepIndex = isSiblingFresh ? nextStepIndex : 0;
        listener.accept(isSiblingFresh ? 1.0 / (1 + MOVE_STEP_COUNT - moveStepIndex) : 0);
        CloseHelper.close(probe);
        probe = null;
        List<Endpoint> siblings = isLate ? new FeedTopology(cluster).getSiblings(node) : List.of();
        if (!siblings.isEmpty()) {
            siblingIndex = (siblingIndex + (isSiblingFresh ? 0 : 1)) % siblings.size();
            probe = ReadinessMonitor.createProbe(loop, cluster, node, List.of(siblings.get(siblingIndex)));
        }
    }
}
