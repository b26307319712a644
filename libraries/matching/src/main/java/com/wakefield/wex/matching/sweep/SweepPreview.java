package com.wakefield.wex.matching.sweep;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.Request;
import com.wakefield.wex.matching.Session;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.matching.book.OrderList;
import com.wakefield.wex.matching.book.RecordPool;
import com.wakefield.wex.matching.prefetch.SweepPrefetcher;
import com.wakefield.wex.protocol.OrderFlags;
import org.agrona.collections.IntArrayList;

/**
 * Computes what an incoming order would do to the opposite side, without changing anything. The fields are the results
 * of the last {@link #simulateSweep}.
 */
public final class SweepPreview {
    /** The orders reached that a mass cancel covers. The pass ends once they exceed {@code maxCount}. */
    public final IntArrayList coveredHandles = new IntArrayList();

    /** Their displayed shares. */
    public long coveredQuantity;

    /** The other orders and slices reached, including those that self-trade prevention would not trade with. */
    public int liveCount;

    /** Whether the order would reach more of those than {@code maxCount}. */
    public boolean exceedsMaxCount;

    public boolean hasMetOwnOrder;
    public int filledQuantity;
    public long filledNotional;

    private final MarketState state;
    private final SweepPrefetcher prefetcher;
    private final SweepMeter meter;

    /** For each further slice of the current level, in their order: the remaining reserve and the display quantity. */
    private final IntArrayList renewals = new IntArrayList();

    // The arguments of the current simulation.
    private long memberId;
    private int selfTradeFlags;
    private int totalQuantity;
    private int maxOrderCount;

    public SweepPreview(MarketState state, SweepPrefetcher prefetcher, SweepMeter meter) {
        this.state = state;
        this.prefetcher = prefetcher;
        this.meter = meter;
    }

    public void simulateSweep(
            Session session, Request request, int flags, int quantity, long oppositeSide, int limitKey, int maxCount) {
        coveredHandles.clear();
        coveredQuantity = 0;
        liveCount = 0;
        exceedsMaxCount = false;
        hasMetOwnOrder = false;
        filledQuantity = 0;
        filledNotional = 0;
        memberId = session.memberId;
        selfTradeFlags = session.resolveSelfTradeFlags(flags);
        totalQuantity = quantity;
        maxOrderCount = maxCount;
        int displayedKey = BookSide.getBestKey(oppositeSide);
        int hiddenKey = request.hiddenSide == oppositeSide ? BookSide.NO_KEY : BookSide.getBestKey(request.hiddenSide);
        while (Math.min(displayedKey, hiddenKey) <= limitKey) {
            boolean isHidden = hiddenKey < displayedKey;
            if (!visitLevel(isHidden ? request.hiddenSide : oppositeSide, Math.min(displayedKey, hiddenKey))) {
                break;
            }
            if (isHidden) {
                hiddenKey = state.levels.findNextKey(request.hiddenSide, hiddenKey);
            } else {
                displayedKey = state.levels.findNextKey(oppositeSide, displayedKey);
            }
        }
        meter.recordPass(coveredHandles.size() + liveCount);
    }

    /** Like the other visits, this returns whether the sweep continues. */
    private boolean visitLevel(long side, int key) {
        renewals.clear();
        int handle = OrderList.getFirst(state.levels.getLevel(side, key));
        while (handle != RecordPool.NULL) {
            prefetcher.prefetchOrders(side, handle, coveredHandles.size() + liveCount, totalQuantity - filledQuantity);
            long record = state.orders.getAddress(handle);
            if (!visitRecord(record, Order.getOrderHandle(record, handle))) {
                return false;
            }
            handle = OrderList.getNext(record, Order.LEVEL_LINKS_OFFSET);
        }
        for (int index = 0; index < renewals.size(); index += 2) {
            int displayQuantity = renewals.getInt(index + 1);
            int sliceQuantity = Math.min(renewals.getInt(index), displayQuantity);
            addRenewal(renewals.getInt(index) - sliceQuantity, displayQuantity);
            if (!tryCountLiveOrder() || !addTrade(sliceQuantity, BookSide.toPrice(side, key))) {
                return false;
            }
        }
        return true;
    }

    private boolean visitRecord(long record, int orderHandle) {
        int quantity = Order.getOpenQuantity(record);
        if (state.findCoveringMassCancel(state.orders.getAddress(orderHandle)) != null) {
            coveredQuantity += Order.isDisplayed(record) ? quantity : 0;
            coveredHandles.addInt(orderHandle);
            return coveredHandles.size() <= maxOrderCount;
        }
        if (!tryCountLiveOrder()) {
            return false;
        }
        if (selfTradeFlags != OrderFlags.NONE && state.getMemberId(record) == memberId) {
            hasMetOwnOrder = true;
            return (selfTradeFlags & OrderFlags.CANCEL_NEWEST) == 0;
        }
        if (Order.isSlice(record)) {
            long order = state.orders.getAddress(orderHandle);
            addRenewal(Order.getOpenQuantity(order) - quantity, OrderExtensions.getDisplayQuantity(order));
        }
        return addTrade(quantity, Order.getPrice(record));
    }

    private boolean tryCountLiveOrder() {
        exceedsMaxCount = liveCount == maxOrderCount;
        liveCount += exceedsMaxCount ? 0 : 1;
        return !exceedsMaxCount;
    }

    private void addRenewal(int reserveQuantity, int displayQuantity) {
        if (reserveQuantity > 0) {
            renewals.addInt(reserveQuantity);
            renewals.addInt(displayQuantity);
        }
    }

    private boolean addTrade(int restingQuantity, int price) {
        int tradeQuantity = Math.min(totalQuantity - filledQuantity, restingQuantity);
        filledQuantity += tradeQuantity;
        filledNotional += (long) tradeQuantity * price;
        return filledQuantity < totalQuantity;
    }
}
