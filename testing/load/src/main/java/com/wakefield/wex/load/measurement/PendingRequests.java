package com.wakefield.wex.load.measurement;

import com.wakefield.wex.transport.SlotQueue;
import org.agrona.MutableDirectBuffer;

/**
 * What is known of one session's unanswered requests, by their consecutive IDs. The getters read the last one removed.
 */
public final class PendingRequests {
    private static final int INTENDED_TIME_OFFSET = 0;
    private static final int SEND_TIME_OFFSET = 8;
    private static final int TAG_OFFSET = 16;
    private static final int PARTITION_OFFSET = 20;
    private static final int STATE_OFFSET = 22;
    private static final int SLOT_LENGTH = 24;

    private static final byte REMOVED = 0;
    private static final byte ORDER = 1;
    private static final byte CANCEL = 2;

    private final SlotQueue slots;
    private final MutableDirectBuffer buffer;
    private int removedOffset;
    private byte removedState;

    public PendingRequests(long firstRequestId) {
        slots = new SlotQueue(SLOT_LENGTH, 64, firstRequestId);
        buffer = slots.getBuffer();
    }

    public void addNext(long intendedTimeNs, long sendTimeNs, int partition, boolean isCancel, int tag) {
        int offset = slots.addSlot();
        buffer.putLong(offset + INTENDED_TIME_OFFSET, intendedTimeNs);
        buffer.putLong(offset + SEND_TIME_OFFSET, sendTimeNs);
        buffer.putInt(offset + TAG_OFFSET, tag);
        buffer.putShort(offset + PARTITION_OFFSET, (short) partition);
        buffer.putByte(offset + STATE_OFFSET, isCancel ? CANCEL : ORDER);
    }

    /** Removes {@code requestId}. Returns false if it has been removed already. */
    public boolean remove(long requestId) {
        if (requestId < slots.getHeadSequence()) {
            return false;
        }
        removedOffset = slots.getOffset(requestId);
        removedState = buffer.getByte(removedOffset + STATE_OFFSET);
        buffer.putByte(removedOffset + STATE_OFFSET, REMOVED);
        while (!slots.isEmpty() && buffer.getByte(slots.getHeadOffset() + STATE_OFFSET) == REMOVED) {
            slots.removeSlots(1);
        }
        return removedState != REMOVED;
    }

    /** Removes the oldest request if it was sent before {@code timeNs}, and returns whether it did. */
    public boolean removeIfSentBefore(long timeNs) {
        return !slots.isEmpty()
                && buffer.getLong(slots.getHeadOffset() + SEND_TIME_OFFSET) < timeNs
                && remove(slots.getHeadSequence());
    }

    long getIntendedTimeNs() {
        return buffer.getLong(removedOffset + INTENDED_TIME_OFFSET);
    }

    public int getTag() {
        return buffer.getInt(removedOffset + TAG_OFFSET);
    }

    int getPartition() {
        return buffer.getShort(removedOffset + PARTITION_OFFSET);
    }

    boolean isCancel() {
        return removedState == CANCEL;
    }
}
