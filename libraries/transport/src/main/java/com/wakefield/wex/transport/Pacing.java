package com.wakefield.wex.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/** What the event loop charges for one write to a connection on a slow network. */
public enum Pacing {
    /** The connection is not measured, paced or compressed. */
    NONE(0),
    /** A gateway has hundreds of these, so a higher cost would make its rounds long. */
    SESSION(40),
    /** Each of these leads to a different machine, so the network cannot process their packets in batches. */
    NODE_LINK(110);

    private final long writeCostNs;

    Pacing(int writeCostUs) {
        this.writeCostNs = MICROSECONDS.toNanos(writeCostUs);
    }

    long getWriteCostNs() {
        return writeCostNs;
    }
}
