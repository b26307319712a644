package com.wakefield.wex.gateway.balancing;

/** The work of a gateway, or the part of it that is to move. */
record GatewayLoad(long requestsPerSecond, int loginCount) {
    /** A gateway on a small machine carries this much of the surge with room for its pauses. */
    private static final long MAX_COMBINED_REQUESTS_PER_SECOND = 150_000;

    /** Sessions that hardly trade gain nothing from sharing a gateway, and the next surge would pay for it. */
    private static final long MIN_ADDED_REQUESTS_PER_SECOND = 100;

    /** Twice what a cluster's plan gives one gateway. */
    private static final int MAX_COMBINED_LOGIN_COUNT = 5_000;

    boolean isIdle() {
        return loginCount == 0;
    }

    boolean isExcessive() {
        return requestsPerSecond > MAX_COMBINED_REQUESTS_PER_SECOND;
    }

    /** Returns the share of these requests that would make {@code other} equal, or 0 if the difference is small. */
    double computeExcessShare(GatewayLoad other) {
        return 3 * other.requestsPerSecond < 2 * requestsPerSecond
                ? (requestsPerSecond - other.requestsPerSecond) / (2.0 * requestsPerSecond)
                : 0;
    }

    /** An idle gateway takes any load, since another has carried it alone. */
    boolean hasRoomFor(GatewayLoad added) {
        return isIdle()
                || (added.requestsPerSecond >= MIN_ADDED_REQUESTS_PER_SECOND
                        && requestsPerSecond + added.requestsPerSecond <= MAX_COMBINED_REQUESTS_PER_SECOND
                        && loginCount + added.loginCount <= MAX_COMBINED_LOGIN_COUNT);
    }
}
