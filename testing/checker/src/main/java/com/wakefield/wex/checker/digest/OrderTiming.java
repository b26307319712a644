package com.wakefield.wex.checker.digest;

/**
 * {@code untimedCount} orders took effect that stated no deadline, and may have reached the exchange at any later time.
 */
public record OrderTiming(long untimedCount) {
    public static final OrderTiming NONE = new OrderTiming(0);
}
