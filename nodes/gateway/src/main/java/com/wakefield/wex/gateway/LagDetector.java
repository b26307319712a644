package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides whether one replica lags: whether it has failed to reach in time a journal position that another had applied.
 * This needs no input of the gateway's own, so it also protects members that only wait for fills.
 */
final class LagDetector {
    private static final long MAX_LAG_NS = MILLISECONDS.toNanos(200);

    private long appliedPosition;
    private long targetPosition;
    private long deadlineNs = Long.MAX_VALUE;
    private boolean lagging;

    long getAppliedPosition() {
        return appliedPosition;
    }

    void setAppliedPosition(long appliedPosition) {
        this.appliedPosition = appliedPosition;
    }

    boolean isLagging() {
        return lagging;
    }

    /**
     * Compares with {@code newestPosition}, the highest of all replicas, and returns whether {@link #isLagging} has
     * changed.
     */
    boolean checkLag(long newestPosition, long nowNs) {
        boolean wasLagging = lagging;
        boolean isOverdue = nowNs > deadlineNs;
        if (appliedPosition >= Math.min(targetPosition, newestPosition)) {
            lagging &= isOverdue;
            targetPosition = newestPosition;
            deadlineNs = nowNs + MAX_LAG_NS;
        } else {
            lagging |= isOverdue;
        }
        return lagging != wasLagging;
    }
}
