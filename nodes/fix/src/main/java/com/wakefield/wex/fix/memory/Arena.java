package com.wakefield.wex.fix.memory;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The native memory of a {@code FixState}, so that millions of orders and ClOrdIDs cost the garbage collector nothing.
 * An address is an offset into a sequence of chunks. It stays valid through a snapshot, which is a copy of the chunks.
 */
public final class Arena implements AutoCloseable {
    public static final long NULL = 0;

    private static final int CHUNK_SHIFT = 20;
    private static final int CHUNK_LENGTH = 1 << CHUNK_SHIFT;

    /** Above the C library's largest threshold for giving an allocation its own mapping. */
    private static final int SLAB_LENGTH = 32 * CHUNK_LENGTH;

    /** As long as the longest allocation. */
    private static final byte[] ZEROS = new byte[8 * 1024];

    private final List<ByteBuffer> slabs = new ArrayList<>();
    private final long[] freeListsByWordCount = new long[ZEROS.length / Long.BYTES + 1];
    private UnsafeBuffer[] chunks = {};
    private long[] chunkPointers = {};
    private long endAddress = Long.BYTES;
    private long netAllocatedBytes;

    /** Returns the address of {@code length} zeroed bytes. */
    public long allocate(int length) {
        netAllocatedBytes += length;
        int wordCount = countWords(length);
        long address = freeListsByWordCount[wordCount];
        if (address == NULL) {
            return extend(wordCount * Long.BYTES);
        }
        freeListsByWordCount[wordCount] = getLong(address);
        // Unsafe.setMemory is a native call, whereas a copy is compiled in line.
        getBuffer(address).putBytes(getOffset(address), ZEROS, 0, wordCount * Long.BYTES);
        return address;
    }

    public void free(long address, int length) {
        netAllocatedBytes -= length;
        putLong(address, freeListsByWordCount[countWords(length)]);
        freeListsByWordCount[countWords(length)] = address;
    }

    public UnsafeBuffer getBuffer(long address) {
        return chunks[getChunkIndex(address)];
    }

    /** Returns the offset of {@code address} in {@link #getBuffer}. */
    public static int getOffset(long address) {
        return (int) address & (CHUNK_LENGTH - 1);
    }

    /** Returns the native address of {@code address}. An allocation is contiguous, and never moves. */
    long getPointer(long address) {
        return chunkPointers[getChunkIndex(address)] + getOffset(address);
    }

    public long getLong(long address) {
        return UnsafeApi.getLong(getPointer(address));
    }

    public void putLong(long address, long value) {
        UnsafeApi.putLong(getPointer(address), value);
    }

    public long getUsedBytes() {
        return endAddress;
    }

    /** Returns the bytes that this instance has allocated, less those that it has freed. */
    public long getNetAllocatedBytes() {
        return netAllocatedBytes;
    }

    /** Thread-safe. */
    public static ByteBuffer allocateSlab() {
        return ByteBuffer.allocateDirect(SLAB_LENGTH);
    }

    /** Returns whether the reserve is running out. An arena that is hardly used needs none. */
    public boolean needsSlab() {
        return getCapacity() - endAddress < Math.min(endAddress, SLAB_LENGTH);
    }

    /** Adds {@code slab}, whose length is a multiple of a chunk's, to the reserve. */
    public void addSlab(ByteBuffer slab) {
        slabs.add(slab);
        int firstIndex = chunks.length;
        chunks = Arrays.copyOf(chunks, firstIndex + slab.capacity() / CHUNK_LENGTH);
        chunkPointers = Arrays.copyOf(chunkPointers, chunks.length);
        for (int index = firstIndex; index < chunks.length; index++) {
            chunks[index] = new UnsafeBuffer(slab, (index - firstIndex) * CHUNK_LENGTH, CHUNK_LENGTH);
            chunkPointers[index] = chunks[index].addressOffset();
        }
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeLong(endAddress);
        for (long address : freeListsByWordCount) {
            output.writeLong(address);
        }
        byte[] bytes = new byte[getUsedLength(0)];
        for (long address = 0; hasAllocations(address); address += CHUNK_LENGTH) {
            getBuffer(address).getBytes(0, bytes);
            output.write(bytes, 0, getUsedLength(address));
        }
    }

    public void readFrom(DataInput input) throws IOException {
        endAddress = input.readLong();
        for (int index = 0; index < freeListsByWordCount.length; index++) {
            freeListsByWordCount[index] = input.readLong();
        }
        while (getCapacity() < endAddress) {
            addSlab(endAddress > CHUNK_LENGTH ? allocateSlab() : ByteBuffer.allocateDirect(CHUNK_LENGTH));
        }
        byte[] bytes = new byte[getUsedLength(0)];
        for (long address = 0; hasAllocations(address); address += CHUNK_LENGTH) {
            input.readFully(bytes, 0, getUsedLength(address));
            getBuffer(address).putBytes(0, bytes, 0, getUsedLength(address));
        }
    }

    @Override
    public void close() {
        slabs.forEach(BufferUtil::free);
        slabs.clear();
        chunks = new UnsafeBuffer[0];
        chunkPointers = new long[0];
    }

    private static int countWords(int length) {
        return BitUtil.align(length, Long.BYTES) / Long.BYTES;
    }

    private static int getChunkIndex(long address) {
        return (int) (address >>> CHUNK_SHIFT);
    }

    private long extend(int length) {
        if (getOffset(endAddress) + length > CHUNK_LENGTH) {
            endAddress += CHUNK_LENGTH - getOffset(endAddress);
        }
        if (getChunkIndex(endAddress) == chunks.length) {
            addSlab(ByteBuffer.allocateDirect(CHUNK_LENGTH));
        }
        endAddress += length;
        return endAddress - length;
    }

    private long getCapacity() {
        return (long) chunks.length * CHUNK_LENGTH;
    }

    /**
     * The first word of the arena is reserved for {@link #NULL}, and an arena without allocations may have no chunk.
     */
    private boolean hasAllocations(long chunkAddress) {
        return Math.max(chunkAddress, Long.BYTES) < endAddress;
    }

    private int getUsedLength(long chunkAddress) {
        return (int) Math.min(CHUNK_LENGTH, endAddress - chunkAddress);
    }
}
