package com.wakefield.wex.partition.reports;

import com.wakefield.wex.matching.book.NativeMemory;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.replication.log.OutputAppender;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Each session's unfinished {@link ReportBlock}. Consecutive reports rarely have the same session, so all that a report
 * needs is contiguous, which costs fewer cache misses than a graph of objects. It is native memory, because a young
 * collection would copy the growing blocks of all sessions.
 *
 * <pre>
 * offset  size  field
 *      0     2  offset of the block's end
 *      2     2  number of reports in the block
 *      4   104  the encoder's state, which starts as zeros
 *    108     -  the block
 * </pre>
 */
public final class OpenBlocks implements AutoCloseable {
    private static final int END_OFFSET = 0;
    private static final int COUNT_OFFSET = 2;
    private static final int LAST_REPORT_OFFSET = 4;
    private static final int BLOCK_OFFSET = LAST_REPORT_OFFSET + ReportDecoder.BLOCK_LENGTH;
    private static final int REPORTS_OFFSET = BLOCK_OFFSET + ReportBlock.HEADER_LENGTH;
    private static final int TYPICAL_REPORT_LENGTH = 40;
    private static final int MIN_CAPACITY = 512;

    /** Outgrown memory is not reused, so capacities grow by a large factor. */
    private static final int GROWTH_FACTOR = 4;

    private static final long NO_BLOCK = 0;

    /** Replicas of earlier releases have stored the blocks of the days that they began, and all copies must agree. */
    private static final int SESSION_CODEC_ENTRY_VERSION = 5;

    private final NativeMemory memory = new NativeMemory();
    private final UnsafeBuffer buffer = new UnsafeBuffer();
    private final long[] batchAddresses = new long[ReportBatch.MAX_REPORT_COUNT];
    private long[] addressesBySession = {};
    private int[] capacitiesBySession = {};
    private boolean usesSessionCodec;

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private int loadedSum;

    /** Call this before the reports of {@code entry}. */
    public void onEntry(LogRecord entry) {
        if (entry.getPosition() == 0) {
            usesSessionCodec = entry.getFormatVersion() >= SESSION_CODEC_ENTRY_VERSION;
        }
    }

    /** Loads what {@link #addReport} needs for {@code batch}, in short loops whose cache misses overlap. */
    public void prefetchBlocks(ReportBatch batch) {
        byte[] frames = batch.getFrames();
        long[] addresses = batchAddresses;
        int length = batch.getLength();
        int count = 0;
        int sum = 0;
        for (int offset = 0; offset < length; offset += ReportBatch.getFrameLength(frames, offset)) {
            long address = getAddress(ReportBatch.getSession(frames, offset));
            addresses[count++] = address;
            sum += UnsafeApi.getByte(address);
        }
        for (int index = 0; index < count; index++) {
            long endAddress = addresses[index] + UnsafeApi.getChar(addresses[index] + END_OFFSET);
            sum += UnsafeApi.getByte(endAddress + TYPICAL_REPORT_LENGTH) + UnsafeApi.getByte(endAddress);
        }
        loadedSum += sum;
    }

    /** Returns whether the session's block is now full, and has to be sealed before its next report. */
    public boolean addReport(int session, byte[] frames, int frameOffset) {
        long address = getAddress(session);
        int endOffset = UnsafeApi.getChar(address + END_OFFSET);
        endOffset += usesSessionCodec
                ? SessionReportCodec.encodeReport(
                        frames, frameOffset, address + LAST_REPORT_OFFSET, address + endOffset)
                : ReportBlock.encodeReport(frames, frameOffset, address + LAST_REPORT_OFFSET, address + endOffset);
        int reportCount = UnsafeApi.getChar(address + COUNT_OFFSET) + 1;
        UnsafeApi.putChar(address + END_OFFSET, (char) endOffset);
        UnsafeApi.putChar(address + COUNT_OFFSET, (char) reportCount);
        if (capacitiesBySession[session] < endOffset + ReportBlock.MAX_REPORT_LENGTH) {
            ensureCapacity(session, endOffset);
        }
        return reportCount == ReportBlock.CAPACITY;
    }

