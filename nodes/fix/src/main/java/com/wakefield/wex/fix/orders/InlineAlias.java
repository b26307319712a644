package com.wakefield.wex.fix.orders;

import com.wakefield.wex.fix.memory.Arena;

/**
 * A word in the record of a {@link ClOrdIdSet} group, which holds what the {@link OrderTable} and the
 * {@link FinalStates} know of the group's first alias. A random ClOrdID is alone in its group, and so needs no entry in
 * their hash tables.
 *
 * <pre>
 * bits  field
 *  0-5  the ID's index in its group
 *    6  1 once the word is in use
 *  7-8  the final status
 * 9-63  the address of the order, while the table has it
 * </pre>
 */
final class InlineAlias {
    private static final long IN_USE_FLAG = Long.SIZE;
    private static final long OWNER_MASK = 2 * IN_USE_FLAG - 1;
    private static final int STATUS_SHIFT = 7;
    private static final int ADDRESS_SHIFT = 9;

    private InlineAlias() {}

    /** Returns the address of the word that holds {@code key} or is still free for it, or else {@link Arena#NULL}. */
    static long findWord(Arena arena, long key) {
        long wordAddress = ClOrdIdSet.findInlineAliasAddress(key);
        long owner = wordAddress == Arena.NULL ? 0 : arena.getLong(wordAddress) & OWNER_MASK;
        return owner == 0 || owner == encodeOwner(key) ? wordAddress : Arena.NULL;
    }

    static long getOrderAddress(Arena arena, long wordAddress) {
        return arena.getLong(wordAddress) >>> ADDRESS_SHIFT;
    }

    static void setOrderAddress(Arena arena, long wordAddress, long key, long orderAddress) {
        long statusField = (long) getStatusBits(arena, wordAddress) << STATUS_SHIFT;
        arena.putLong(wordAddress, (orderAddress << ADDRESS_SHIFT) | statusField | encodeOwner(key));
    }

    static int getStatusBits(Arena arena, long wordAddress) {
        return (int) (arena.getLong(wordAddress) & ((1 << ADDRESS_SHIFT) - 1)) >>> STATUS_SHIFT;
    }

    /** The word must be in use. */
    static void addStatusBits(Arena arena, long wordAddress, long statusBits) {
        arena.putLong(wordAddress, arena.getLong(wordAddress) | (statusBits << STATUS_SHIFT));
    }

    private static long encodeOwner(long key) {
        return IN_USE_FLAG | (key & (IN_USE_FLAG - 1));
    }
}
