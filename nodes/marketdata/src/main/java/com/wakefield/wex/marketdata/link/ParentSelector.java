package com.wakefield.wex.marketdata.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.client.feed.FeedConnector;
import com.wakefield.wex.client.feed.MachineDelay;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.liveness.HealthMeter;
import org.jspecify.annotations.Nullable;

/**
 * Moves a working link from a parent on a slow machine to a faster one, and otherwise back to the planned parent, or
 * children would collect at those that started first. It compares the delays that the parents report, so a child that
 * is slow itself stays. See journal/feed-margin.md.
 */
final class ParentSelector {
    private static final long CHECK_INTERVAL_NS = SECONDS.toNanos(2);

    /** A move takes an image of every book, which delays the updates by tens of milliseconds. */
    private static final long MIN_MOVE_INTERVAL_NS = SECONDS.toNanos(10);

    private static final int PLANNED_INDEX = 0;

    private final EventLoop loop;
    private final FeedConnector connector;
    private int triedIndex = PLANNED_INDEX;
    private int fallbackCheckCount;

    /** The parent that the previous check tried for its lower delay. */
    private @Nullable Endpoint triedParent;

    private long nextMoveNs = Long.MIN_VALUE;

    ParentSelector(EventLoop loop, FeedConnector connector) {
        this.loop = loop;
        this.connector = connector;
    }

    void start() {
        loop.createTimer(this::checkParent).scheduleRepeating(CHECK_INTERVAL_NS);
    }

    private void checkParent() {
        if (triedParent != null && triedParent.equals(connector.findServer())) {
            nextMoveNs = loop.getNowNs() + MIN_MOVE_INTERVAL_NS;
        }
        triedParent = null;
        if (connector.usesFallbackServer()) {
            connector.tryServer(fallbackCheckCount++ % connector.getServers().size(), parent -> true);
            return;
        }
        fallbackCheckCount = 0;
        if (connector.isReady() && loop.getNowNs() >= nextMoveNs) {
            tryOtherParent(connector.getMachineDelay());
        }
    }

    private void tryOtherParent(MachineDelay present) {
        triedIndex = findNextIndex();
        if (triedIndex == PLANNED_INDEX) {
            connector.tryServer(
                    PLANNED_INDEX, planned -> !HealthMeter.isSlower(planned.upperBoundNs(), present.upperBoundNs()));
        } else {
            triedParent = connector.getServers().get(triedIndex);
            connector.tryServer(
                    triedIndex, other -> HealthMeter.isClearlySlower(present.typicalNs(), other.upperBoundNs()));
        }
    }

    /** Returns the index after the last tried one, without the present parent's unless that is the only one. */
    private int findNextIndex() {
        int parentCount = connector.getServers().size();
        int index = (triedIndex + 1) % parentCount;
        return connector.getServers().get(index).equals(connector.findServer()) ? (index + 1) % parentCount : index;
    }
}