    /** Appends the session's block to {@code output}, starts its successor, and returns its position. */
    public long sealBlock(int session, OutputAppender output) {
        wrapBlock(session);
        long position = output.append(buffer, BLOCK_OFFSET, buffer.capacity() - BLOCK_OFFSET);
        startBlock(getAddress(session), position);
        return position;
    }

    public ReportBlock copyBlock(int session) {
        wrapBlock(session);
        return new ReportBlock(buffer, BLOCK_OFFSET, buffer.capacity() - BLOCK_OFFSET);
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeBoolean(usesSessionCodec);
        output.writeInt((int) Arrays.stream(addressesBySession)
                .filter(address -> address != NO_BLOCK)
                .count());
        byte[] bytes = new byte[BLOCK_OFFSET + ReportBlock.MAX_LENGTH];
        for (int session = 0; session < addressesBySession.length; session++) {
            if (addressesBySession[session] != NO_BLOCK) {
                wrapUsedBytes(session);
                buffer.getBytes(0, bytes, 0, buffer.capacity());
                output.writeShort(session);
                output.writeShort(buffer.capacity());
                output.write(bytes, 0, buffer.capacity());
            }
        }
    }

    /** {@code hasCodecFlag} is false for the snapshot of an earlier release. */
    public void readFrom(DataInput input, boolean hasCodecFlag) throws IOException {
        usesSessionCodec = hasCodecFlag && input.readBoolean();
        byte[] bytes = new byte[BLOCK_OFFSET + ReportBlock.MAX_LENGTH];
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            int session = input.readUnsignedShort();
            int endOffset = input.readUnsignedShort();
            input.readFully(bytes, 0, endOffset);
            addSession(session);
            ensureCapacity(session, endOffset);
            buffer.wrap(getAddress(session), endOffset);
            buffer.putBytes(0, bytes, 0, endOffset);
        }
    }

    @Override
    public void close() {
        addressesBySession = new long[0];
        memory.close();
    }

    private long getAddress(int session) {
        if (session >= addressesBySession.length || addressesBySession[session] == NO_BLOCK) {
            addSession(session);
        }
        return addressesBySession[session];
    }

    /** Like {@link #wrapUsedBytes}, with a header that names the codec. */
    private void wrapBlock(int session) {
        wrapUsedBytes(session);
        buffer.putLong(
                BLOCK_OFFSET, buffer.getLong(BLOCK_OFFSET) | (usesSessionCodec ? ReportBlock.SESSION_CODEC_FLAG : 0));
    }

    private void wrapUsedBytes(int session) {
        long address = getAddress(session);
        buffer.wrap(address, UnsafeApi.getChar(address + END_OFFSET));
    }

    private void addSession(int session) {
        if (session >= addressesBySession.length) {
            int length = BitUtil.findNextPositivePowerOfTwo(session + 1);
            addressesBySession = Arrays.copyOf(addressesBySession, length);
            capacitiesBySession = Arrays.copyOf(capacitiesBySession, length);
        }
        addressesBySession[session] = memory.allocatePacked(MIN_CAPACITY);
        capacitiesBySession[session] = MIN_CAPACITY;
        startBlock(addressesBySession[session], 0);
    }

    /** Leaves room for one more report after {@code endOffset}. */
    private void ensureCapacity(int session, int endOffset) {
        int capacity = capacitiesBySession[session];
        while (capacity < endOffset + ReportBlock.MAX_REPORT_LENGTH) {
            capacity *= GROWTH_FACTOR;
        }
        if (capacity > capacitiesBySession[session]) {
            long address = memory.allocatePacked(capacity);
            UnsafeApi.copyMemory(addressesBySession[session], address, capacitiesBySession[session]);
            addressesBySession[session] = address;
            capacitiesBySession[session] = capacity;
        }
    }

    private static void startBlock(long address, long previousBlockPosition) {
        UnsafeApi.setMemory(address, BLOCK_OFFSET, (byte) 0);
        UnsafeApi.putChar(address + END_OFFSET, (char) REPORTS_OFFSET);
        UnsafeApi.putLong(address + BLOCK_OFFSET, previousBlockPosition);
    }
}
