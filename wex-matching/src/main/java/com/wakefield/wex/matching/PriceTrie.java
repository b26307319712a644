package com.wakefield.wex.matching;

import static com.wakefield.wex.matching.RecordPool.NULL;

import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Side;
import org.agrona.UnsafeApi;

/**
 * The levels of one side of a book, ordered from the best price, in a path-compressed trie with 16 children a node.
 *
 * <p>The key is the price's tick number, inverted for bids so that the best price has the lowest key. It has seven
 * hexadecimal digits, which bounds the depth whatever the number of levels and their insertion order. Every node has at
 * least two children, so memory follows the number of levels and not the price range.
 *
 * <p>A reference is a handle followed by three bits of height. Height 0 is a {@link Level}; a node of height {@code h}
 * branches on the {@code h}-th lowest digit.
 *
 * <pre>
 * offset  size  field of a node
 *      0     4  any key with the prefix that the node's descendants share
 *      4     4  bit set of the digits that have a child
 *      8    64  child references, valid only for those digits
 * </pre>
 */
final class PriceTrie {
    static final int NODE_BYTES = 72;

    private static final int KEY_OFFSET = 0;
    private static final int DIGITS_OFFSET = 4;
    private static final int CHILDREN_OFFSET = 8;
    private static final int DIGIT_BITS = 4;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;
    private static final int HEIGHT_BITS = 3;
    private static final int MAX_HEIGHT = (1 << HEIGHT_BITS) - 1;
    private static final int MAX_KEY = (1 << (MAX_HEIGHT * DIGIT_BITS)) - 1;

    /** Stands for {@link #root} where the address of a reference is expected. */
    private static final long ROOT_SLOT = 0;

    private final RecordPool nodes;
    private final RecordPool levels;
    private final int keyInversion;
    private int root = NULL;

    PriceTrie(RecordPool nodes, RecordPool levels, Side side) {
        this.nodes = nodes;
        this.levels = levels;
        keyInversion = side == Side.BUY ? MAX_KEY : 0;
    }

    /** Returns the handle of the level at {@code price}, which is added if there is none. */
    int findOrAddLevel(int price) {
        int key = toKey(price);
        long slot = ROOT_SLOT;
        int reference = root;
        if (reference == NULL) {
            return addLevel(slot, price);
        }
        for (int height = getHeight(reference); height > 0; height = getHeight(reference)) {
            long node = getNode(reference);
            int nodeKey = UnsafeApi.getInt(node + KEY_OFFSET);
            if ((key ^ nodeKey) >>> (height * DIGIT_BITS) != 0) {
                return addLevel(addBranch(slot, reference, nodeKey, key), price);
            }
            int digit = getDigit(key, height);
            int digits = getDigits(node);
            slot = getSlot(node, digit);
            if ((digits & (1 << digit)) == 0) {
                UnsafeApi.putInt(node + DIGITS_OFFSET, digits | (1 << digit));
                return addLevel(slot, price);
            }
            reference = UnsafeApi.getInt(slot);
        }
        int levelHandle = getHandle(reference);
        int levelPrice = Level.getPrice(levels.getAddress(levelHandle));
        return levelPrice == price ? levelHandle : addLevel(addBranch(slot, reference, toKey(levelPrice), key), price);
    }

    /** Removes and frees the level at {@code price}, which must exist. */
    void removeLevel(int price) {
        int key = toKey(price);
        long parentSlot = ROOT_SLOT;
        int parent = NULL;
        long slot = ROOT_SLOT;
        int reference = root;
        while (getHeight(reference) > 0) {
            parentSlot = slot;
            parent = reference;
            slot = getSlot(getNode(parent), getDigit(key, getHeight(parent)));
            reference = UnsafeApi.getInt(slot);
        }
        levels.free(getHandle(reference));
        if (parent == NULL) {
            root = NULL;
            return;
        }
        long node = getNode(parent);
        int digits = getDigits(node) & ~(1 << getDigit(key, getHeight(parent)));
        UnsafeApi.putInt(node + DIGITS_OFFSET, digits);
        if (Integer.bitCount(digits) == 1) {
            setReference(parentSlot, getFirstChild(node, digits));
            nodes.free(getHandle(parent));
        }
    }

