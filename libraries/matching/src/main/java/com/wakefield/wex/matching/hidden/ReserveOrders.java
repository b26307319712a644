package com.wakefield.wex.matching.hidden;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.Order;
import com.wakefield.wex.matching.book.OrderExtensions;
import com.wakefield.wex.matching.book.OrderQueue;
import com.wakefield.wex.matching.book.RecordPool;

/**
 * Keeps each reserve order consistent with its slice. The order rests in {@link OrderQueue#RESERVE} with all its open
 * shares. The slice is an ordinary displayed order to everything that reads a book.
 */
public final class ReserveOrders {
    private final MarketState state;
    private int sliceCount;

    public ReserveOrders(MarketState state) {
        this.state = state;
    }

    public int getSliceCount() {
        return sliceCount;
    }

    /** Returns the address of the slice of {@code order}. */
    public long getSlice(long order) {
        return state.orders.getAddress(OrderExtensions.getSliceHandle(order));
    }

    /** Queues the first slice of an order that has just been queued, under the order's ID. */
    public void addFirstSlice(int handle, long order) {
        addSlice(handle, order, Order.getPrice(order), Order.getExchangeOrderId(order), getFullSliceQuantity(order));
        excludeSlice(order);
    }

    /** Queues a slice, without changing the level of {@code order}. */
    public void addSlice(int handle, long order, int price, long exchangeOrderId, int quantity) {
        OrderExtensions.setSliceHandle(order, state.orders.allocate());
        sliceCount++;
        Order.initializeSlice(getSlice(order), order, handle);
        queueSlice(order, price, exchangeOrderId, quantity);
    }

    /** Takes the slice out of the total of the level of {@code order}. */
    public void excludeSlice(long order) {
        state.levels.addLevelQuantity(state.getBookSide(order), order, -Order.getOpenQuantity(getSlice(order)));
    }

    /** Returns how many shares the slice loses if {@code order} loses {@code quantity}, from its reserve first. */
    public int computeSliceReduction(long order, int quantity) {
        return Math.max(0, Order.getOpenQuantity(getSlice(order)) - (Order.getOpenQuantity(order) - quantity));
    }

    /** Takes {@code quantity} shares, of which {@code sliceQuantity} are displayed. Call {@link #renewSlice} next. */
    public void reduceOrder(long order, int quantity, int sliceQuantity) {
        long side = state.getBookSide(order);
        state.levels.reduceOrder(getDisplayedSide(order), getSlice(order), sliceQuantity);
        state.levels.addLevelQuantity(side, order, sliceQuantity);
        state.levels.reduceOrder(side, order, quantity);
    }

    /** Replaces a slice that has no shares left, or frees it with the last of the order. Returns true for a new one. */
    public boolean renewSlice(long order) {
        if (Order.getOpenQuantity(getSlice(order)) > 0) {
            return false;
        }
        if (Order.getOpenQuantity(order) == 0) {
            state.orders.free(OrderExtensions.getSliceHandle(order));
            OrderExtensions.setSliceHandle(order, RecordPool.NULL);
            sliceCount--;
            return false;
        }
        queueSlice(order, Order.getPrice(order), state.assignExchangeOrderId(), getFullSliceQuantity(order));
        excludeSlice(order);
        return true;
    }

    private void queueSlice(long order, int price, long exchangeOrderId, int quantity) {
        long slice = getSlice(order);
        Order.setExchangeOrderId(slice, exchangeOrderId);
        Order.setOpenQuantity(slice, quantity);
        state.levels.addOrder(getDisplayedSide(order), OrderExtensions.getSliceHandle(order), slice, price);
    }

    private long getDisplayedSide(long order) {
        return Book.getSide(state.bookTable.getAddress(Order.getListingIndex(order)), Order.getSide(order));
    }

    private static int getFullSliceQuantity(long order) {
        return Math.min(OrderExtensions.getDisplayQuantity(order), Order.getOpenQuantity(order));
    }
}
