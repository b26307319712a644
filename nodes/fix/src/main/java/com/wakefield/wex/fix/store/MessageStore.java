package com.wakefield.wex.fix.store;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;
import com.wakefield.wex.protocol.codec.FixSessionMessageDecoder;
import com.wakefield.wex.replication.log.OutputAppender;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.Supplier;
import java.util.zip.Checksum;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The messages that one session has been sent, by an index that no sequence reset restarts. Each takes a slot: its
 * creation time, then its frame. The newest block of slots is in memory. Each full block is one record of the output
 * log, so a resend reads only its own session's data.
 *
 * <p>A frame with attributes continues in its block's {@link OverflowBlock}, which is a record of its own unless it is
 * empty.
 *
 * <p>MsgSeqNum 1 is the Logon of the last reset. The reports that the reset repeats follow, and then the later indexes.
 */
public final class MessageStore {
    /** The offset of the frame in a slot. */
    public static final int FRAME_OFFSET = Long.BYTES;

    static final int SLOT_LENGTH = FRAME_OFFSET
            + Frame.HEADER_LENGTH
            + Math.max(FixOrderMessageDecoder.BLOCK_LENGTH, FixSessionMessageDecoder.BLOCK_LENGTH);
    /** The bytes of a frame that its slot holds. */
    static final int MAX_SLOT_FRAME_LENGTH = SLOT_LENGTH - FRAME_OFFSET;

    public static final int SLOTS_PER_BLOCK = 128;
    private static final long FIRST_REPEATED_SEQ_NUM = 2;

    /** The length of a block, which is the payload of its record. */
    public static final int BLOCK_LENGTH = SLOTS_PER_BLOCK * SLOT_LENGTH;

    private final UnsafeBuffer openBlock = new UnsafeBuffer(new byte[BLOCK_LENGTH]);
    private final OverflowBlock openOverflow = new OverflowBlock();

    /** An overflow block has the negated number of its block. */
    private final LongTable positionsByBlockNumber;

    private final Supplier<UnconfirmedReports> reportListFactory;
    private UnconfirmedReports unconfirmedReports;
    private long firstIndex = 1;
    private long nextIndex = 1;

    public MessageStore(Arena arena, long hashSeed) {
        positionsByBlockNumber = LongTable.createMap(arena, hashSeed);
        reportListFactory = () -> new UnconfirmedReports(arena, hashSeed);
        unconfirmedReports = reportListFactory.get();
    }

    /** Returns the offset of the slot of message {@code index} in its block. */
    public static int getSlotOffset(long index) {
        return (int) (index % SLOTS_PER_BLOCK) * SLOT_LENGTH;
    }

    public long getNextSeqNum() {
        return 1 + nextIndex - firstIndex + unconfirmedReports.getRepeatedCount();
    }

    public UnconfirmedReports getUnconfirmedReports() {
        return unconfirmedReports;
    }

    public long getLastIndex() {
        return nextIndex - 1;
    }

    public long getIndex(long seqNum) {
        if (isRepeated(seqNum)) {
            return unconfirmedReports.getRepeatedMessageIndex(seqNum - FIRST_REPEATED_SEQ_NUM);
        }
        return seqNum == 1 ? firstIndex : firstIndex + seqNum - 1 - unconfirmedReports.getRepeatedCount();
    }

    /** Returns whether message {@code seqNum} may have been sent under another number, before a reset. */
    public boolean isPossResend(long seqNum) {
        return isRepeated(seqNum) && unconfirmedReports.isPossResend(seqNum - FIRST_REPEATED_SEQ_NUM);
    }

    public boolean isInOpenBlock(long index) {
        return isSameBlock(index, nextIndex);
    }

    public static boolean isSameBlock(long index, long otherIndex) {
        return getBlockNumber(index) == getBlockNumber(otherIndex);
    }

    public DirectBuffer getOpenBlock() {
        return openBlock;
    }

    /** Returns the output log position of the full block that holds message {@code index}. */
    public long getBlockPosition(long index) {
        return positionsByBlockNumber.get(getBlockNumber(index));
    }

    DirectBuffer getOpenOverflow() {
        return openOverflow.getBuffer();
    }

    long getOverflowPosition(long index) {
        return positionsByBlockNumber.get(-getBlockNumber(index));
    }

    /** Returns the index of the message. */
    public long append(Frame message, long timestampNs, OutputAppender output, Checksum stateChecksum) {
        long index = nextIndex++;
        int offset = getSlotOffset(index);
        openBlock.putLong(offset, timestampNs);
        int slotFrameLength = Math.min(message.getLength(), MAX_SLOT_FRAME_LENGTH);
        openBlock.putBytes(offset + FRAME_OFFSET, message.getBuffer(), message.getOffset(), slotFrameLength);
        stateChecksum.update(openBlock.byteArray(), offset, SLOT_LENGTH);
        int overflowLength = message.getLength() - slotFrameLength;
        if (overflowLength > 0) {
            int overflowOffset =
                    openOverflow.add(index, message.getBuffer(), message.getOffset() + slotFrameLength, overflowLength);
            stateChecksum.update(getOpenOverflow().byteArray(), overflowOffset, overflowLength);
        }
        if (!isInOpenBlock(index)) {
            if (!openOverflow.isEmpty()) {
                positionsByBlockNumber.put(-getBlockNumber(index), openOverflow.seal(output));
            }
            positionsByBlockNumber.put(getBlockNumber(index), output.append(openBlock, 0, BLOCK_LENGTH));
        }
        return index;
    }

    /** Call this just before appending the reply to a Logon. */
    public void onLogon(boolean resetsSeqNum, FixFormat format) {
        if (format == FixFormat.V2) {
            if (resetsSeqNum) {
                nextIndex = 1;
                discardUnconfirmedReports();
            }
            unconfirmedReports.onLogon(false);
        } else {
            firstIndex = resetsSeqNum ? nextIndex : firstIndex;
            unconfirmedReports.onLogon(resetsSeqNum);
        }
    }

    /** Discards what has been listed under {@link FixFormat#V2}, which repeats nothing itself. */
    public void discardUnconfirmedReports() {
        unconfirmedReports.onConfirmation(unconfirmedReports.getEndPosition());
        unconfirmedReports = reportListFactory.get();
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeLong(nextIndex);
        output.write(openBlock.byteArray());
        openOverflow.writeTo(output);
        positionsByBlockNumber.writeTo(output);
        output.writeLong(firstIndex);
        unconfirmedReports.writeTo(output);
    }

    public void readFrom(DataInput input) throws IOException {
        nextIndex = input.readLong();
        input.readFully(openBlock.byteArray());
        openOverflow.readFrom(input);
        positionsByBlockNumber.readFrom(input);
        firstIndex = input.readLong();
        unconfirmedReports.readFrom(input);
    }

    private boolean isRepeated(long seqNum) {
        return seqNum >= FIRST_REPEATED_SEQ_NUM
                && seqNum < FIRST_REPEATED_SEQ_NUM + unconfirmedReports.getRepeatedCount();
    }

    private static long getBlockNumber(long index) {
        return index / SLOTS_PER_BLOCK + 1;
    }
}
