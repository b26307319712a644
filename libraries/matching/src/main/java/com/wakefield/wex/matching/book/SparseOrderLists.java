package com.wakefield.wex.matching.book;

import org.agrona.UnsafeApi;

/**
 * One session's {@link OrderList} headers by list key, for only the lists that have orders. They are the {@link Level}
 * records of a {@link PriceTrie}, which start with such a header.
 */
public final class SparseOrderLists {
    /** For an order that is the only one in its list. */
    public static final int MAX_BYTES_PER_ORDER = Level.BYTES + PriceTrie.NODE_BYTES;

    private final PriceTrie trie;
    private final long rootSlot;

    public SparseOrderLists(NativeMemory memory, PriceTrie trie) {
        this.trie = trie;
        rootSlot = memory.allocatePacked(Long.BYTES);
        UnsafeApi.putInt(rootSlot, RecordPool.NULL);
    }

    /** Returns the lowest key from {@code minKey} that has a list, or {@link Integer#MAX_VALUE}. */
    public int findCeilingKey(int minKey) {
        return trie.findCeilingKey(rootSlot, minKey);
    }

    /** Returns the address of a header that exists. */
    public long getList(int listKey) {
        return trie.getLevel(rootSlot, listKey);
    }

    public long findOrAddList(int listKey) {
        return trie.findOrAddLevel(rootSlot, listKey);
    }

    /** Frees the list of {@code order} if that leaves it empty. */
    public void removeOrder(RecordPool orders, int listKey, long order) {
        long header = getList(listKey);
        OrderList.remove(orders, header, Order.SESSION_LINKS_OFFSET, order);
        if (OrderList.getFirst(header) == RecordPool.NULL) {
            trie.removeLevel(rootSlot, listKey);
        }
    }
}
