package com.wakefield.wex.gateway.routing;

/** What a gateway knows of whether a partition is up. */
public enum Reachability {
    /** The primary responds. */
    REACHED,

    /** No primary responds, and the other gateways are being asked. */
    UNKNOWN,

    /** Every gateway says that it reaches no primary. */
    DOWN,

    /**
     * Some gateway is silent, also towards the other partitions' primaries. A replica of this partition responds, or
     * that gateway was silent before the outage.
     */
    PRESUMED_DOWN,

    /** Another gateway reaches the primary, or one that does not respond is likelier to reach it than this one. */
    CUT_OFF;

    public boolean mayBeCutOff() {
        return this == UNKNOWN || this == CUT_OFF;
    }
}
