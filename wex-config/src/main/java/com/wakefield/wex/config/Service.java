package com.wakefield.wex.config;

/** What a node listens for on one of its ports. */
public enum Service {
    /** On a replica: the other replicas of its partition. */
    REPLICATION,
    /** On a replica: gateways and publishers. */
    LINK,
    /** On a gateway: members and drop copies. */
    ORDER,
    /** On a publisher or relay: child relays and subscribers. */
    FEED,
    /** On every node: status. */
    HTTP
}
