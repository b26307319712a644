package com.wakefield.wex.matching.book;

import org.agrona.UnsafeApi;

/**
 * Allocates fixed-size records, identified by 32-bit handles. The most recently freed record is reused first, because
 * it is the most likely to be cached.
 */
public class RecordPool extends PagedArray {
    /** The handle of no record. */
    public static final int NULL = 0;

    /** Leaves the high bits of a handle free for the tag in {@link PriceTrie}. */
    public static final int MAX_RECORD_COUNT = (1 << 28) - 1;

    private int highestHandle;
    private int firstFreeHandle = NULL;

    public RecordPool(NativeMemory memory, int recordBytes) {
        super(memory, recordBytes);
    }

    /** Creates a pool in which {@link #NULL} has an address from the start, which branch-free code computes. */
    public static RecordPool createWithNullRecord(NativeMemory memory, int recordBytes) {
        RecordPool pool = new RecordPool(memory, recordBytes);
        pool.extendTo(NULL);
        return pool;
    }

    /** Returns the handle of an uninitialized record. */
    public final int allocate() {
        int handle = firstFreeHandle;
        if (handle == NULL) {
            return allocateUnused();
        }
        firstFreeHandle = UnsafeApi.getInt(getAddress(handle));
        return handle;
    }

    /** Recycles a record, overwriting its first four bytes. */
    public final void free(int handle) {
        UnsafeApi.putInt(getAddress(handle), firstFreeHandle);
        firstFreeHandle = handle;
    }

    /** Returns the highest handle that has ever been allocated, or {@link #NULL}. */
    public final int getHighestHandle() {
        return highestHandle;
    }

    private int allocateUnused() {
        if (highestHandle == MAX_RECORD_COUNT) {
            throw new IllegalStateException("a partition holds at most " + MAX_RECORD_COUNT + " resting orders");
        }
        extendTo(highestHandle + 1);
        return ++highestHandle;
    }
}
