package com.wakefield.wex.matching.book;

import org.agrona.BitUtil;

/**
 * The {@link Book} records by listing index, and an open-addressing table that finds a symbol's listing index. The low
 * bits of a symbol's hash select its slot. The slot has the other bits as a tag, above the listing index plus 1.
 */
public final class BookTable extends PagedArray {
    public static final int NOT_LISTED = -1;

    /** Keeps collisions rare, because each one is a mispredicted branch. */
    private static final int MIN_SLOTS_PER_SYMBOL = 4;

    private static final int EMPTY_SLOT = 0;
    private static final long MIX_MULTIPLIER = 0x9e37_79b9_7f4a_7c15L;

    private int[] slots = {EMPTY_SLOT};
    private int bookCount;

    public BookTable(NativeMemory memory) {
        super(memory, Book.BYTES);
    }

    /** Returns the listing index of {@code symbol}, or {@link #NOT_LISTED}. */
    public int findListingIndex(long symbol) {
        int hash = computeHash(symbol);
        int slotIndex = findTag(hash, hash);
        while (!isResult(symbol, getListingIndex(slotIndex))) {
            slotIndex = findTag(hash, slotIndex + 1);
        }
        return getListingIndex(slotIndex);
    }

    /**
     * Like {@link #findListingIndex}, but reads no record, so it returns another symbol's index if the tags collide.
     */
    public int findCandidateIndex(long symbol) {
        int hash = computeHash(symbol);
        return getListingIndex(findTag(hash, hash));
    }

    /** Returns the result of {@link #findListingIndex}, given that of {@link #findCandidateIndex}. */
    public int verifyCandidateIndex(long symbol, int candidateIndex) {
        return isResult(symbol, candidateIndex) ? candidateIndex : findListingIndex(symbol);
    }

    /** Adds the record of an unlisted {@code symbol} and returns its listing index. */
    public int addBook(long symbol) {
        int listingIndex = bookCount++;
        extendTo(listingIndex);
        Book.initialize(getAddress(listingIndex), symbol);
        if (bookCount * MIN_SLOTS_PER_SYMBOL > slots.length) {
            slots = new int[BitUtil.findNextPositivePowerOfTwo(bookCount * MIN_SLOTS_PER_SYMBOL)];
            for (int index = 0; index < listingIndex; index++) {
                insertSlot(index);
            }
        }
        insertSlot(listingIndex);
        return listingIndex;
    }

    private static int computeHash(long symbol) {
        long product = symbol * MIX_MULTIPLIER;
        return (int) (((product ^ (product >>> Integer.SIZE)) * MIX_MULTIPLIER) >>> Integer.SIZE);
    }

    private boolean isResult(long symbol, int listingIndex) {
        return listingIndex == NOT_LISTED || Book.getSymbol(getAddress(listingIndex)) == symbol;
    }

    private int getListingIndex(int slotIndex) {
        return (slots[slotIndex] & (slots.length - 1)) - 1;
    }

    /** Returns the index of the first slot from {@code startIndex} that is empty or has the tag of {@code hash}. */
    private int findTag(int hash, int startIndex) {
        int mask = slots.length - 1;
        int slotIndex = startIndex & mask;
        while (((slots[slotIndex] ^ hash) & ~mask) != 0 && slots[slotIndex] != EMPTY_SLOT) {
            slotIndex = (slotIndex + 1) & mask;
        }
        return slotIndex;
    }

    private void insertSlot(int listingIndex) {
        int hash = computeHash(Book.getSymbol(getAddress(listingIndex)));
        int mask = slots.length - 1;
        int slotIndex = hash & mask;
        while (slots[slotIndex] != EMPTY_SLOT) {
            slotIndex = (slotIndex + 1) & mask;
        }
        slots[slotIndex] = (hash & ~mask) | (listingIndex + 1);
    }
}
