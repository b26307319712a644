package com.wakefield.wex.matching.book;

import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * A circular array of the {@link Level} records of consecutive keys. A level's address follows from its key without a
 * search, and an empty level is all zeros, so it needs no allocation. A bit set of the occupied levels precedes the
 * array, with its words in descending order. {@code window} is the address of this header:
 *
 * <pre>
 * offset  size  field
 *      0     2  capacity in levels: a power of two, or 0 before the array is allocated
 *      2     8  address of the array
 *     10     4  first key
 * </pre>
 */
public final class LevelWindow {
    static final int MIN_CAPACITY = 128;
    public static final int MAX_INITIAL_CAPACITY = 1024;
    public static final int MAX_CAPACITY = 32_768;

    /** {@link Level#BYTES} rounded up, so that no level spans two cache lines. */
    static final long SLOT_BYTES = 32;

    private static final int WORD_SHIFT = 6;
    private static final int CAPACITY_OFFSET = 0;
    private static final int ARRAY_OFFSET = 2;
    private static final int START_KEY_OFFSET = 10;

    private LevelWindow() {}

    /** Gives the window a larger array with the same levels and first key. The old array is not reused. */
    static void allocateArray(long window, NativeMemory memory, int capacity) {
        long bitSetBytes = BitUtil.align(capacity / Byte.SIZE, BitUtil.CACHE_LINE_LENGTH);
        long lengthBytes = bitSetBytes + capacity * SLOT_BYTES;
        long array = memory.allocate(lengthBytes) + bitSetBytes;
        UnsafeApi.setMemory(array - bitSetBytes, lengthBytes, (byte) 0);
        for (int key = findCeilingKey(window, 0); key != BookSide.NO_KEY; key = findCeilingKey(window, key + 1)) {
            long index = key & (capacity - 1L);
            Level.moveOrders(getLevel(window, key), array + index * SLOT_BYTES);
            setBit(getWordAddress(array, index), key);
        }
        UnsafeApi.putChar(window + CAPACITY_OFFSET, (char) capacity);
        UnsafeApi.putLong(window + ARRAY_OFFSET, array);
    }

    static int countOccupiedLevels(long window) {
        int count = 0;
        for (int index = 0; index < getCapacity(window); index += Long.SIZE) {
            count += Long.bitCount(UnsafeApi.getLong(getBitSetWord(window, index)));
        }
        return count;
    }

    static int getCapacity(long window) {
        return UnsafeApi.getChar(window + CAPACITY_OFFSET);
    }

    static int getStartKey(long window) {
        return UnsafeApi.getInt(window + START_KEY_OFFSET);
    }

    /** Returns the first key after the window. */
    static int getEndKey(long window) {
        return getStartKey(window) + getCapacity(window);
    }

    static void setStartKey(long window, int key) {
        UnsafeApi.putInt(window + START_KEY_OFFSET, key);
    }

    public static boolean coversKey(long window, int key) {
        return Integer.toUnsignedLong(key - getStartKey(window)) < getCapacity(window);
    }

    public static long getLevel(long window, int key) {
        return getArray(window) + getIndex(window, key) * SLOT_BYTES;
    }

    /** Returns the address of the word of the bit set that holds {@code key}. */
    public static long getBitSetWord(long window, int key) {
        return getWordAddress(getArray(window), getIndex(window, key));
    }

    static void markOccupied(long window, int key) {
        setBit(getBitSetWord(window, key), key);
    }

    /** Marks the level as empty if {@code orderCount} is 0, without an unpredictable branch. */
    static void updateOccupancy(long window, int key, int orderCount) {
        long word = getBitSetWord(window, key);
        long emptyBit = (orderCount - 1L) >>> (Long.SIZE - 1);
        UnsafeApi.putLong(word, UnsafeApi.getLong(word) & ~(emptyBit << key));
    }

    /** Returns the lowest occupied key that is at least {@code minKey}, or {@link BookSide#NO_KEY}. */
    public static int findCeilingKey(long window, int minKey) {
        int endKey = getEndKey(window);
        for (int key = Math.max(minKey, getStartKey(window)); key < endKey; key = (key | (Long.SIZE - 1)) + 1) {
            long bits = UnsafeApi.getLong(getBitSetWord(window, key)) >>> key;
            if (bits != 0) {
                int occupiedKey = key + Long.numberOfTrailingZeros(bits);
                return occupiedKey < endKey ? occupiedKey : BookSide.NO_KEY;
            }
        }
        return BookSide.NO_KEY;
    }

    private static void setBit(long word, int key) {
        UnsafeApi.putLong(word, UnsafeApi.getLong(word) | (1L << key));
    }

    private static long getWordAddress(long array, long index) {
        return array - Long.BYTES - (index >>> WORD_SHIFT) * Long.BYTES;
    }

    private static long getArray(long window) {
        return UnsafeApi.getLong(window + ARRAY_OFFSET);
    }

    private static long getIndex(long window, int key) {
        return key & (getCapacity(window) - 1L);
    }
}