    /** Returns the handle of the level after the one at {@code price}, which must exist, or {@code NULL}. */
    int findNextLevel(int price) {
        int key = toKey(price);
        int successor = NULL;
        int reference = root;
        while (getHeight(reference) > 0) {
            long node = getNode(reference);
            int digit = getDigit(key, getHeight(reference));
            int higherDigits = getDigits(node) & (-2 << digit);
            if (higherDigits != 0) {
                successor = getFirstChild(node, higherDigits);
            }
            reference = UnsafeApi.getInt(getSlot(node, digit));
        }
        while (getHeight(successor) > 0) {
            long node = getNode(successor);
            successor = getFirstChild(node, getDigits(node));
        }
        return getHandle(successor);
    }

    /** Fills {@code handles} with the best levels, without reading their records. Returns how many it found. */
    int collectBestLevels(int[] handles) {
        return root == NULL ? 0 : collectLevels(root, handles, 0);
    }

    private int collectLevels(int reference, int[] handles, int startCount) {
        if (getHeight(reference) == 0) {
            handles[startCount] = getHandle(reference);
            return startCount + 1;
        }
        long node = getNode(reference);
        int count = startCount;
        for (int digits = getDigits(node); digits != 0 && count < handles.length; digits &= digits - 1) {
            count = collectLevels(getFirstChild(node, digits), handles, count);
        }
        return count;
    }

    /** Visits up to {@code maxLevelCount} levels from the best, in one walk of the trie. Returns their number. */
    int forEachLevel(int maxLevelCount, OrderBook.LevelVisitor visitor) {
        return root == NULL || maxLevelCount <= 0 ? 0 : visitLevels(root, 0, maxLevelCount, visitor);
    }

    private int visitLevels(int reference, int startCount, int maxLevelCount, OrderBook.LevelVisitor visitor) {
        if (getHeight(reference) == 0) {
            long level = levels.getAddress(getHandle(reference));
            visitor.onLevel(startCount, Level.getPrice(level), Level.getQuantity(level), Level.getOrderCount(level));
            return startCount + 1;
        }
        long node = getNode(reference);
        int count = startCount;
        for (int digits = getDigits(node); digits != 0 && count < maxLevelCount; digits &= digits - 1) {
            count = visitLevels(getFirstChild(node, digits), count, maxLevelCount, visitor);
        }
        return count;
    }

    private int addLevel(long slot, int price) {
        int handle = levels.allocate();
        Level.initialize(levels.getAddress(handle), price);
        setReference(slot, handle << HEIGHT_BITS);
        return handle;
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
        UnsafeApi.putInt(node + KEY_OFFSET, key);
        UnsafeApi.putInt(node + DIGITS_OFFSET, (1 << digit) | (1 << siblingDigit));
        UnsafeApi.putInt(getSlot(node, siblingDigit), sibling);
        setReference(slot, (handle << HEIGHT_BITS) | height);
        return getSlot(node, digit);
    }

    private void setReference(long slot, int reference) {
        if (slot == ROOT_SLOT) {
            root = reference;
        } else {
            UnsafeApi.putInt(slot, reference);
        }
    }

    int getRoot() {
        return root;
    }

    int toKey(int price) {
        int centTick = Prices.UNITS_PER_DOLLAR + (price - Prices.UNITS_PER_DOLLAR) / Prices.UNITS_PER_CENT;
        return Math.min(price, centTick) ^ keyInversion;
    }

    private long getNode(int reference) {
        return nodes.getAddress(getHandle(reference));
    }

    static int getHandle(int reference) {
        return reference >>> HEIGHT_BITS;
    }

    static int getHeight(int reference) {
        return reference & MAX_HEIGHT;
    }

    static int getDigit(int key, int height) {
        return (key >>> ((height - 1) * DIGIT_BITS)) & DIGIT_MASK;
    }

    private static int getDigits(long node) {
        return UnsafeApi.getInt(node + DIGITS_OFFSET);
    }

    static int findChild(long node, int digit) {
        return (getDigits(node) & (1 << digit)) == 0 ? NULL : UnsafeApi.getInt(getSlot(node, digit));
    }

    static long getSlot(long node, int digit) {
        return node + CHILDREN_OFFSET + (long) digit * Integer.BYTES;
    }

    private static int getFirstChild(long node, int digits) {
        return UnsafeApi.getInt(getSlot(node, Integer.numberOfTrailingZeros(digits)));
    }
}
