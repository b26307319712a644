package com.wakefield.wex.fix.state;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;
import com.wakefield.wex.protocol.codec.FixSessionMessageDecoder;
import com.wakefield.wex.replication.log.OutputAppender;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.zip.Checksum;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The messages that one session has been sent, by MsgSeqNum. Each takes a slot: its creation time, then its frame. The
 * newest block of slots is in memory. Each full block is one record of the output log, so a resend reads only its own
 * session's data.
 */
public final class MessageStore {
    /** The offset of the frame in a slot. */
    static final int FRAME_OFFSET = Long.BYTES;

    private static final int SLOT_LENGTH = FRAME_OFFSET
            + Frame.HEADER_LENGTH
            + Math.max(FixOrderMessageDecoder.BLOCK_LENGTH, FixSessionMessageDecoder.BLOCK_LENGTH);
    private static final int SLOTS_PER_BLOCK = 128;

    /** The length of a block, which is the payload of its record. */
    static final int BLOCK_LENGTH = SLOTS_PER_BLOCK * SLOT_LENGTH;

    private final UnsafeBuffer openBlock = new UnsafeBuffer(new byte[BLOCK_LENGTH]);
    private final LongTable positionsByBlockNumber;
    private long nextSeqNum = 1;

    MessageStore(Arena arena, long hashSeed) {
        positionsByBlockNumber = LongTable.createMap(arena, hashSeed);
    }

    /** Returns the offset of the slot of {@code seqNum} in its block. */
    static int getSlotOffset(long seqNum) {
        return (int) (seqNum % SLOTS_PER_BLOCK) * SLOT_LENGTH;
    }

    long getNextSeqNum() {
        return nextSeqNum;
    }

    boolean isInOpenBlock(long seqNum) {
        return getBlockNumber(seqNum) == getBlockNumber(nextSeqNum);
    }

    DirectBuffer getOpenBlock() {
        return openBlock;
    }

    /** Returns the output log position of the full block that holds {@code seqNum}. */
    long getBlockPosition(long seqNum) {
        return positionsByBlockNumber.get(getBlockNumber(seqNum));
    }

    void append(Frame message, long timestampNs, OutputAppender output, Checksum stateChecksum) {
        long seqNum = nextSeqNum++;
        int offset = getSlotOffset(seqNum);
        openBlock.putLong(offset, timestampNs);
        openBlock.putBytes(offset + FRAME_OFFSET, message.getBuffer(), message.getOffset(), message.getLength());
        stateChecksum.update(openBlock.byteArray(), offset, SLOT_LENGTH);
        if (!isInOpenBlock(seqNum)) {
            positionsByBlockNumber.put(getBlockNumber(seqNum), output.append(openBlock, 0, BLOCK_LENGTH));
        }
    }

    void resetSeqNum() {
        nextSeqNum = 1;
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(nextSeqNum);
        output.write(openBlock.byteArray());
        positionsByBlockNumber.writeTo(output);
    }

    void readFrom(DataInput input) throws IOException {
        nextSeqNum = input.readLong();
        input.readFully(openBlock.byteArray());
        positionsByBlockNumber.readFrom(input);
    }

    private static long getBlockNumber(long seqNum) {
        return seqNum / SLOTS_PER_BLOCK + 1;
    }
}
