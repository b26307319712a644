package com.wakefield.wex.fix.state;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A hash map or set of non-zero keys in an {@link Arena}. It uses extendible hashing: the high bits of a hash select a
 * page through a directory, the low bits a slot by linear probing, and a full page splits in two. So it grows without
 * the pause of a rehash, which at 20 million keys would start an election.
 */
final class LongTable {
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
    static LongTable createSet(Arena arena, long hashSeed) {
        return new LongTable(arena, hashSeed, Long.BYTES);
    }

    static LongTable createMap(Arena arena, long hashSeed) {
        return new LongTable(arena, hashSeed, 2 * Long.BYTES);
    }

    /** The finalizer of SplitMix64. It is part of the snapshot format, so it must not change with a library. */
    static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D0_49BB_1331_11EBL;
        return mixed ^ (mixed >>> 31);
    }

    boolean contains(long key) {
        return findOccupiedSlot(key) != Arena.NULL;
    }

    /** Returns the value of {@code key} in a map, or 0. */
    long get(long key) {
        long slot = findOccupiedSlot(key);
        return slot == Arena.NULL ? 0 : arena.getLong(slot + VALUE_OFFSET);
    }

    void put(long key, long value) {
        arena.putLong(add(key) + VALUE_OFFSET, value);
    }

    /** Adds {@code key} unless it is present, and returns the address of its slot. */
    long add(long key) {
        if (directory.length == 0) {
            directory = new long[] {allocatePage(0)};
        }
        long hash = computeHash(key);
        while (arena.getLong(getPage(hash) + KEY_COUNT_OFFSET) == MAX_KEYS_PER_PAGE) {
            splitPage(hash);
        }
        long page = getPage(hash);
        long slot = getSlot(page, probe(page, hash, key));
        if (arena.getLong(slot) == EMPTY) {
            arena.putLong(slot, key);
            changeKeyCount(page, 1);
        }
        return slot;
    }

    /** Removes {@code key}, which must be in this map. */
    void remove(long key) {
        long hash = computeHash(key);
        long page = getPage(hash);
        int gapIndex = probe(page, hash, key);
        // Moves each later key of the run into the gap, unless its probe starts after the gap.
        for (int index = gapIndex + 1; arena.getLong(getSlot(page, index)) != EMPTY; index++) {
            long slot = getSlot(page, index);
            if (((index - computeHash(arena.getLong(slot))) & SLOT_MASK) >= index - gapIndex) {
                copySlot(slot, getSlot(page, gapIndex));
                gapIndex = index;
            }
        }
        arena.putLong(getSlot(page, gapIndex), EMPTY);
        changeKeyCount(page, -1);
    }

    /**
     * Passes the keys of the page at {@code cursor}, which is 0 at first, and returns the next cursor, or 0 after the
     * last page. Pages only split, so a key that stays in the table between the calls is passed exactly once.
     */
    long scanPage(long cursor, LongConsumer keyConsumer) {
        if (directory.length == 0) {
            return 0;
        }
        long page = getPage(cursor);
        for (int index = 0; index < SLOTS_PER_PAGE; index++) {
            long key = arena.getLong(getSlot(page, index));
            if (key != EMPTY) {
                keyConsumer.accept(key);
            }
        }
        long depth = arena.getLong(page + DEPTH_OFFSET);
        return depth == 0 ? 0 : cursor + (1L << (Long.SIZE - depth));
    }

    long[] listSortedKeys() {
        return Arrays.stream(directory)
                .distinct()
                .flatMap(page ->
                        IntStream.range(0, SLOTS_PER_PAGE).mapToLong(index -> arena.getLong(getSlot(page, index))))
                .filter(key -> key != EMPTY)
                .sorted()
                .toArray();
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(directory.length);
        for (long page : directory) {
            output.writeLong(page);
        }
    }

    void readFrom(DataInput input) throws IOException {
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
        return arena.getLong(slot) == EMPTY ? Arena.NULL : slot;
    }

    /** Returns the index of the slot that holds {@code key}, or of the empty one where it belongs. */
    private int probe(long page, long hash, long key) {
        UnsafeBuffer buffer = arena.getBuffer(page);
        for (int index = (int) hash & SLOT_MASK; ; index++) {
            long slotKey = buffer.getLong(Arena.getOffset(getSlot(page, index)));
            if (slotKey == key || slotKey == EMPTY) {
                return index;
            }
        }
    }

    private void splitPage(long hash) {
        long page = getPage(hash);
        int depth = (int) arena.getLong(page + DEPTH_OFFSET);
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
            if (arena.getLong(slot) != EMPTY) {
                copySlot(slot, add(arena.getLong(slot)));
            }
        }
        arena.free(page, getPageLength());
    }

    private long allocatePage(int depth) {
        long page = arena.allocate(getPageLength());
        arena.putLong(page + DEPTH_OFFSET, depth);
        return page;
    }

    private void copySlot(long source, long destination) {
        for (int offset = 0; offset < slotLength; offset += Long.BYTES) {
            arena.putLong(destination + offset, arena.getLong(source + offset));
        }
    }

    private void changeKeyCount(long page, int difference) {
        arena.putLong(page + KEY_COUNT_OFFSET, arena.getLong(page + KEY_COUNT_OFFSET) + difference);
    }

    private long computeHash(long key) {
        return mixBits(key ^ hashSeed);
    }

    private int getDirectoryIndex(long hash) {
        return (int) (((hash >>> Integer.SIZE) * directory.length) >>> Integer.SIZE);
    }

    private long getPage(long hash) {
        return directory[getDirectoryIndex(hash)];
    }

    private long getSlot(long page, int index) {
        return page + SLOTS_OFFSET + (long) (index & SLOT_MASK) * slotLength;
    }

    private int getPageLength() {
        return SLOTS_OFFSET + SLOTS_PER_PAGE * slotLength;
    }
}
