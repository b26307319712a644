package com.wakefield.wex.matching.book;

import static com.wakefield.wex.matching.book.RecordPool.NULL;

import com.wakefield.wex.matching.OrderBook;
import org.agrona.UnsafeApi;

/**
 * Path-compressed tries of levels, with 16 children a node. {@code rootSlot} is the address of one trie's root.
 *
 * <p>A key has seven hexadecimal digits, which bounds the depth whatever the number of levels and their insertion
 * order. Every node has at least two children, so memory follows the number of levels and not the price range.
 *
 * <p>A reference is a handle followed by three bits of height. Height 0 is a {@link Level}; a node of height {@code h}
 * branches on the {@code h}-th lowest digit.
 *
 * <pre>
 * offset  size  field of a node
 *      0     4  any key with the prefix that the node's descendants share
 *      4     4  bit set of the digits that have a child
 *      8     8  sum of the descendants' quantities, or -1 if a level has been handed out since it was computed
 *     16    64  child references, valid only for those digits
 * </pre>
 */
public final class PriceTrie {
    public static final int NODE_BYTES = 80;

    private static final int KEY_OFFSET = 0;
    private static final int DIGITS_OFFSET = 4;
    private static final int QUANTITY_OFFSET = 8;
    private static final int CHILDREN_OFFSET = 16;
    private static final int DIGIT_BITS = 4;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;
    private static final int HEIGHT_BITS = 3;
    private static final int MAX_HEIGHT = (1 << HEIGHT_BITS) - 1;

    public static final int MAX_KEY = (1 << (MAX_HEIGHT * DIGIT_BITS)) - 1;

    private static final long NO_PATH = 0;
    private static final long UNKNOWN_QUANTITY = -1;

    private final RecordPool nodes;
    private final RecordPool levels;

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private int loadedSum;

    /**
     * The slots from a root to its lowest level, which spare a sweep two descents per level. The first is
     * {@link #NO_PATH} after any other change.
     */
    private final long[] lowestPath = new long[MAX_HEIGHT + 1];

    private int lowestDepth;

    public PriceTrie(NativeMemory memory) {
        nodes = RecordPool.createWithNullRecord(memory, NODE_BYTES);
        levels = RecordPool.createWithNullRecord(memory, Level.BYTES);
    }

    /** Returns the address of the level at {@code key}, which must exist. */
    long getLevel(long rootSlot, int key) {
        int reference = UnsafeApi.getInt(rootSlot);
        while (getHeight(reference) > 0) {
            invalidateQuantity(getNode(reference));
            reference = UnsafeApi.getInt(getChildSlot(reference, key));
        }
        return getLeaf(reference);
    }

    /** Returns the address of the level at {@code key}, which is added if there is none. */
    long findOrAddLevel(long rootSlot, int key) {
        lowestPath[0] = NO_PATH;
        long slot = rootSlot;
        int reference = UnsafeApi.getInt(slot);
        if (reference == NULL) {
            return addLevel(slot, key);
        }
        for (int height = getHeight(reference); height > 0; height = getHeight(reference)) {
            long node = getNode(reference);
            int nodeKey = UnsafeApi.getInt(node + KEY_OFFSET);
            if (!sharesPrefix(node, height, key)) {
                return addLevel(addBranch(slot, reference, nodeKey, key), key);
            }
            invalidateQuantity(node);
            int digit = getDigit(key, height);
            int digits = getDigits(node);
            slot = getSlot(node, digit);
            if ((digits & (1 << digit)) == 0) {
                UnsafeApi.putInt(node + DIGITS_OFFSET, digits | (1 << digit));
                return addLevel(slot, key);
            }
            reference = UnsafeApi.getInt(slot);
        }
        long level = getLeaf(reference);
        int levelKey = Level.getKey(level);
        return levelKey == key ? level : addLevel(addBranch(slot, reference, levelKey, key), key);
    }

    /** Removes and frees the level at {@code key}, which must exist. */
    void removeLevel(long rootSlot, int key) {
        lowestPath[0] = NO_PATH;
        long parentSlot = rootSlot;
        long slot = rootSlot;
        for (int reference = UnsafeApi.getInt(slot); getHeight(reference) > 0; reference = UnsafeApi.getInt(slot)) {
            invalidateQuantity(getNode(reference));
            parentSlot = slot;
            slot = getChildSlot(reference, key);
        }
        unlinkLevel(parentSlot, slot, key);
    }

    /** Returns the address of the lowest level. The trie must not be empty. */
    long getLowestLevel(long rootSlot) {
        if (lowestPath[0] != rootSlot) {
            lowestPath[0] = rootSlot;
            extendLowestPath(0);
        }
        return getLeaf(UnsafeApi.getInt(lowestPath[lowestDepth]));
    }

    /** Removes and frees the lowest level. Returns the next key, or {@link BookSide#NO_KEY}. */
    int removeLowestLevel(long rootSlot) {
        int key = Level.getKey(getLowestLevel(rootSlot));
        if (lowestDepth == 0) {
            removeLevel(rootSlot, key);
            return BookSide.NO_KEY;
        }
        unlinkLevel(lowestPath[lowestDepth - 1], lowestPath[lowestDepth], key);
        extendLowestPath(lowestDepth - 1);
        return Level.getKey(getLowestLevel(rootSlot));
    }

