package com.wakefield.wex.gateway;

/**
 * Lets a quarter of a gateway's partitions hedge at a time. If the gateway's own network is the bottleneck, all of its
 * report sources seem slow, and a second source for each would double the traffic.
 */
final class HedgeLimiter {
    private final int maxHedgeCount;
    private int hedgeCount;

    HedgeLimiter(int partitionCount) {
        this.maxHedgeCount = Math.max(2, partitionCount / 4);
    }

    boolean hasCapacity() {
        return hedgeCount < maxHedgeCount;
    }

    void onHedgeStart() {
        hedgeCount++;
    }

    void onHedgeEnd() {
        hedgeCount--;
    }
}
