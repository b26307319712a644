package com.wakefield.wex.transport.timing;

import static java.util.concurrent.TimeUnit.SECONDS;

/** A token bucket, stored as the time at which it is full again. */
public final class TokenBucket {
    private final long refillIntervalNs;
    private final long capacityNs;
    private long fullNs = Long.MIN_VALUE;

    public TokenBucket(int tokensPerSecond, int capacity) {
        refillIntervalNs = SECONDS.toNanos(1) / tokensPerSecond;
        capacityNs = capacity * refillIntervalNs;
    }

    public boolean tryTakeToken(long nowNs) {
        return tryTakeTokens(1, nowNs);
    }

    public boolean tryTakeTokens(int tokenCount, long nowNs) {
        long newFullNs = Math.max(nowNs, fullNs) + tokenCount * refillIntervalNs;
        if (newFullNs - nowNs > capacityNs) {
            return false;
        }
        fullNs = newFullNs;
        return true;
    }
}
