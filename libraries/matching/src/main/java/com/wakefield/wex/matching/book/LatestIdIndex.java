package com.wakefield.wex.matching.book;

import java.util.concurrent.ThreadLocalRandom;
import org.agrona.UnsafeApi;
import org.agrona.collections.IntArrayList;

/**
 * Finds one session's replaced orders by their latest IDs.
 *
 * <p>A session's IDs increase, so a replace only appends an entry to a sorted array, and closing an order removes none.
 * An entry is valid while the record that it names still has its ID. The others are removed in bounded steps, while
 * there are over twice as many entries as open orders. The array consists of native chunks, from a pool that all
 * sessions share. No report depends on the steps, and a snapshot does not hold this index.
 *
 * <pre>
 * offset  size  field of an entry
 *      0     8  order ID
 *      8     4  handle of the order
 * </pre>
 */
public final class LatestIdIndex {
    private static final int HANDLE_OFFSET = 8;
    private static final int ENTRY_BYTES = 12;
    private static final int CHUNK_SHIFT = 6;
    private static final int ENTRIES_PER_CHUNK = 1 << CHUNK_SHIFT;

    public static final int CHUNK_BYTES = ENTRIES_PER_CHUNK * ENTRY_BYTES;

    /** Two entries, and a third of one for those that become invalid during a compaction. */
    public static final int MAX_BYTES_PER_ORDER = 7 * ENTRY_BYTES / 3;

    /** The records of one step are read together, which overlaps their cache misses. */
    private static final int ENTRIES_PER_STEP = 16;

    private final int session;
    private final RecordPool orders;
    private final RecordPool chunks;
    private final IntArrayList chunkHandles = new IntArrayList();
    private int size;

    // During a compaction, the entries from writeIndex up to readIndex, exclusive, are unused. Otherwise both are 0.
    private int writeIndex;
    private int readIndex;

    /** {@code chunks} has records of {@link #CHUNK_BYTES}. */
    public LatestIdIndex(int session, RecordPool orders, RecordPool chunks) {
        this.session = session;
        this.orders = orders;
        this.chunks = chunks;
    }

    public int getEntryCount() {
        return size;
    }

    /** Adds the order {@code handle}. Call {@link #sortEntries} next, unless {@code orderId} is the highest so far. */
    public void addOrder(long orderId, int handle) {
        if (size >>> CHUNK_SHIFT == chunkHandles.size()) {
            chunkHandles.addInt(chunks.allocate());
        }
        setEntry(getEntry(size++), orderId, handle);
    }

    /** Call this after each replace, and after each order of the session that closes. */
    public void compactIfDue(int openOrderCount) {
        if (size > 2 * openOrderCount + ENTRIES_PER_CHUNK) {
            runCompactionStep();
        }
    }

    /** Returns the handle of the open order that a replace has given {@code orderId} last, or {@code NULL}. */
    public int findOrder(long orderId) {
        boolean isUnread = readIndex < size && orderId >= getOrderId(readIndex);
        int lowIndex = isUnread ? readIndex : 0;
        int highIndex = (isUnread ? size : writeIndex) - 1;
        while (lowIndex <= highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            long entryOrderId = getOrderId(index);
            if (entryOrderId == orderId) {
                int handle = getHandle(getEntry(index));
                return isValid(orderId, handle) ? handle : RecordPool.NULL;
            } else if (entryOrderId < orderId) {
                lowIndex = index + 1;
            } else {
                highIndex = index - 1;
            }
        }
        return RecordPool.NULL;
    }

    /** Sorts in place, so that reading a snapshot needs no heap for it. */
    public void sortEntries() {
        sortRange(0, size - 1);
    }

    /** Quicksort, with a random pivot so that no member can choose its worst case. */
    private void sortRange(int firstIndex, int lastIndex) {
        if (firstIndex >= lastIndex) {
            return;
        }
        long pivot = getOrderId(ThreadLocalRandom.current().nextInt(firstIndex, lastIndex + 1));
        int lowIndex = firstIndex;
        int highIndex = lastIndex;
        while (lowIndex <= highIndex) {
            if (getOrderId(lowIndex) < pivot) {
                lowIndex++;
            } else if (getOrderId(highIndex) > pivot) {
                highIndex--;
            } else {
                swapEntries(getEntry(lowIndex++), getEntry(highIndex--));
            }
        }
        sortRange(firstIndex, highIndex);
        sortRange(lowIndex, lastIndex);
    }

    private void runCompactionStep() {
        for (int endIndex = Math.min(size, readIndex + ENTRIES_PER_STEP); readIndex < endIndex; readIndex++) {
            long entry = getEntry(readIndex);
            long orderId = UnsafeApi.getLong(entry);
            int handle = getHandle(entry);
            setEntry(getEntry(writeIndex), orderId, handle);
            writeIndex += isValid(orderId, handle) ? 1 : 0;
        }
        if (readIndex == size) {
            size = writeIndex;
            readIndex = 0;
            writeIndex = 0;
            freeUnusedChunks();
        }
    }

    private void freeUnusedChunks() {
        while (chunkHandles.size() > (size >>> CHUNK_SHIFT) + 1) {
            chunks.free(chunkHandles.removeAt(chunkHandles.size() - 1));
        }
        if (chunkHandles.capacity() > 4 * chunkHandles.size() + IntArrayList.INITIAL_CAPACITY) {
            chunkHandles.trimToSize();
        }
    }

    private boolean isValid(long orderId, int handle) {
        long order = orders.getAddress(handle);
        return Order.getOrderId(order) == orderId
                && Order.getSession(order) == session
                && Order.getOpenQuantity(order) > 0;
    }

    private long getEntry(int index) {
        return chunks.getAddress(chunkHandles.getInt(index >>> CHUNK_SHIFT))
                + (index & (ENTRIES_PER_CHUNK - 1L)) * ENTRY_BYTES;
    }

    private long getOrderId(int index) {
        return UnsafeApi.getLong(getEntry(index));
    }

    private static int getHandle(long entry) {
        return UnsafeApi.getInt(entry + HANDLE_OFFSET);
    }

    private static void setEntry(long entry, long orderId, int handle) {
        UnsafeApi.putLong(entry, orderId);
        UnsafeApi.putInt(entry + HANDLE_OFFSET, handle);
    }

    private static void swapEntries(long first, long second) {
        long orderId = UnsafeApi.getLong(first);
        int handle = getHandle(first);
        setEntry(first, UnsafeApi.getLong(second), getHandle(second));
        setEntry(second, orderId, handle);
    }
}
