package com.wakefield.wex.transport;

import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A growable FIFO of fixed-size slots that does not allocate per element. Slots have consecutive sequence numbers, and
 * any slot between the head and the tail can be accessed by its number.
 */
public final class SlotQueue {
    private static final int MAX_IDLE_CAPACITY = 64 * 1024;

    private final int slotLength;
    private final UnsafeBuffer buffer;
    private int slotMask;
    private long headSequence;
    private long tailSequence;
    private long headSequenceAtLastTrim;

    /** The number of a slot at offset 0. An empty queue restarts there, so a mostly empty one uses few cache lines. */
    private long baseSequence;

    /** Creates a queue whose first slot will have the number {@code firstSequence}. */
    public SlotQueue(int slotLength, int initialSlotCount, long firstSequence) {
        int slotCount = BitUtil.findNextPositivePowerOfTwo(initialSlotCount);
        this.slotLength = slotLength;
        this.buffer = new UnsafeBuffer(new byte[slotLength * slotCount]);
        this.slotMask = slotCount - 1;
        this.headSequence = firstSequence;
        this.tailSequence = firstSequence;
    }

    public MutableDirectBuffer getBuffer() {
        return buffer;
    }

    /** Returns the number of the oldest slot. */
    public long getHeadSequence() {
        return headSequence;
    }

    /** Returns the number that the next added slot will have. */
    public long getTailSequence() {
        return tailSequence;
    }

    public int size() {
        return (int) (tailSequence - headSequence);
    }

    public boolean isEmpty() {
        return headSequence == tailSequence;
    }

    /** Returns the offset of slot {@code sequence} in {@link #getBuffer()}, valid until the next {@link #addSlot}. */
    public int getOffset(long sequence) {
        return ((int) (sequence - baseSequence) & slotMask) * slotLength;
    }

    public int getHeadOffset() {
        return getOffset(headSequence);
    }

    /** Adds a slot with unspecified contents and returns its offset. */
    public int addSlot() {
        if (isEmpty()) {
            baseSequence = tailSequence;
        } else if (size() > slotMask) {
            grow();
        }
        return getOffset(tailSequence++);
    }

    /** Removes the {@code count} oldest slots. */
    public void removeSlots(int count) {
        headSequence += Objects.checkIndex(count, size() + 1);
    }

    /** Frees the memory that a burst has left, if the queue has been empty since the previous call. */
    public void trimCapacity() {
        if (headSequenceAtLastTrim == tailSequence && buffer.capacity() > MAX_IDLE_CAPACITY) {
            buffer.wrap(new byte[slotLength]);
            slotMask = 0;
        }
        headSequenceAtLastTrim = headSequence;
    }

    // With the old contents in both halves, every slot is at its offset under the new mask.
    private void grow() {
        int length = buffer.capacity();
        byte[] bytes = new byte[Math.multiplyExact(2, length)];
        buffer.getBytes(0, bytes, 0, length);
        buffer.getBytes(0, bytes, length, length);
        buffer.wrap(bytes);
        slotMask = 2 * slotMask + 1;
    }
}
