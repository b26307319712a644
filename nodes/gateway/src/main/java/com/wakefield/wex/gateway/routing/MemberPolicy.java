package com.wakefield.wex.gateway.routing;

import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.transport.timing.TokenBucket;
import org.jspecify.annotations.Nullable;

/** The part of a member's rules that a gateway applies. All of the member's logins at the gateway share it. */
public final class MemberPolicy {
    /** A page takes a partition up to 0.1 ms. */
    private static final int MAX_QUERIES_PER_SECOND = 200;

    private final TokenBucket queryBucket = new TokenBucket(MAX_QUERIES_PER_SECOND, MAX_QUERIES_PER_SECOND / 10);
    private int maxOrdersPerSecond;
    private int defaultGracePeriodMs;
    private @Nullable TokenBucket orderBucket;

    void setRules(MemberRules rules) {
        defaultGracePeriodMs = rules.cancelOnDisconnectMs();
        if (rules.maxOrdersPerSecond() != maxOrdersPerSecond) {
            maxOrdersPerSecond = rules.maxOrdersPerSecond();
            orderBucket = maxOrdersPerSecond == 0 ? null : new TokenBucket(maxOrdersPerSecond, maxOrdersPerSecond);
        }
    }

    /** Returns whether one more enter or replace is within the rate limit, and counts it if so. */
    public boolean admitOrder(long nowNs) {
        return orderBucket == null || orderBucket.tryTakeToken(nowNs);
    }

    /** Like {@link #admitOrder}, for a page of open orders. */
    public boolean admitQuery(long nowNs) {
        return queryBucket.tryTakeToken(nowNs);
    }

    public int resolveGracePeriodMs(int requestedMs) {
        return requestedMs == CancelOnDisconnect.OFF ? defaultGracePeriodMs : requestedMs;
    }
}
