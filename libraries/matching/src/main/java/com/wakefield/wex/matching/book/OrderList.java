package com.wakefield.wex.matching.book;

import static com.wakefield.wex.matching.book.RecordPool.NULL;

import org.agrona.UnsafeApi;

/**
 * Operations on intrusive doubly linked lists of orders. {@code header} is the address of a list's first and last
 * handles, and {@code linksOffset} selects the pair of links in each {@link Order}.
 *
 * <p>Neighbors are written but never read, so a cache miss on one does not stall the pipeline.
 */
public final class OrderList {
    public static final int HEADER_BYTES = 8;
    public static final int FIRST_OFFSET = 0;
    public static final int LAST_OFFSET = 4;

    // A header has the layout of a pair of links: its next order is the first, and its previous order is the last.
    private static final int NEXT_OFFSET = FIRST_OFFSET;
    private static final int PREVIOUS_OFFSET = LAST_OFFSET;

    private OrderList() {}

    static void clear(long header) {
        UnsafeApi.putLong(header, 0);
    }

    public static int getFirst(long header) {
        return UnsafeApi.getInt(header + FIRST_OFFSET);
    }

    public static int getLast(long header) {
        return UnsafeApi.getInt(header + LAST_OFFSET);
    }

    public static int getPrevious(long order, int linksOffset) {
        return UnsafeApi.getInt(order + linksOffset + PREVIOUS_OFFSET);
    }

    public static int getNext(long order, int linksOffset) {
        return UnsafeApi.getInt(order + linksOffset + NEXT_OFFSET);
    }

    public static void append(RecordPool orders, long header, int linksOffset, int handle, long order) {
        int last = getLast(header);
        UnsafeApi.putInt(order + linksOffset + NEXT_OFFSET, NULL);
        UnsafeApi.putInt(order + linksOffset + PREVIOUS_OFFSET, last);
        UnsafeApi.putInt(header + LAST_OFFSET, handle);
        UnsafeApi.putInt(getLinks(orders, header, linksOffset, last) + NEXT_OFFSET, handle);
    }

    public static void remove(RecordPool orders, long header, int linksOffset, long order) {
        int next = getNext(order, linksOffset);
        int previous = getPrevious(order, linksOffset);
        UnsafeApi.putInt(getLinks(orders, header, linksOffset, previous) + NEXT_OFFSET, next);
        UnsafeApi.putInt(getLinks(orders, header, linksOffset, next) + PREVIOUS_OFFSET, previous);
    }

    /** Returns the address of an order's links, or {@code header} if {@code handle} is {@code NULL}. */
    public static long getLinks(RecordPool orders, long header, int linksOffset, int handle) {
        // Selects without a branch: whether an order is at an end of its list is unpredictable.
        long nullMask = (handle - 1L) >> (Long.SIZE - 1);
        return (header & nullMask) | ((orders.getAddress(handle) + linksOffset) & ~nullMask);
    }
}
