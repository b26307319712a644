package com.wakefield.wex.matching.book;

import java.util.Arrays;
import org.agrona.BitUtil;

/** The {@link Book} records by listing index, and an open-addressing table that finds a symbol's listing index. */
public final class BookTable extends PagedArray {
    public static final int NOT_LISTED = -1;

    /** Keeps collisions rare, because each one reads another symbol's record. */
    private static final int MIN_SLOTS_PER_SYMBOL = 4;

    private static final long MIX_MULTIPLIER = 0x9e37_79b9_7f4a_7c15L;

    private int[] listingIndexes = {NOT_LISTED};
    private int bookCount;

    public BookTable(NativeMemory memory) {
        super(memory, Book.BYTES);
    }

    /** Returns the listing index of {@code symbol}, or {@link #NOT_LISTED}. */
    public int findListingIndex(long symbol) {
        return listingIndexes[findSlot(symbol)];
    }

    /** Adds the record of an unlisted {@code symbol} and returns its listing index. */
    public int addBook(long symbol) {
        int listingIndex = bookCount++;
        extendTo(listingIndex);
        Book.initialize(getAddress(listingIndex), symbol);
        listingIndexes[findSlot(symbol)] = listingIndex;
        if (bookCount * MIN_SLOTS_PER_SYMBOL > listingIndexes.length) {
            growTable();
        }
        return listingIndex;
    }

    private void growTable() {
        listingIndexes = new int[BitUtil.findNextPositivePowerOfTwo(bookCount * MIN_SLOTS_PER_SYMBOL)];
        Arrays.fill(listingIndexes, NOT_LISTED);
        for (int listingIndex = 0; listingIndex < bookCount; listingIndex++) {
            listingIndexes[findSlot(Book.getSymbol(getAddress(listingIndex)))] = listingIndex;
        }
    }

    private int findSlot(long symbol) {
        int[] slots = listingIndexes;
        long product = symbol * MIX_MULTIPLIER;
        int slot =
                (int) (((product ^ (product >>> Integer.SIZE)) * MIX_MULTIPLIER) >>> Integer.SIZE) & (slots.length - 1);
        while (slots[slot] != NOT_LISTED && Book.getSymbol(getAddress(slots[slot])) != symbol) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
