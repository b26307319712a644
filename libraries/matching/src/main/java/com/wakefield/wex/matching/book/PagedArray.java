package com.wakefield.wex.matching.book;

import org.agrona.UnsafeApi;

/** An array of fixed-size elements in native memory. It grows by a page at a time, so no element ever moves. */
public class PagedArray {
    private static final int PAGE_SHIFT = 12;
    private static final int ELEMENTS_PER_PAGE = 1 << PAGE_SHIFT;

    private final NativeMemory memory;
    private final long elementBytes;

    /**
     * The address of a table with each page's address minus the offset of its first element, which saves masking the
     * index on every access. A Java array would add a bounds check to each of a request's ten lookups.
     */
    private long pageBases;

    private int pageCount;

    PagedArray(NativeMemory memory, int elementBytes) {
        this.memory = memory;
        this.elementBytes = elementBytes;
    }

    /** Returns the address of the element at {@code index}, which must be addressable. */
    public final long getAddress(int index) {
        return UnsafeApi.getLong(getPageSlot(index >>> PAGE_SHIFT)) + index * elementBytes;
    }

    /** Makes the elements up to {@code index} addressable. New elements are uninitialized. */
    final void extendTo(int index) {
        while (index >>> PAGE_SHIFT >= pageCount) {
            if (Integer.bitCount(pageCount) <= 1) {
                long table = memory.allocate(Math.max(1, 2L * pageCount) * Long.BYTES);
                UnsafeApi.copyMemory(pageBases, table, (long) pageCount * Long.BYTES);
                pageBases = table;
            }
            long pageBytes = ELEMENTS_PER_PAGE * elementBytes;
            UnsafeApi.putLong(getPageSlot(pageCount), memory.allocate(pageBytes) - pageCount * pageBytes);
            pageCount++;
        }
    }

    private long getPageSlot(long pageIndex) {
        return pageBases + pageIndex * Long.BYTES;
    }
}
