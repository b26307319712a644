package com.wakefield.wex.matching.book;

import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.agrona.collections.LongArrayList;

/** Owns the native memory of one engine. Blocks are never freed one by one: their users recycle them. */
public final class NativeMemory implements AutoCloseable {
    private static final long ALIGNMENT = BitUtil.CACHE_LINE_LENGTH;
    private static final long SLAB_BYTES = 4096;

    private final LongArrayList allocations = new LongArrayList();
    private long allocatedBytes;
    private long reservedAddress;
    private long reservedBytes;
    private long slabAddress;
    private long slabFreeBytes;

    /** Returns the address of an uninitialized block that starts on a cache line. */
    long allocate(long lengthBytes) {
        long alignedBytes = BitUtil.align(lengthBytes, ALIGNMENT);
        if (alignedBytes > reservedBytes) {
            return allocateFromSystem(alignedBytes);
        }
        long address = reservedAddress;
        reservedAddress += alignedBytes;
        reservedBytes -= alignedBytes;
        return address;
    }

    /** Like {@link #allocate}, but small blocks share cache lines. {@code lengthBytes} must be a multiple of 8. */
    public long allocatePacked(long lengthBytes) {
        if (lengthBytes >= ALIGNMENT) {
            return allocate(lengthBytes);
        }
        if (lengthBytes > slabFreeBytes) {
            slabAddress = allocate(SLAB_BYTES);
            slabFreeBytes = SLAB_BYTES;
        }
        slabFreeBytes -= lengthBytes;
        return slabAddress + slabFreeBytes;
    }

    /** Takes the page faults of the next {@code lengthBytes} of blocks now. */
    public void reserve(long lengthBytes) {
        if (lengthBytes > reservedBytes) {
            reservedAddress = allocateFromSystem(lengthBytes);
            reservedBytes = lengthBytes;
            UnsafeApi.setMemory(reservedAddress, lengthBytes, (byte) 0);
        }
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    @Override
    public void close() {
        allocations.forEachOrderedLong(UnsafeApi::freeMemory);
        allocations.clear();
        allocatedBytes = 0;
        reservedBytes = 0;
    }

    private long allocateFromSystem(long lengthBytes) {
        long address = UnsafeApi.allocateMemory(lengthBytes + ALIGNMENT);
        allocations.addLong(address);
        allocatedBytes += lengthBytes + ALIGNMENT;
        return BitUtil.align(address, ALIGNMENT);
    }
}
