package com.wakefield.wex.partition;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Up to {@link #CAPACITY} consecutive reports of one session. A full block is one record of the output log.
 *
 * <pre>
 * offset  size  field
 *      0     8  position of the session's previous block in the output log
 *      8     -  the reports
 * </pre>
 *
 * <p>A report is its fields, compressed by {@link DeltaCodec}. They are 13 words, which leaves four bits of the prefix
 * unused. If the lowest of those is set, a length byte and the report's attributes follow.
 */
public final class ReportBlock {
    static final int CAPACITY = 128;
    public static final int HEADER_LENGTH = Long.BYTES;
    public static final int MAX_REPORT_LENGTH = createCodec().getMaxEncodedLength() + 1 + Attributes.MAX_REPORT_LENGTH;
    public static final int MAX_LENGTH = HEADER_LENGTH + CAPACITY * MAX_REPORT_LENGTH;

    private static final int FLAG_OFFSET = ReportDecoder.BLOCK_LENGTH / Long.BYTES / 2;
    private static final int ATTRIBUTES_FLAG = 0x10;

    private final UnsafeBuffer buffer;
    private final int length;

    /** Copies a block, with the padding that decoding reads. */
    public ReportBlock(DirectBuffer source, int offset, int length) {
        this.length = length;
        buffer = new UnsafeBuffer(new byte[length + MAX_REPORT_LENGTH]);
        buffer.putBytes(0, source, offset, length);
    }

    public static DeltaCodec createCodec() {
        return new DeltaCodec(ReportDecoder.BLOCK_LENGTH);
    }

    static ReportBlock copyOf(LogRecord record) {
        return new ReportBlock(record.getBuffer(), record.getPayloadOffset(), record.getPayloadLength());
    }

    /**
     * Encodes the report whose frame is at {@code frameOffset} at {@code offset}, and returns its length. {@code array}
     * has the previous report's fields at {@code previousOffset}, and {@link #MAX_REPORT_LENGTH} bytes from
     * {@code offset}.
     */
    public static int encodeReport(byte[] frames, int frameOffset, byte[] array, int previousOffset, int offset) {
        int length = DeltaCodec.encodeReport(frames, frameOffset + Frame.HEADER_LENGTH, array, previousOffset, offset);
        int attributesLength = ReportBatch.getFrameLength(frames, frameOffset) - Reports.MIN_FRAME_LENGTH;
        if (attributesLength == 0) {
            return length;
        }
        array[offset + FLAG_OFFSET] |= ATTRIBUTES_FLAG;
        array[offset + length] = (byte) attributesLength;
        System.arraycopy(frames, frameOffset + Reports.MIN_FRAME_LENGTH, array, offset + length + 1, attributesLength);
        return length + 1 + attributesLength;
    }

    long getPreviousPosition() {
        return buffer.getLong(0, LITTLE_ENDIAN);
    }

    /** Passes each report to {@code listener}. */
    public void decode(DeltaCodec codec, ReportListener listener) {
        ReportEncoder encoder = new ReportEncoder();
        UnsafeBuffer frameBuffer = Reports.allocateFrame(encoder);
        AttributeDecoder attributes = new AttributeDecoder();
        ReportDecoder report = new Frame().wrap(frameBuffer, 0).decode(new ReportDecoder());
        codec.reset();
        int offset = HEADER_LENGTH;
        while (offset < length) {
            boolean hasAttributes = (buffer.getByte(offset + FLAG_OFFSET) & ATTRIBUTES_FLAG) != 0;
            offset += codec.decode(buffer, offset, frameBuffer, Frame.HEADER_LENGTH);
            int attributesLength = hasAttributes ? Byte.toUnsignedInt(buffer.getByte(offset++)) : 0;
            attributes.wrap(buffer, offset, attributesLength).setAsPayload(encoder);
            offset += attributesLength;
            listener.onReport(report);
        }
    }
}
