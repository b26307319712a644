package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.SECONDS;

/** The most that one publisher or relay accepts on its conflated feeds, binary and WebSocket together. */
public record FeedLimits(int maxConnections, int maxSubscriptions) {
    /** Fits a limit of 20,000 open files, and about 100 MB of heap for subscriptions. */
    public static final FeedLimits DEFAULTS = new FeedLimits(16_000, 1_000_000);

    /** A connection is closed when its unsent output passes this. Credit keeps a correct subscriber far below it. */
    public static final int MAX_PENDING_BYTES = 2 * CreditWindow.MAX_BYTES;

    public static final String ACCOUNT_CHANGED = "the account was disabled or its password was changed";

    /** A subscriber is disconnected after this long without any input from it. */
    public static final long IDLE_TIMEOUT_NS = SECONDS.toNanos(60);
}
