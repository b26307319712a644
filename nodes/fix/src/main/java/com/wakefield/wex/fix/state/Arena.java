package com.wakefield.wex.fix.state;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The native memory of a {@link FixState}, so that millions of orders and ClOrdIDs cost the garbage collector nothing.
 * An address is an offset into a sequence of chunks. It stays valid through a snapshot, which is a copy of the chunks.
 */
final class Arena implements AutoCloseable {
    static final long NULL = 0;

    private static final int CHUNK_LENGTH = 1 << 20;

    /** Above the C library's largest threshold for giving an allocation its own mapping. */
    private static final int SLAB_LENGTH = 32 * CHUNK_LENGTH;

    /** As long as the longest allocation. */
    private static final byte[] ZEROS = new byte[8 * 1024];

    private final List<ByteBuffer> slabs = new ArrayList<>();
    private final List<UnsafeBuffer> chunks = new ArrayList<>();
    private final Long2LongHashMap freeListsByLength = new Long2LongHashMap(NULL);
    private long endAddress = Long.BYTES;
    private long netAllocatedBytes;

    /** Returns the address of {@code length} zeroed bytes. */
    long allocate(int length) {
        netAllocatedBytes += length;
        long address = freeListsByLength.remove(length);
        if (address == NULL) {
            return extend(BitUtil.align(length, Long.BYTES));
        }
        if (getLong(address) != NULL) {
            freeListsByLength.put(length, getLong(address));
        }
        // Unsafe.setMemory is a native call, whereas a copy is compiled in line.
        getBuffer(address).putBytes(getOffset(address), ZEROS, 0, length);
        return address;
    }

    void free(long address, int length) {
        netAllocatedBytes -= length;
        putLong(address, freeListsByLength.put(length, address));
    }

    UnsafeBuffer getBuffer(long address) {
        return chunks.get((int) (address / CHUNK_LENGTH));
    }

    /** Returns the offset of {@code address} in {@link #getBuffer}. */
    static int getOffset(long address) {
        return (int) address & (CHUNK_LENGTH - 1);
    }

    long getLong(long address) {
        return getBuffer(address).getLong(getOffset(address));
    }

    void putLong(long address, long value) {
        getBuffer(address).putLong(getOffset(address), value);
    }

    long getUsedBytes() {
        return endAddress;
    }

    /** Returns the bytes that this instance has allocated, less those that it has freed. */
    long getNetAllocatedBytes() {
        return netAllocatedBytes;
    }

    /** Thread-safe. */
    static ByteBuffer allocateSlab() {
        return ByteBuffer.allocateDirect(SLAB_LENGTH);
    }

    /** Returns whether the reserve is running out. An arena that is hardly used needs none. */
    boolean needsSlab() {
        return getCapacity() - endAddress < Math.min(endAddress, SLAB_LENGTH);
    }

    /** Adds {@code slab}, whose length is a multiple of a chunk's, to the reserve. */
    void addSlab(ByteBuffer slab) {
        slabs.add(slab);
        for (int offset = 0; offset < slab.capacity(); offset += CHUNK_LENGTH) {
            chunks.add(new UnsafeBuffer(slab, offset, CHUNK_LENGTH));
        }
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(endAddress);
        LongMaps.write(output, freeListsByLength);
        byte[] bytes = new byte[getUsedLength(0)];
        for (long address = 0; address + Long.BYTES < endAddress; address += CHUNK_LENGTH) {
            getBuffer(address).getBytes(0, bytes);
            output.write(bytes, 0, getUsedLength(address));
        }
    }

    void readFrom(DataInput input) throws IOException {
        endAddress = input.readLong();
        LongMaps.read(input, freeListsByLength);
        while (getCapacity() < endAddress) {
            addSlab(endAddress > CHUNK_LENGTH ? allocateSlab() : ByteBuffer.allocateDirect(CHUNK_LENGTH));
        }
        byte[] bytes = new byte[getUsedLength(0)];
        for (long address = 0; address + Long.BYTES < endAddress; address += CHUNK_LENGTH) {
            input.readFully(bytes, 0, getUsedLength(address));
            getBuffer(address).putBytes(0, bytes, 0, getUsedLength(address));
        }
    }

    @Override
    public void close() {
        slabs.forEach(BufferUtil::free);
        slabs.clear();
        chunks.clear();
    }

    private long extend(int length) {
        if (getOffset(endAddress) + length > CHUNK_LENGTH) {
            endAddress += CHUNK_LENGTH - getOffset(endAddress);
        }
        if (endAddress / CHUNK_LENGTH == chunks.size()) {
            addSlab(ByteBuffer.allocateDirect(CHUNK_LENGTH));
        }
        endAddress += length;
        return endAddress - length;
    }

    private long getCapacity() {
        return (long) chunks.size() * CHUNK_LENGTH;
    }

    private int getUsedLength(long chunkAddress) {
        return (int) Math.min(CHUNK_LENGTH, endAddress - chunkAddress);
    }
}
