package com.wakefield.wex.fix.memory;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;

/**
 * A hash map or set of non-zero keys in an {@link Arena}. It uses extendible hashing: the high bits of a hash select a
 * page through a directory, the low bits a slot by linear probing, and a full page splits in two. So it grows without
 * the pause of a rehash, which at 20 million keys would start an election.
 */
public final class LongTable {
    private static final int SLOTS_PER_PAGE = 256;
    private static final int SLOT_MASK = SLOTS_PER_PAGE - 1;
    private static final int MAX_KEYS_PER_PAGE = 208;
    private static final int DEPTH_OFFSET = 0;
    private static final int KEY_COUNT_OFFSET = 8;
    private static final int SLOTS_OFFSET = 16;
    private static final int VALUE_OFFSET = Long.BYTES;
    private static final long EMPTY = 0;

    private final Arena arena;
    private final long hashSeed;
    private final int slotLength;
    private long[] directory = {};

    private LongTable(Arena arena, long hashSeed, int slotLength) {
        this.arena = arena;
        this.hashSeed = hashSeed;
        this.slotLength = slotLength;
    }

    /** {@code hashSeed} is secret, so that a member cannot choose keys that all need the same page. */
    public static LongTable createSet(Arena arena, long hashSeed) {
        return new LongTable(arena, hashSeed, Long.BYTES);
    }

    public static LongTable createMap(Arena arena, long hashSeed) {
        return new LongTable(arena, hashSeed, 2 * Long.BYTES);
    }