    /** Returns the lowest key that is at least {@code minKey}, or {@link BookSide#NO_KEY}. */
    int findCeilingKey(long rootSlot, int minKey) {
        int successor = NULL;
        int reference = UnsafeApi.getInt(rootSlot);
        while (getHeight(reference) > 0) {
            long node = getNode(reference);
            int nodeKey = UnsafeApi.getInt(node + KEY_OFFSET);
            if (!sharesPrefix(node, getHeight(reference), minKey)) {
                return getLowestKey(nodeKey > minKey ? reference : successor);
            }
            int higherDigits = getDigits(node) & (-2 << getDigit(minKey, getHeight(reference)));
            if (higherDigits != 0) {
                successor = getFirstChild(node, higherDigits);
            }
            reference = findChild(reference, minKey);
        }
        return getLowestKey(reference != NULL && Level.getKey(getLeaf(reference)) >= minKey ? reference : successor);
    }

    private int getLowestKey(int subtree) {
        int reference = subtree;
        while (getHeight(reference) > 0) {
            long node = getNode(reference);
            reference = getFirstChild(node, getDigits(node));
        }
        return reference == NULL ? BookSide.NO_KEY : Level.getKey(getLeaf(reference));
    }

    /** Returns the shares of the levels up to {@code maxKey}. It reads only the subtrees that may have changed. */
    long sumQuantity(long rootSlot, int maxKey) {
        // A level on the cached path would otherwise change without invalidating its ancestors.
        lowestPath[0] = NO_PATH;
        long quantity = 0;
        int reference = UnsafeApi.getInt(rootSlot);
        while (getHeight(reference) > 0) {
            long node = getNode(reference);
            if (!sharesPrefix(node, getHeight(reference), maxKey)) {
                return quantity + (UnsafeApi.getInt(node + KEY_OFFSET) < maxKey ? sumSubtree(reference) : 0);
            }
            quantity += sumChildren(node, getDigits(node) & ~(-1 << getDigit(maxKey, getHeight(reference))));
            reference = findChild(reference, maxKey);
        }
        return quantity + (reference != NULL && Level.getKey(getLeaf(reference)) <= maxKey ? sumSubtree(reference) : 0);
    }

    private long sumSubtree(int reference) {
        if (getHeight(reference) == 0) {
            return Level.getQuantity(getLeaf(reference));
        }
        long node = getNode(reference);
        if (UnsafeApi.getLong(node + QUANTITY_OFFSET) == UNKNOWN_QUANTITY) {
            UnsafeApi.putLong(node + QUANTITY_OFFSET, sumChildren(node, getDigits(node)));
        }
        return UnsafeApi.getLong(node + QUANTITY_OFFSET);
    }

    private long sumChildren(long node, int childDigits) {
        long quantity = 0;
        for (int digits = childDigits; digits != 0; digits &= digits - 1) {
            quantity += sumSubtree(getFirstChild(node, digits));
        }
        return quantity;
    }

    private static void invalidateQuantity(long node) {
        UnsafeApi.putLong(node + QUANTITY_OFFSET, UNKNOWN_QUANTITY);
    }

    /**
     * Fills {@code addresses} with up to {@code maxCount} levels from {@code minKey}, which must exist, without reading
     * them. Returns their number.
     */
    public int collectLevels(long rootSlot, int minKey, long[] addresses, int maxCount) {
        return collectSubtree(UnsafeApi.getInt(rootSlot), minKey, addresses, 0, maxCount);
    }

    private int collectSubtree(int reference, int minKey, long[] addresses, int startCount, int maxCount) {
        if (getHeight(reference) == 0) {
            addresses[startCount] = getLeaf(reference);
            return startCount + 1;
        }
        long node = getNode(reference);
        boolean containsMinKey = sharesPrefix(node, getHeight(reference), minKey);
        int digits = getDigits(node) & (-1 << (containsMinKey ? getDigit(minKey, getHeight(reference)) : 0));
        loadChildNodes(node, digits);
        int count = startCount;
        for (; digits != 0 && count < maxCount; digits &= digits - 1) {
            count = collectSubtree(getFirstChild(node, digits), minKey, addresses, count, maxCount);
        }
        return count;
    }

    /** Overlaps the child nodes' cache misses, which a depth-first walk would wait for one by one. */
    private void loadChildNodes(long node, int childDigits) {
        for (int digits = childDigits; digits != 0; digits &= digits - 1) {
            int child = getFirstChild(node, digits);
            if (getHeight(child) > 0) {
                loadedSum += getDigits(getNode(child)) + UnsafeApi.getByte(getNode(child) + NODE_BYTES - 1);
            }
        }
    }

