package com.wakefield.wex.gateway;

import com.wakefield.wex.config.MemberRules;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import org.jspecify.annotations.Nullable;

/** The part of a member's rules that a gateway applies. All of the member's logins at the gateway share it. */
final class MemberPolicy {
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
    boolean admitOrder(long nowNs) {
        return orderBucket == null || orderBucket.tryTakeToken(nowNs);
    }

    int resolveGracePeriodMs(int requestedMs) {
        return requestedMs == CancelOnDisconnect.OFF ? defaultGracePeriodMs : requestedMs;
    }
}
