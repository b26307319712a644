package com.wakefield.wex.matching.sweep;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.Session;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.RecordPool;
import com.wakefield.wex.matching.prefetch.SweepPrefetcher;
import com.wakefield.wex.protocol.OrderFlags;

/**
 * Computes what an incoming order would do to the opposite side, without changing anything. The fields are the results
 * of the last {@link #simulateSweep}.
 */
public final class SweepPreview {
    /** The orders reached that a mass cancel covers. The pass ends once they exceed {@code maxCount}. */
    public int coveredCount;

    public long coveredQuantity;

    /** The other orders reached, including those that self-trade prevention would not trade with. */
    public int liveCount;

    /** Whether the order would reach more of those than {@code maxCount}. */
    public boolean exceedsMaxCount;

    public int filledQuantity;
    public long filledNotional;

    private final MarketState state;
    private final SweepPrefetcher prefetcher;
    private final SweepMeter meter;

    public SweepPreview(MarketState state, SweepPrefetcher prefetcher, SweepMeter meter) {
        this.state = state;
        this.prefetcher = prefetcher;
        this.meter = meter;
    }

    public void simulateSweep(Session session, int flags, int quantity, long oppositeSide, int limitKey, int maxCount) {
        coveredCount = 0;
        coveredQuantity = 0;
        liveCount = 0;
        exceedsMaxCount = false;
        filledQuantity = 0;
        filledNotional = 0;
        int selfTradeFlags = session.resolveSelfTradeFlags(flags);
        int handle = BookSide.getBestKey(oppositeSide) <= limitKey
                ? state.levels.getFirstOrder(oppositeSide)
                : RecordPool.NULL;
        while (handle != RecordPool.NULL) {
            prefetcher.prefetchOrders(oppositeSide, handle, coveredCount + liveCount, quantity - filledQuantity);
            long order = state.orders.getAddress(handle);
            handle = visitOrder(session, selfTradeFlags, quantity, maxCount, order)
                    ? state.levels.findNextOrder(oppositeSide, order, limitKey)
                    : RecordPool.NULL;
        }
        meter.recordPass(coveredCount + liveCount);
    }

    /** Returns whether the sweep continues after {@code order}. */
    private boolean visitOrder(Session session, int selfTradeFlags, int quantity, int maxCount, long order) {
        if (state.findCoveringMassCancel(order) != null) {
            coveredQuantity += Order.getOpenQuantity(order);
            return ++coveredCount <= maxCount;
        }
        if (liveCount == maxCount) {
            exceedsMaxCount = true;
            return false;
        }
        liveCount++;
        if (selfTradeFlags != OrderFlags.NONE && state.getMemberId(order) == session.memberId) {
            return (selfTradeFlags & OrderFlags.CANCEL_NEWEST) == 0;
        }
        int tradeQuantity = Math.min(quantity - filledQuantity, Order.getOpenQuantity(order));
        filledQuantity += tradeQuantity;
        filledNotional += (long) tradeQuantity * Order.getPrice(order);
        return filledQuantity < quantity;
    }
}