    /**
     * Visits the levels from {@code minKey} in one walk, numbering them from {@code startCount}. Returns the new count.
     */
    int forEachLevel(long side, int minKey, int startCount, int maxLevelCount, OrderBook.LevelVisitor visitor) {
        int root = UnsafeApi.getInt(BookSide.getRootSlot(side));
        return root == NULL ? startCount : visitLevels(root, side, minKey, startCount, maxLevelCount, visitor);
    }

    private int visitLevels(
            int reference, long side, int minKey, int startCount, int maxLevelCount, OrderBook.LevelVisitor visitor) {
        int count = startCount;
        if (getHeight(reference) == 0) {
            long level = getLeaf(reference);
            if (Level.getKey(level) >= minKey) {
                Level.visitLevel(level, count++, BookSide.toPrice(side, Level.getKey(level)), visitor);
            }
            return count;
        }
        long node = getNode(reference);
        for (int digits = getDigits(node); digits != 0 && count < maxLevelCount; digits &= digits - 1) {
            count = visitLevels(getFirstChild(node, digits), side, minKey, count, maxLevelCount, visitor);
        }
        return count;
    }

    /** Keeps {@link #lowestPath} up to {@code startDepth}, and follows the first children from there. */
    private void extendLowestPath(int startDepth) {
        int depth = startDepth;
        int reference = UnsafeApi.getInt(lowestPath[depth]);
        while (getHeight(reference) > 0) {
            long node = getNode(reference);
            invalidateQuantity(node);
            lowestPath[++depth] = getSlot(node, Integer.numberOfTrailingZeros(getDigits(node)));
            reference = UnsafeApi.getInt(lowestPath[depth]);
        }
        lowestDepth = depth;
    }

    /** Frees the level in {@code slot}, and its parent if one child remains. The two slots are equal for a root. */
    private void unlinkLevel(long parentSlot, long slot, int key) {
        levels.free(getHandle(UnsafeApi.getInt(slot)));
        if (slot == parentSlot) {
            UnsafeApi.putInt(slot, NULL);
            return;
        }
        int parent = UnsafeApi.getInt(parentSlot);
        long node = getNode(parent);
        int digits = getDigits(node) & ~(1 << getDigit(key, getHeight(parent)));
        UnsafeApi.putInt(node + DIGITS_OFFSET, digits);
        if (Integer.bitCount(digits) == 1) {
            UnsafeApi.putInt(parentSlot, getFirstChild(node, digits));
            nodes.free(getHandle(parent));
        }
    }

    private long addLevel(long slot, int key) {
        int handle = levels.allocate();
        long level = levels.getAddress(handle);
        Level.initialize(level, key);
        UnsafeApi.putInt(slot, handle << HEIGHT_BITS);
        return level;
    }

    /**
     * Inserts a node above {@code sibling}, at the highest digit where the keys differ. Returns the slot for
     * {@code key}.
     */
    private long addBranch(long slot, int sibling, int siblingKey, int key) {
        int height = (Integer.SIZE - Integer.numberOfLeadingZeros(key ^ siblingKey) + DIGIT_BITS - 1) / DIGIT_BITS;
        int digit = getDigit(key, height);
        int siblingDigit = getDigit(siblingKey, height);
        int handle = nodes.allocate();
        long node = nodes.getAddress(handle);
        invalidateQuantity(node);
        UnsafeApi.putInt(node + KEY_OFFSET, key);
        UnsafeApi.putInt(node + DIGITS_OFFSET, (1 << digit) | (1 << siblingDigit));
        UnsafeApi.putInt(getSlot(node, siblingDigit), sibling);
        UnsafeApi.putInt(slot, (handle << HEIGHT_BITS) | height);
        return getSlot(node, digit);
    }

    public long getLeaf(int reference) {
        return levels.getAddress(getHandle(reference));
    }

    public long getChildSlot(int reference, int key) {
        return getSlot(getNode(reference), getDigit(key, getHeight(reference)));
    }

    public long getNode(int reference) {
        return nodes.getAddress(getHandle(reference));
    }

    private static int getHandle(int reference) {
        return reference >>> HEIGHT_BITS;
    }

    public static int getHeight(int reference) {
        return reference & MAX_HEIGHT;
    }

    private static int getDigit(int key, int height) {
        return (key >>> ((height - 1) * DIGIT_BITS)) & DIGIT_MASK;
    }

    private static boolean sharesPrefix(long node, int height, int key) {
        return (key ^ UnsafeApi.getInt(node + KEY_OFFSET)) >>> (height * DIGIT_BITS) == 0;
    }

    private static int getDigits(long node) {
        return UnsafeApi.getInt(node + DIGITS_OFFSET);
    }

    public int findChild(int reference, int key) {
        long node = getNode(reference);
        int digit = getDigit(key, getHeight(reference));
        return (getDigits(node) & (1 << digit)) == 0 ? NULL : UnsafeApi.getInt(getSlot(node, digit));
    }

    private static long getSlot(long node, int digit) {
        return node + CHILDREN_OFFSET + (long) digit * Integer.BYTES;
    }

    private static int getFirstChild(long node, int digits) {
        return UnsafeApi.getInt(getSlot(node, Integer.numberOfTrailingZeros(digits)));
    }
}
