package com.wakefield.wex.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Applies a gateway's {@code OrderCredit}: a token bucket, stored as the time at which it is full again. */
final class OrderThrottle {
    private static final long CREDIT_LIFETIME_NS = MILLISECONDS.toNanos(100);
    private static final long BURST_NS = MILLISECONDS.toNanos(1);

    private long expiryNs = Long.MIN_VALUE;
    private long requestCostNs;
    private long fullNs = Long.MIN_VALUE;

    /** A {@code requestsPerSecond} of 0 or less ends the limit. */
    void setCredit(int requestsPerSecond, long nowNs) {
        expiryNs = requestsPerSecond > 0 ? nowNs + CREDIT_LIFETIME_NS : Long.MIN_VALUE;
        requestCostNs = SECONDS.toNanos(1) / Math.max(1, requestsPerSecond);
    }

    /** Returns whether a request may be sent, and counts it if so. A cancel always may. */
    boolean tryAcquire(boolean isCancel, long nowNs) {
        if (nowNs >= expiryNs) {
            return true;
        }
        if (!isCancel && fullNs > nowNs + BURST_NS) {
            return false;
        }
        fullNs = Math.min(Math.max(fullNs, nowNs) + requestCostNs, nowNs + 2 * BURST_NS);
        return true;
    }
}
