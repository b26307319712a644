package com.wakefield.wex.gateway.forwarding;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.transport.SlotQueue;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Stores input frames in the slots of a FIFO. An order with attributes is too long for its slot, and goes to a second
 * FIFO, so that other inputs need no more memory. Its slot has the frame's header and its number in that FIFO.
 */
public final class InputSlots {
    /** The bytes at the start of a slot that this class uses. */
    public static final int FRAME_AREA_LENGTH = BitUtil.align(Requests.INPUT_FRAME_LENGTH, Long.BYTES);

    private static final int LONG_FRAME_SEQUENCE_OFFSET = Long.BYTES;

    private final SlotQueue slots;
    private final SlotQueue longFrames = new SlotQueue(Requests.MAX_INPUT_FRAME_LENGTH, 1, 0);

    /** Only this object may add and remove the slots of {@code slots}. */
    public InputSlots(SlotQueue slots) {
        this.slots = slots;
    }

    /** Adds a slot with a copy of the frame at {@code offset}, and returns the slot's offset. */
    public int addFrame(DirectBuffer source, int offset) {
        int length = Frame.readLength(source, offset);
        int slotOffset = slots.addSlot();
        if (length <= FRAME_AREA_LENGTH) {
            slots.getBuffer().putBytes(slotOffset, source, offset, length);
        } else {
            slots.getBuffer().putBytes(slotOffset, source, offset, Frame.HEADER_LENGTH);
            slots.getBuffer().putLong(slotOffset + LONG_FRAME_SEQUENCE_OFFSET, longFrames.getTailSequence());
            int frameOffset = longFrames.addSlot();
            longFrames.getBuffer().putBytes(frameOffset, source, offset, length);
        }
        return slotOffset;
    }

    public MutableDirectBuffer getFrameBuffer(int slotOffset) {
        return hasLongFrame(slotOffset) ? longFrames.getBuffer() : slots.getBuffer();
    }

    /** Returns the offset of a slot's frame in {@link #getFrameBuffer}. */
    public int getFrameOffset(int slotOffset) {
        return hasLongFrame(slotOffset)
                ? longFrames.getOffset(slots.getBuffer().getLong(slotOffset + LONG_FRAME_SEQUENCE_OFFSET))
                : slotOffset;
    }

    public void removeHead() {
        if (hasLongFrame(slots.getHeadOffset())) {
            longFrames.removeSlots(1);
        }
        slots.removeSlots(1);
    }

    public void clear() {
        slots.removeSlots(slots.size());
        longFrames.removeSlots(longFrames.size());
    }

    public void trimCapacity() {
        slots.trimCapacity();
        longFrames.trimCapacity();
    }

    private boolean hasLongFrame(int slotOffset) {
        return Frame.readLength(slots.getBuffer(), slotOffset) > FRAME_AREA_LENGTH;
    }
}
