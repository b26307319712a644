package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Limits the rate at which one session's cancels for a partition may exceed its orders. Cancels are never refused, so a
 * flood would otherwise saturate the gateway or the primary, and keep a queue in front of other sessions' orders.
 */
final class CancelPacer {
    /** 500,000 a second, about half of what a gateway can forward and answer. */
    private static final long CANCEL_INTERVAL_NS = MICROSECONDS.toNanos(2);

    /** So many at once leave a queue of about 1 ms. */
    private static final int MAX_BURST_COUNT = 2_000;

    private long nextSendNs = Long.MIN_VALUE / 2;

    /** Returns whether the session may forward an input. Its orders wait too, since they keep their sequence. */
    boolean admitsInput(long nowNs) {
        return nowNs >= nextSendNs;
    }

    void onCancel(long nowNs) {
        nextSendNs = Math.max(nextSendNs, nowNs - MAX_BURST_COUNT * CANCEL_INTERVAL_NS) + CANCEL_INTERVAL_NS;
    }

    /** An order has been forwarded or refused. So a session that cancels what it enters is not limited at any rate. */
    void onOrder() {
        nextSendNs -= CANCEL_INTERVAL_NS;
    }
}
