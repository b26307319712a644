package com.wakefield.wex.matching;

import java.util.Arrays;

/** An array of fixed-size elements in native memory. It grows by a page at a time, so no element ever moves. */
class PagedArray {
    private static final int PAGE_SHIFT = 12;
    private static final int ELEMENTS_PER_PAGE = 1 << PAGE_SHIFT;

    private final NativeMemory memory;
    private final long elementBytes;

    /** Each page's address minus the offset of its first element, which saves masking the index on every access. */
    private long[] pageBases = new long[1];

    private int pageCount;

    PagedArray(NativeMemory memory, int elementBytes) {
        this.memory = memory;
        this.elementBytes = elementBytes;
    }

    final long getAddress(int index) {
        return pageBases[index >>> PAGE_SHIFT] + index * elementBytes;
    }

    /** Makes the elements up to {@code index} addressable. New elements are uninitialized. */
    final void extendTo(int index) {
        while (index >>> PAGE_SHIFT >= pageCount) {
            if (pageCount == pageBases.length) {
                pageBases = Arrays.copyOf(pageBases, pageCount * 2);
            }
            long pageBytes = ELEMENTS_PER_PAGE * elementBytes;
            pageBases[pageCount] = memory.allocate(pageBytes) - pageCount * pageBytes;
            pageCount++;
        }
    }
}
