package com.wakefield.wex.gateway;

/** What a gateway knows of whether a partition is up. */
enum Reachability {
    /** The primary responds. */
    REACHED,

    /** No primary responds, and the other gateways are being asked. */
    UNKNOWN,

    /** Every gateway says that it reaches no primary. */
    DOWN,

    /**
     * A replica responds, and so does the primary of another partition, but some gateway does not. That gateway and the
     * other two replicas have failed, or are together on the other side of a cut.
     */
    PRESUMED_DOWN,

    /** Another gateway reaches the primary, or one that does not respond is likelier to reach it than this one. */
    CUT_OFF
}
