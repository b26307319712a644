package com.wakefield.wex.load.synthetic;

import java.util.ArrayList;
import java.util.List;

/** A bit set that grows by a page at a time. Copying or rehashing a large set would stall a sender for milliseconds. */
final class PagedBitSet {
    private static final int PAGE_SHIFT = 16;
    private static final int WORDS_PER_PAGE = (1 << PAGE_SHIFT) / Long.SIZE;

    private final List<long[]> pages = new ArrayList<>();
    private int cardinality;

    int getCardinality() {
        return cardinality;
    }

    void setBit(long bitIndex) {
        long[] page = getPage(bitIndex);
        if ((page[getWordIndex(bitIndex)] & (1L << bitIndex)) == 0) {
            page[getWordIndex(bitIndex)] |= 1L << bitIndex;
            cardinality++;
        }
    }

    /** Returns whether the bit was set. */
    boolean clearBit(long bitIndex) {
        long[] page = getPage(bitIndex);
        if ((page[getWordIndex(bitIndex)] & (1L << bitIndex)) == 0) {
            return false;
        }
        page[getWordIndex(bitIndex)] &= ~(1L << bitIndex);
        cardinality--;
        return true;
    }

    private long[] getPage(long bitIndex) {
        int pageIndex = Math.toIntExact(bitIndex >>> PAGE_SHIFT);
        while (pages.size() <= pageIndex) {
            pages.add(new long[WORDS_PER_PAGE]);
        }
        return pages.get(pageIndex);
    }

    private static int getWordIndex(long bitIndex) {
        return (int) (bitIndex / Long.SIZE) & (WORDS_PER_PAGE - 1);
    }
}
