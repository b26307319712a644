package com.wakefield.wex.matching.book;

import org.agrona.UnsafeApi;

/**
 * One session's {@link OrderList} headers by listing index, for only the symbols in which it has orders. They are the
 * {@link Level} records of a {@link PriceTrie}, which start with such a header.
 */
public final class SparseOrderLists {
    /** For an order that is the only one of its session in its symbol. */
    public static final int MAX_BYTES_PER_ORDER = Level.BYTES + PriceTrie.NODE_BYTES;

    private final PriceTrie trie;
    private final long rootSlot;

    public SparseOrderLists(NativeMemory memory, PriceTrie trie) {
        this.trie = trie;
        rootSlot = memory.allocatePacked(Long.BYTES);
        UnsafeApi.putInt(rootSlot, RecordPool.NULL);
    }

    /** Returns the lowest listing index from {@code minIndex} that has a list, or {@link Integer#MAX_VALUE}. */
    public int findCeilingIndex(int minIndex) {
        return trie.findCeilingKey(rootSlot, minIndex);
    }

    /** Returns the address of a header that exists. */
    public long getList(int listingIndex) {
        return trie.getLevel(rootSlot, listingIndex);
    }

    public long findOrAddList(int listingIndex) {
        return trie.findOrAddLevel(rootSlot, listingIndex);
    }

    /** Frees the list of {@code order} if that leaves it empty. */
    public void removeOrder(RecordPool orders, long order) {
        long header = getList(Order.getListingIndex(order));
        OrderList.remove(orders, header, Order.SESSION_LINKS_OFFSET, order);
        if (OrderList.getFirst(header) == RecordPool.NULL) {
            trie.removeLevel(rootSlot, Order.getListingIndex(order));
        }
    }
}
