package com.wakefield.wex.fix.memory;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** An append-only array in an {@link Arena}, whose old pages can be freed. */
public final class PagedLongArray {
    private static final int VALUES_PER_PAGE = 128;
    private static final int PAGE_LENGTH = VALUES_PER_PAGE * Long.BYTES;

    private final Arena arena;
    private final LongTable addressesByPageNumber;
    private long length;

    // The page of the latest access. Page numbers start at 1.
    private long cachedPageNumber;
    private long cachedPageAddress;

    public PagedLongArray(Arena arena, long hashSeed) {
        this.arena = arena;
        this.addressesByPageNumber = LongTable.createMap(arena, hashSeed);
    }

    public long getLength() {
        return length;
    }

    public long get(long index) {
        long page = getPage(index);
        return isRun(page) ? ~page + index % VALUES_PER_PAGE : arena.getLong(getAddress(page, index));
    }

    public void append(long value) {
        if (length % VALUES_PER_PAGE == 0) {
            addressesByPageNumber.put(getPageNumber(length), arena.allocate(PAGE_LENGTH));
            cachedPageNumber = 0;
        }
        arena.putLong(getAddress(getPage(length), length), value);
        length++;
    }

    /**
     * Like {@link #append} for a non-negative {@code value} above the previous one. A full page of consecutive values
     * is then freed, so only {@link #clear} may shorten such an array.
     */
    public void appendAscending(long value) {
        append(value);
        long firstValue = value - (VALUES_PER_PAGE - 1);
        if (length % VALUES_PER_PAGE == 0 && get(length - VALUES_PER_PAGE) == firstValue) {
            freePages(length - VALUES_PER_PAGE, length);
            addressesByPageNumber.put(getPageNumber(length - 1), ~firstValue);
        }
    }

    /** Frees the remaining pages that lie wholly from {@code start} to just before {@code end}. */
    public void freePages(long start, long end) {
        for (long number = getPageNumber(start + VALUES_PER_PAGE - 1); number < getPageNumber(end); number++) {
            long address = addressesByPageNumber.get(number);
            if (address != Arena.NULL) {
                addressesByPageNumber.remove(number);
                cachedPageNumber = 0;
                if (!isRun(address)) {
                    arena.free(address, PAGE_LENGTH);
                }
            }
        }
    }

    public void clear() {
        truncate(0);
    }

    public void truncate(long newLength) {
        freePages(newLength, length + VALUES_PER_PAGE);
        length = newLength;
    }

    public static long getPageStart(long index) {
        return index - index % VALUES_PER_PAGE;
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeLong(length);
        addressesByPageNumber.writeTo(output);
    }

    public void readFrom(DataInput input) throws IOException {
        length = input.readLong();
        addressesByPageNumber.readFrom(input);
    }

    private long getPage(long index) {
        if (getPageNumber(index) != cachedPageNumber) {
            cachedPageNumber = getPageNumber(index);
            cachedPageAddress = addressesByPageNumber.get(cachedPageNumber);
        }
        return cachedPageAddress;
    }

    /** A page of consecutive values has the complement of its first value in place of an address. */
    private static boolean isRun(long page) {
        return page < 0;
    }

    private static long getAddress(long page, long index) {
        return page + index % VALUES_PER_PAGE * Long.BYTES;
    }

    private static long getPageNumber(long index) {
        return index / VALUES_PER_PAGE + 1;
    }
}
