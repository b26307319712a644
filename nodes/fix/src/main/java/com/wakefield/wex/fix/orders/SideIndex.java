package com.wakefield.wex.fix.orders;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import com.wakefield.wex.protocol.Symbols;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.LongPredicate;
import org.agrona.collections.LongArrayList;

/**
 * A session's open orders, in one circular list per symbol and side. An order's record contains its node, and a list is
 * the address of a sentinel node. The lists of one side form a circular list too.
 *
 * <pre>
 * offset  size  field
 *      0     8  next node, or 0 in an order that is in no list
 *      8     8  previous node
 *     16     8  first order ID; in a sentinel, its key
 *     24    16  in a sentinel, the next and the previous of its side; 0 once it is detached
 * </pre>
 */
public final class SideIndex {
    static final int NODE_LENGTH = 3 * Long.BYTES;

    private static final int PREVIOUS_OFFSET = Long.BYTES;
    private static final int LINKS_LENGTH = 2 * Long.BYTES;
    private static final int VALUE_OFFSET = LINKS_LENGTH;
    private static final int SIDE_LINKS_OFFSET = NODE_LENGTH;
    private static final int SENTINEL_LENGTH = SIDE_LINKS_OFFSET + LINKS_LENGTH;

    /** A symbol is ASCII. Of the other bits, a list's key has the sign bit and one for its side. */
    private static final long SYMBOL_MASK = 0x7F7F_7F7F_7F7F_7F7FL;

    /** A sell from before a loss of the journal, which may be a short sale. */
    private static final char ANY_SELL = '?';

    private static final String SIDES =
            "" + SideValues.Buy + SideValues.Sell + SideValues.SellShort + SideValues.SellShortExempt + ANY_SELL;

    private final Arena arena;
    private final LongTable listsByKey;
    private final long[] sideSentinels = new long[SIDES.length()];

    /** This uses only the negative keys of {@code listsByKey}. A table of its own would cost each session a page. */
    SideIndex(Arena arena, LongTable listsByKey) {
        this.arena = arena;
        this.listsByKey = listsByKey;
    }

    /**
     * Returns whether a mass cancel with {@code side} covers an order with {@code orderSide}. A short sale is a sell.
     */
    public static boolean coversSide(int side, int orderSide) {
        return side == orderSide
                || (orderSide == ANY_SELL && side != SideValues.Buy)
                || (side == SideValues.Sell && orderSide != SideValues.Buy);
    }

    /** Returns the side of {@code order} for {@link #coversSide}. */
    public static byte getSide(Order order) {
        return !order.hasKnownTerms() && order.read().side() == SideValues.Sell
                ? (byte) ANY_SELL
                : order.read().side();
    }

    void addOrder(Order order, long node) {
        removeNode(node);
        int sideIndex = SIDES.indexOf(getSide(order));
        long key = getKey(order.read().symbol(), sideIndex);
        long list = listsByKey.get(key);
        if (list == Arena.NULL) {
            if (sideSentinels[sideIndex] == Arena.NULL) {
                sideSentinels[sideIndex] = createSentinel(LINKS_LENGTH);
            }
            list = createSentinel(SENTINEL_LENGTH);
            arena.putLong(list + VALUE_OFFSET, key);
            listsByKey.put(key, list);
            appendNode(sideSentinels[sideIndex], list + SIDE_LINKS_OFFSET);
        }
        arena.putLong(node + VALUE_OFFSET, order.read().firstOrderId());
        appendNode(list, node);
    }

    /** Removes the {@code node} of an order from its list, if it is in one. */
    void removeNode(long node) {
        long next = arena.getLong(node);
        if (next == Arena.NULL) {
            return;
        }
        unlinkNode(node);
        if (isEmpty(next) && arena.getLong(next + SIDE_LINKS_OFFSET) != Arena.NULL) {
            freeList(detachList(next));
        }
    }

    /**
     * Returns the lists that a mass cancel covers, and whose oldest first order ID {@code filter} accepts. They get no
     * further orders, and need {@link #freeList}.
     */
    public LongArrayList detachLists(long symbol, byte side, LongPredicate filter) {
        LongArrayList lists = new LongArrayList();
        for (int index = 0; index < SIDES.length(); index++) {
            if (sideSentinels[index] == Arena.NULL || !coversSide(side, SIDES.charAt(index))) {
                continue;
            }
            if (symbol == Symbols.ALL) {
                long sentinel = sideSentinels[index];
                for (long links = arena.getLong(sentinel); links != sentinel; links = arena.getLong(links)) {
                    lists.addLong(links - SIDE_LINKS_OFFSET);
                }
            } else if (listsByKey.contains(getKey(symbol, index))) {
                lists.addLong(listsByKey.get(getKey(symbol, index)));
            }
        }
        lists.removeIfLong(list -> !filter.test(arena.getLong(arena.getLong(list) + VALUE_OFFSET)));
        lists.forEachLong(this::detachList);
        return lists;
    }

    public long getSymbol(long list) {
        return arena.getLong(list + VALUE_OFFSET) & SYMBOL_MASK;
    }

    public boolean isEmpty(long list) {
        return arena.getLong(list) == list;
    }

    /** Removes the oldest order of a detached list, and returns its first order ID. */
    public long removeOldestOrder(long list) {
        long node = arena.getLong(list);
        removeNode(node);
        return arena.getLong(node + VALUE_OFFSET);
    }

    /** Frees a detached list that is empty. */
    public void freeList(long list) {
        arena.free(list, SENTINEL_LENGTH);
    }

    void writeTo(DataOutput output) throws IOException {
        for (long sentinel : sideSentinels) {
            output.writeLong(sentinel);
        }
    }

    void readFrom(DataInput input) throws IOException {
        for (int index = 0; index < sideSentinels.length; index++) {
            sideSentinels[index] = input.readLong();
        }
    }

    private static long getKey(long symbol, int sideIndex) {
        return Long.MIN_VALUE | (0x80L << (sideIndex * Byte.SIZE)) | symbol;
    }

    private long detachList(long list) {
        listsByKey.remove(arena.getLong(list + VALUE_OFFSET));
        unlinkNode(list + SIDE_LINKS_OFFSET);
        return list;
    }

    private long createSentinel(int length) {
        long sentinel = arena.allocate(length);
        linkNodes(sentinel, sentinel);
        return sentinel;
    }

    private void appendNode(long sentinel, long node) {
        linkNodes(arena.getLong(sentinel + PREVIOUS_OFFSET), node);
        linkNodes(node, sentinel);
    }

    private void unlinkNode(long node) {
        linkNodes(arena.getLong(node + PREVIOUS_OFFSET), arena.getLong(node));
        arena.putLong(node, Arena.NULL);
    }

    private void linkNodes(long previous, long next) {
        arena.putLong(previous, next);
        arena.putLong(next + PREVIOUS_OFFSET, previous);
    }
}