    /** The finalizer of SplitMix64. It is part of the snapshot format, so it must not change with a library. */
    public static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D0_49BB_1331_11EBL;
        return mixed ^ (mixed >>> 31);
    }

    public boolean contains(long key) {
        return findOccupiedSlot(key) != Arena.NULL;
    }

    /** Returns the value of {@code key} in a map, or 0. */
    public long get(long key) {
        long slot = findOccupiedSlot(key);
        return slot == Arena.NULL ? 0 : UnsafeApi.getLong(slot + VALUE_OFFSET);
    }

    public void put(long key, long value) {
        UnsafeApi.putLong(add(key) + VALUE_OFFSET, value);
    }

    /** Adds {@code key} unless it is present, and returns a pointer to its slot. */
    public long add(long key) {
        if (directory.length == 0) {
            directory = new long[] {allocatePage(0)};
        }
        long hash = computeHash(key);
        while (UnsafeApi.getLong(getPage(hash) + KEY_COUNT_OFFSET) == MAX_KEYS_PER_PAGE) {
            splitPage(hash);
        }
        long page = getPage(hash);
        long slot = getSlot(page, probe(page, hash, key));
        if (UnsafeApi.getLong(slot) == EMPTY) {
            UnsafeApi.putLong(slot, key);
            changeKeyCount(page, 1);
        }
        return slot;
    }

    /** Removes {@code key}, which must be in this map. */
    public void remove(long key) {
        long hash = computeHash(key);
        long page = getPage(hash);
        int gapIndex = probe(page, hash, key);
        // Moves each later key of the run into the gap, unless its probe starts after the gap.
        for (int index = gapIndex + 1; UnsafeApi.getLong(getSlot(page, index)) != EMPTY; index++) {
            long slot = getSlot(page, index);
            if (((index - computeHash(UnsafeApi.getLong(slot))) & SLOT_MASK) >= index - gapIndex) {
                copySlot(slot, getSlot(page, gapIndex));
                gapIndex = index;
            }
        }
        UnsafeApi.putLong(getSlot(page, gapIndex), EMPTY);
        changeKeyCount(page, -1);
    }

    /**
     * Passes the keys of the page at {@code cursor}, which is 0 at first, and returns the next cursor, or 0 after the
     * last page. Pages only split, so a key that stays in the table between the calls is passed exactly once.
     */
    public long scanPage(long cursor, LongConsumer keyConsumer) {
        if (directory.length == 0) {
            return 0;
        }
        long page = getPage(cursor);
        for (int index = 0; index < SLOTS_PER_PAGE; index++) {
            long key = UnsafeApi.getLong(getSlot(page, index));
            if (key != EMPTY) {
                keyConsumer.accept(key);
            }
        }
        long depth = UnsafeApi.getLong(page + DEPTH_OFFSET);
        return depth == 0 ? 0 : cursor + (1L << (Long.SIZE - depth));
    }

    public long[] listSortedKeys() {
        return Arrays.stream(directory)
                .distinct()
                .map(arena::getPointer)
                .flatMap(page ->
                        IntStream.range(0, SLOTS_PER_PAGE).mapToLong(index -> UnsafeApi.getLong(getSlot(page, index))))
                .filter(key -> key != EMPTY)
                .sorted()
                .toArray();
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeInt(directory.length);
        for (long page : directory) {
            output.writeLong(page);
        }
    }

    public void readFrom(DataInput input) throws IOException {
        directory = new long[input.readInt()];
        for (int index = 0; index < directory.length; index++) {
            directory[index] = input.readLong();
        }
    }

    private long findOccupiedSlot(long key) {
        if (directory.length == 0) {
            return Arena.NULL;
        }
        long hash = computeHash(key);
        long page = getPage(hash);
        long slot = getSlot(page, probe(page, hash, key));
        return UnsafeApi.getLong(slot) == EMPTY ? Arena.NULL : slot;
    }

    /** Returns the index of the slot that holds {@code key}, or of the empty one where it belongs. */
    private int probe(long page, long hash, long key) {
        for (int index = (int) hash & SLOT_MASK; ; index++) {
            long slotKey = UnsafeApi.getLong(getSlot(page, index));
            if (slotKey == key || slotKey == EMPTY) {
                return index;
            }
        }
    }

    private void splitPage(long hash) {
        long pageAddress = directory[getDirectoryIndex(hash)];
        long page = getPage(hash);
        int depth = (int) UnsafeApi.getLong(page + DEPTH_OFFSET);
        if (directory.length == 1 << depth) {
            long[] previous = directory;
            directory = new long[2 * previous.length];
            Arrays.setAll(directory, index -> previous[index / 2]);
        }
        int entryCount = directory.length >> depth;
        int firstIndex = getDirectoryIndex(hash) & -entryCount;
        Arrays.fill(directory, firstIndex, firstIndex + entryCount / 2, allocatePage(depth + 1));
        Arrays.fill(directory, firstIndex + entryCount / 2, firstIndex + entryCount, allocatePage(depth + 1));
        for (int index = 0; index < SLOTS_PER_PAGE; index++) {
            long slot = getSlot(page, index);
            if (UnsafeApi.getLong(slot) != EMPTY) {
                copySlot(slot, add(UnsafeApi.getLong(slot)));
            }
        }
        arena.free(pageAddress, getPageLength());
    }

    private long allocatePage(int depth) {
        long address = arena.allocate(getPageLength());
        arena.putLong(address + DEPTH_OFFSET, depth);
        return address;
    }

    private void copySlot(long source, long destination) {
        for (int offset = 0; offset < slotLength; offset += Long.BYTES) {
            UnsafeApi.putLong(destination + offset, UnsafeApi.getLong(source + offset));
        }
    }

    private void changeKeyCount(long page, int difference) {
        UnsafeApi.putLong(page + KEY_COUNT_OFFSET, UnsafeApi.getLong(page + KEY_COUNT_OFFSET) + difference);
    }

    private long computeHash(long key) {
        return mixBits(key ^ hashSeed);
    }

    private int getDirectoryIndex(long hash) {
        return (int) (((hash >>> Integer.SIZE) * directory.length) >>> Integer.SIZE);
    }

    /** Returns a native pointer. Only the directory holds addresses of the arena. */
    private long getPage(long hash) {
        return arena.getPointer(directory[getDirectoryIndex(hash)]);
    }

    private long getSlot(long page, int index) {
        return page + SLOTS_OFFSET + (long) (index & SLOT_MASK) * slotLength;
    }

    private int getPageLength() {
        return SLOTS_OFFSET + SLOTS_PER_PAGE * slotLength;
    }
}
