package com.wakefield.wex.checker.digest;

/**
 * How far the send times of accepted enters and replaces could be judged.
 *
 * @param timedCount the orders whose delay is known
 * @param undecidedCount those of them that were late by less than the generator's lag or a retransmission
 * @param maxUndecidedDelayNs the longest delay of those
 * @param untimedCount the orders that may have left the client's host at any later time
 */
public record OrderTiming(long timedCount, long undecidedCount, long maxUndecidedDelayNs, long untimedCount) {
    public static final OrderTiming NONE = new OrderTiming(0, 0, 0, 0);

    /** One pause or one lost packet delays a few orders, whereas a queue in the exchange delays a share of all. */
    private static final int MAX_TOLERATED_COUNT = 100;

    private static final int MAX_TOLERATED_PERCENT = 1;

    public OrderTiming merge(OrderTiming other) {
        return new OrderTiming(
                timedCount + other.timedCount,
                undecidedCount + other.undecidedCount,
                Math.max(maxUndecidedDelayNs, other.maxUndecidedDelayNs),
                untimedCount + other.untimedCount);
    }

    /** Returns whether too many orders are undecided for a verdict on the others to stand for the run. */
    public boolean preventsVerdict() {
        return undecidedCount > Math.max(MAX_TOLERATED_COUNT, timedCount * MAX_TOLERATED_PERCENT / 100);
    }
}
