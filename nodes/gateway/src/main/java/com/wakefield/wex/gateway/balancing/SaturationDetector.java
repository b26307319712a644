package com.wakefield.wex.gateway.balancing;

/**
 * Notices that a gateway's own event loop cannot keep up with its members. A partition's overload does not count,
 * because no other gateway would do better.
 */
final class SaturationDetector {
    /** The backlog of a pause is gone long before this many samples of 50 ms. */
    private static final int MAX_LEVEL = 8;

    private static final int MIN_REFUSED_PERCENT = 5;

    private long requestCount;
    private long refusalCount;
    private long creditCount;

    /** The samples with saturation less those without, from 0 to {@link #MAX_LEVEL}. */
    private int level;

    /** Members that have an {@code OrderCredit} drop their excess, so it causes no refusals here. */
    void addSample(LocalGateway gateway) {
        boolean isSaturated = gateway.getCreditCount() > creditCount
                || 100 * (gateway.getSocketRefusalCount() - refusalCount)
                        > MIN_REFUSED_PERCENT * (gateway.getRequestCount() - requestCount);
        level = Math.max(0, Math.min(MAX_LEVEL, level + (isSaturated ? 1 : -1)));
        requestCount = gateway.getRequestCount();
        refusalCount = gateway.getSocketRefusalCount();
        creditCount = gateway.getCreditCount();
    }

    /** Returns whether the gateway should take no sessions, and prepare to give some away. */
    boolean mayBeSaturated() {
        return level >= MAX_LEVEL / 2;
    }

    boolean isSaturated() {
        return level == MAX_LEVEL;
    }
}
