package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.auth.DescriptorBudget;

/**
 * The most that one publisher or relay accepts on its conflated feeds, binary and WebSocket together.
 *
 * @param maxInputBytes the memory of incomplete messages and queued requests
 * @param maxOutputBytes the output that sockets have not accepted
 */
public record FeedLimits(int maxConnections, int maxSubscriptions, long maxInputBytes, long maxOutputBytes) {
    /**
     * Fits a heap of 1 GiB. One account can have 32,000 connections and three million subscriptions. With a low limit
     * of open files there are fewer connections, so that an account reaches its quota before it has used up a port's
     * sockets.
     */
    public static final FeedLimits DEFAULTS = new FeedLimits(
            (int) Math.min(40_000, DescriptorBudget.PROCESS.getSocketLimit()), 3_750_000, 64 << 20, 256 << 20);

    /** For child relays and consoles, which have the cluster secret. */
    static final FeedLimits NONE = new FeedLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    /** A connection is closed when its unsent output passes this. Credit keeps a correct subscriber far below it. */
    public static final int MAX_PENDING_BYTES = 2 * CreditWindow.MAX_BYTES;

    public static final String ACCOUNT_CHANGED = "the account was disabled or its password was changed";

    /** A subscriber is disconnected after this long without any input from it. */
    public static final long IDLE_TIMEOUT_NS = SECONDS.toNanos(60);
}
