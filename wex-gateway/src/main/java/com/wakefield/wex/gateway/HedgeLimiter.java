package com.wakefield.wex.gateway;

/**
 * Lets one partition of a gateway hedge at a time. If the gateway's own network is the bottleneck, all of its report
 * sources seem slow, and a second source for each would double the traffic.
 */
final class HedgeLimiter {
    private long nextHedgeNs = Long.MIN_VALUE;

    boolean tryStartHedge(long nowNs, long durationNs) {
        boolean allowed = nowNs >= nextHedgeNs;
        if (allowed) {
            nextHedgeNs = nowNs + durationNs;
        }
        return allowed;
    }
}
