package com.wakefield.wex.matching;

import org.agrona.UnsafeApi;

/** The replicated state of one session in this partition. */
final class Session {
    final int id;
    int loginNumber;
    long loginToken;
    long highestOrderId;
    long lastReportSequence;
    int openOrderCount;

    /** Address of an array of {@link OrderList} headers, by listing index. Each list ascends by first order ID. */
    private long orderLists;

    private int orderListCount;

    Session(int id) {
        this.id = id;
    }

    /** Returns the handle of the session's oldest order in a symbol, or {@code NULL}. */
    int getOldestOrder(int listingIndex) {
        return hasOrderList(listingIndex) ? OrderList.getFirst(getOrderList(listingIndex)) : RecordPool.NULL;
    }

    boolean hasOrderList(int listingIndex) {
        return listingIndex < orderListCount;
    }

    long getOrderList(int listingIndex) {
        return orderLists + (long) listingIndex * OrderList.HEADER_BYTES;
    }

    /**
     * Extends the lists to {@code symbolCount} symbols. Doubling bounds the abandoned arrays by the size of the last.
     */
    void growOrderLists(NativeMemory memory, int symbolCount) {
        long oldBytes = (long) orderListCount * OrderList.HEADER_BYTES;
        orderListCount = Math.max(symbolCount, orderListCount * 2);
        long newBytes = (long) orderListCount * OrderList.HEADER_BYTES;
        long newLists = memory.allocate(newBytes);
        UnsafeApi.copyMemory(orderLists, newLists, oldBytes);
        UnsafeApi.setMemory(newLists + oldBytes, newBytes - oldBytes, (byte) 0);
        orderLists = newLists;
    }
}
