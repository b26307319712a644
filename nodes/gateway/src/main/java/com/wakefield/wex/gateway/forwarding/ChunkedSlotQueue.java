package com.wakefield.wex.gateway.forwarding;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A FIFO of fixed-size slots in chunks of native memory. On the heap, a long queue would cause copying and garbage
 * collections that pause the gateway for all members.
 */
final class ChunkedSlotQueue {
    private static final int MIN_CHUNK_SLOT_COUNT = 16;
    private static final int MAX_CHUNK_SLOT_COUNT = 1024;

    private final int slotLength;
    private final ArrayDeque<UnsafeBuffer> chunks = new ArrayDeque<>(0);
    private int headOffset;
    private int tailOffset;
    private int size;

    ChunkedSlotQueue(int slotLength) {
        this.slotLength = slotLength;
    }

    int size() {
        return size;
    }

    /** Returns the buffer of the oldest slot, which is valid until that is removed. */
    DirectBuffer getHeadBuffer() {
        return chunks.getFirst();
    }

    int getHeadOffset() {
        return headOffset;
    }

    /** Adds a copy of the slot at {@code offset}. */
    void add(DirectBuffer source, int offset) {
        if (chunks.isEmpty() || tailOffset == chunks.getLast().capacity()) {
            int slotCount = Math.max(MIN_CHUNK_SLOT_COUNT, Math.min(size, MAX_CHUNK_SLOT_COUNT));
            chunks.addLast(new UnsafeBuffer(ByteBuffer.allocateDirect(slotCount * slotLength)));
            tailOffset = 0;
        }
        chunks.getLast().putBytes(tailOffset, source, offset, slotLength);
        tailOffset += slotLength;
        size++;
    }

    void removeHead() {
        size--;
        headOffset += slotLength;
        if (size == 0 || headOffset == chunks.getFirst().capacity()) {
            BufferUtil.free(chunks.removeFirst());
            headOffset = 0;
        }
    }

    /** Removes all slots and frees their memory. */
    void clear() {
        chunks.forEach(BufferUtil::free);
        chunks.clear();
        headOffset = 0;
        size = 0;
    }
}
