package com.wakefield.wex.fix.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.replication.log.OutputAppender;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * The ends of the messages of one {@link MessageStore} block that are longer than their slots. It starts with a 16-bit
 * offset for each slot, which is meaningful only if that slot's message is such a one.
 */
final class OverflowBlock {
    private static final int HEADER_LENGTH = MessageStore.SLOTS_PER_BLOCK * Character.BYTES;

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer(HEADER_LENGTH);
    private int length = HEADER_LENGTH;

    /** Returns the offset of the end of message {@code index}, in the block at {@code blockOffset}. */
    static int findOffset(DirectBuffer block, int blockOffset, long index) {
        return blockOffset + block.getChar(blockOffset + getEntryOffset(index), LITTLE_ENDIAN);
    }

    DirectBuffer getBuffer() {
        return buffer;
    }

    boolean isEmpty() {
        return length == HEADER_LENGTH;
    }

    /** Stores the end of message {@code index}, and returns its offset in {@link #getBuffer}. */
    int add(long index, DirectBuffer source, int offset, int addedLength) {
        buffer.putChar(getEntryOffset(index), (char) length, LITTLE_ENDIAN);
        buffer.putBytes(length, source, offset, addedLength);
        length += addedLength;
        return length - addedLength;
    }

    /** Appends this block to {@code output}, starts the next, and returns its position. */
    long seal(OutputAppender output) {
        long position = output.append(buffer, 0, length);
        buffer.setMemory(0, HEADER_LENGTH, (byte) 0);
        length = HEADER_LENGTH;
        return position;
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeShort(length);
        output.write(buffer.byteArray(), 0, length);
    }

    void readFrom(DataInput input) throws IOException {
        length = input.readUnsignedShort();
        buffer.checkLimit(length);
        input.readFully(buffer.byteArray(), 0, length);
    }

    private static int getEntryOffset(long index) {
        return (int) (index % MessageStore.SLOTS_PER_BLOCK) * Character.BYTES;
    }
}
