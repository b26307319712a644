package com.wakefield.wex.config.cluster;

/** What a node listens for on one of its ports. */
public enum Service {
    /** On a replica or FIX gateway: the other two of its partition or shard, and followers. */
    REPLICATION,
    /** On a replica: gateways and publishers. */
    LINK,
    /** On a gateway: members and drop copies. */
    ORDER,
    /** On a FIX gateway: members and drop copies. */
    FIX,
    /** On a publisher or relay: child relays and subscribers. */
    FEED,
    /** On a publisher: readers of the order-by-order feed. */
    ITCH,
    /** On a publisher: readers of order-by-order snapshots. */
    GLIMPSE,
    /** On a relay: subscribers that use JSON. */
    WEBSOCKET,
    /** On every node: status. */
    HTTP,
    /** On every node: operators, and other nodes that read the configuration. */
    ADMIN
}
