package com.wakefield.wex.config.cluster;

import java.util.List;

/** The kinds of node in a cluster. */
public enum NodeKind {
    REPLICA,
    GATEWAY,
    FIX_GATEWAY,
    PUBLISHER,
    RELAY;

    /** Returns the services for which a node of this kind needs a port. */
    public List<Service> getServices() {
        return switch (this) {
            case REPLICA -> List.of(Service.REPLICATION, Service.LINK, Service.HTTP, Service.ADMIN);
            case GATEWAY -> List.of(Service.ORDER, Service.HTTP, Service.ADMIN);
            case FIX_GATEWAY -> List.of(Service.FIX, Service.REPLICATION, Service.HTTP, Service.ADMIN);
            case PUBLISHER -> List.of(Service.FEED, Service.ITCH, Service.GLIMPSE, Service.HTTP, Service.ADMIN);
            case RELAY -> List.of(Service.FEED, Service.WEBSOCKET, Service.HTTP, Service.ADMIN);
        };
    }

    /** Returns whether nodes of this kind form replica sets, and so have journals and generations. */
    public boolean isReplicated() {
        return this == REPLICA || this == FIX_GATEWAY;
    }

    public boolean hasPartition() {
        return this == REPLICA || this == PUBLISHER;
    }

    /** Returns whether a native order's acknowledgement waits for nodes of this kind. */
    public boolean isOnOrderPath() {
        return this == REPLICA || this == GATEWAY;
    }
}
