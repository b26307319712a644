package com.wakefield.wex.marketdata;

/** Whether a publisher or relay has all of its upstream, as it tells its clients. */
enum Readiness {
    READY,

    /** The outage is brief so far, or the other nodes of the tier have it too, so clients gain nothing by moving. */
    NOT_READY,

    /** Another node of the tier is ready, or none can be reached, so clients should move now. */
    LOCAL_OUTAGE
}
