package com.wakefield.wex.marketdata.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.transport.Agent;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Passes a node's changed books to its child relays as soon as it has them, so that each tier adds little delay. */
public final class ChildLinks implements Agent {
    /**
     * Bounds the packet rate of a relay that gets books from many partitions. The flush policy delays nothing at these
     * write rates; see journal/flush-policy.md.
     */
    private static final long MIN_SEND_INTERVAL_NS = MILLISECONDS.toNanos(1);

    private final EventLoop loop;
    private final Conflator conflator;
    private final DifferenceBatch batch;
    private final Timer pacingTimer;
    private final List<ChildLink> links = new ArrayList<>();
    private long sentChangeCount;

    public ChildLinks(EventLoop loop, Conflator conflator) {
        this.loop = loop;
        this.conflator = conflator;
        this.batch = new DifferenceBatch(conflator);
        this.pacingTimer = loop.createRateLimitTimer();
    }

    /** Returns the handler of a connection that has sent {@code OpenRelayLink}. */
    public ChildLink openLink(Connection connection, BooleanSupplier isSibling) {
        ChildLink link = new ChildLink(loop, connection, conflator, batch, isSibling);
        links.add(link);
        return link;
    }

    @Override
    public int doWork(long nowNs) {
        boolean hasChanges = sentChangeCount != conflator.getChangeCount() && !pacingTimer.isScheduled();
        for (int index = links.size() - 1; index >= 0; index--) {
            ChildLink link = links.get(index);
            if (link.isClosed()) {
                links.remove(index);
            } else if (hasChanges || link.isSendDue()) {
                link.sendUpdates();
            }
        }
        if (hasChanges && !links.isEmpty()) {
            sentChangeCount = conflator.getChangeCount();
            pacingTimer.schedule(MIN_SEND_INTERVAL_NS);
        }
        return 0;
    }
}
