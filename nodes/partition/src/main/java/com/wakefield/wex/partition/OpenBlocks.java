package com.wakefield.wex.partition;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.replication.log.OutputAppender;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Each session's unfinished {@link ReportBlock}. Consecutive reports rarely have the same session, so all that a report
 * needs is in one array, which costs fewer cache misses than a graph of objects.
 *
 * <pre>
 * offset  size  field
 *      0     2  offset of the block's end
 *      2     2  number of reports in the block
 *      4   104  the fields of the block's last report, or zeros
 *    108     -  the block
 * </pre>
 */
final class OpenBlocks {
    private static final int END_OFFSET = 0;
    private static final int COUNT_OFFSET = 2;
    private static final int LAST_REPORT_OFFSET = 4;
    private static final int BLOCK_OFFSET = LAST_REPORT_OFFSET + ReportDecoder.BLOCK_LENGTH;
    private static final int REPORTS_OFFSET = BLOCK_OFFSET + ReportBlock.HEADER_LENGTH;
    private static final int TYPICAL_REPORT_LENGTH = 56;
    static final int MAX_USED_LENGTH = BLOCK_OFFSET + ReportBlock.MAX_LENGTH + ReportBlock.MAX_REPORT_LENGTH;
    private static final VarHandle CHAR_VIEW = MethodHandles.byteArrayViewVarHandle(char[].class, LITTLE_ENDIAN);

    private final UnsafeBuffer buffer = new UnsafeBuffer();
    private final byte[][] batchArrays = new byte[ReportBatch.MAX_REPORT_COUNT][];
    private byte[][] arraysBySession = new byte[0][];

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private int loadedSum;

    /** Loads what {@link #addReport} needs for {@code batch}, in short loops whose cache misses overlap. */
    void prefetchBlocks(ReportBatch batch) {
        byte[] frames = batch.getFrames();
        byte[][] arrays = batchArrays;
        int length = batch.getLength();
        int count = 0;
        int sum = 0;
        for (int offset = 0; offset < length; offset += ReportBatch.getFrameLength(frames, offset)) {
            byte[] array = getArray(ReportBatch.getSession(frames, offset));
            arrays[count++] = array;
            sum += array[BLOCK_OFFSET - 1] + array[BLOCK_OFFSET / 2];
        }
        for (int index = 0; index < count; index++) {
            byte[] array = arrays[index];
            int endOffset = getField(array, END_OFFSET);
            sum += array[endOffset + TYPICAL_REPORT_LENGTH] + array[endOffset];
        }
        loadedSum += sum;
    }

    /** Returns whether the session's block is now full, and has to be sealed before its next report. */
    boolean addReport(int session, byte[] frames, int frameOffset) {
        byte[] array = getArray(session);
        int endOffset = getField(array, END_OFFSET);
        endOffset += ReportBlock.encodeReport(frames, frameOffset, array, LAST_REPORT_OFFSET, endOffset);
        int reportCount = getField(array, COUNT_OFFSET) + 1;
        setField(array, END_OFFSET, endOffset);
        setField(array, COUNT_OFFSET, reportCount);
        if (array.length < endOffset + ReportBlock.MAX_REPORT_LENGTH) {
            ensureCapacity(session, endOffset);
        }
        return reportCount == ReportBlock.CAPACITY;
    }

    /** Appends the session's block to {@code output}, starts its successor, and returns its position. */
    long sealBlock(int session, OutputAppender output) {
        byte[] array = getArray(session);
        buffer.wrap(array);
        long position = output.append(buffer, BLOCK_OFFSET, getField(array, END_OFFSET) - BLOCK_OFFSET);
        Arrays.fill(array, 0, BLOCK_OFFSET, (byte) 0);
        setField(array, END_OFFSET, REPORTS_OFFSET);
        buffer.putLong(BLOCK_OFFSET, position, LITTLE_ENDIAN);
        return position;
    }

    ReportBlock copyBlock(int session) {
        byte[] array = getArray(session);
        buffer.wrap(array);
        return new ReportBlock(buffer, BLOCK_OFFSET, getField(array, END_OFFSET) - BLOCK_OFFSET);
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(
                (int) Arrays.stream(arraysBySession).filter(Objects::nonNull).count());
        for (int session = 0; session < arraysBySession.length; session++) {
            byte[] array = arraysBySession[session];
            if (array != null) {
                output.writeShort(session);
                output.writeShort(getField(array, END_OFFSET));
                output.write(array, 0, getField(array, END_OFFSET));
            }
        }
    }

    void readFrom(DataInput input) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            int session = input.readUnsignedShort();
            int endOffset = input.readUnsignedShort();
            addSession(session);
            ensureCapacity(session, endOffset);
            input.readFully(getArray(session), 0, endOffset);
        }
    }

    private byte[] getArray(int session) {
        if (session >= arraysBySession.length || arraysBySession[session] == null) {
            addSession(session);
        }
        return arraysBySession[session];
    }

    private void addSession(int session) {
        if (session >= arraysBySession.length) {
            arraysBySession = Arrays.copyOf(arraysBySession, BitUtil.findNextPositivePowerOfTwo(session + 1));
        }
        arraysBySession[session] = new byte[REPORTS_OFFSET + ReportBlock.MAX_REPORT_LENGTH];
        setField(arraysBySession[session], END_OFFSET, REPORTS_OFFSET);
    }

    /** Leaves room for one more report after {@code endOffset}. */
    private void ensureCapacity(int session, int endOffset) {
        int minLength = endOffset + ReportBlock.MAX_REPORT_LENGTH;
        if (arraysBySession[session].length < minLength) {
            arraysBySession[session] =
                    Arrays.copyOf(arraysBySession[session], BitUtil.findNextPositivePowerOfTwo(minLength));
        }
    }

    private static int getField(byte[] array, int offset) {
        return (char) CHAR_VIEW.get(array, offset);
    }

    private static void setField(byte[] array, int offset, int value) {
        CHAR_VIEW.set(array, offset, (char) value);
    }
}
