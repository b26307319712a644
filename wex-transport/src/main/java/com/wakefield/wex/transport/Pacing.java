package com.wakefield.wex.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/** How long one write of a connection on a slow network delays its event loop's next round of writes. */
public enum Pacing {
    /** The connection is written without delay on any network. */
    NONE(0),

    /** A gateway has hundreds of these, so a higher cost would make its rounds long. */
    MEMBER_CONNECTION(20),

    /** Every gateway writes to every primary, so the packet rate of these links would grow with their product. */
    NODE_LINK(80);

    private final long writeCostNs;

    Pacing(long writeCostUs) {
        this.writeCostNs = MICROSECONDS.toNanos(writeCostUs);
    }

    long getWriteCostNs() {
        return writeCostNs;
    }
}
