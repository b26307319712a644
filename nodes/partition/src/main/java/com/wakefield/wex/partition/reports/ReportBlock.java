package com.wakefield.wex.partition.reports;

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
import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Up to {@link #CAPACITY} consecutive reports of one session. A full block is one record of the output log.
 *
 * <pre>
 * offset  size  field
 *      0     7  position of the session's previous block in the output log
 *      7     1  1 if the reports are encoded by {@link SessionReportCodec}, otherwise 0
 *      8     -  the reports
 * </pre>
 *
 * <p>In the trade log, and on a day that an earlier release began, a report is its fields, compressed by
 * {@link DeltaCodec}. They are 13 words, which leaves four bits of the prefix unused. If the lowest of those is set, a
 * length byte and the report's attributes follow.
 */
public final class ReportBlock {
    public static final int CAPACITY = 128;
    public static final int HEADER_LENGTH = Long.BYTES;
    public static final int MAX_REPORT_LENGTH = createCodec().getMaxEncodedLength() + 1 + Attributes.MAX_REPORT_LENGTH;
    public static final int MAX_LENGTH = HEADER_LENGTH + CAPACITY * MAX_REPORT_LENGTH;

    static final long SESSION_CODEC_FLAG = 1L << 56;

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
     * Encodes the report whose frame is at {@code frameOffset}, and returns its length. Native memory has the previous
     * report's fields at {@code previousAddress}, and {@link #MAX_REPORT_LENGTH} bytes from {@code address}.
     */
    public static int encodeReport(byte[] frames, int frameOffset, long previousAddress, long address) {
        int length = DeltaCodec.encodeReport(frames, frameOffset + Frame.HEADER_LENGTH, previousAddress, address);
        int attributesLength = ReportBatch.getFrameLength(frames, frameOffset) - Reports.MIN_FRAME_LENGTH;
        if (attributesLength == 0) {
            return length;
        }
        UnsafeApi.putByte(address + FLAG_OFFSET, (byte) (UnsafeApi.getByte(address + FLAG_OFFSET) | ATTRIBUTES_FLAG));
        UnsafeApi.putByte(address + length, (byte) attributesLength);
        Objects.checkFromIndexSize(0, attributesLength, Attributes.MAX_REPORT_LENGTH);
        long attributesOffset = BufferUtil.ARRAY_BASE_OFFSET + frameOffset + Reports.MIN_FRAME_LENGTH;
        UnsafeApi.copyMemory(frames, attributesOffset, null, address + length + 1, attributesLength);
        return length + 1 + attributesLength;
    }

    long getPreviousPosition() {
        return buffer.getLong(0, LITTLE_ENDIAN) & ~SESSION_CODEC_FLAG;
    }

    /** Passes each report to {@code listener}. */
    public void decode(DeltaCodec codec, ReportListener listener) {
        new Decoder(codec).decodeBlock(buffer, 0, length, listener);
    }

    /** Decodes blocks in place, without allocation. */
    public static final class Decoder {
        private final ReportEncoder encoder = new ReportEncoder();
        private final UnsafeBuffer frameBuffer = Reports.allocateFrame(encoder);
        private final AttributeDecoder attributes = new AttributeDecoder();
        private final ReportDecoder report = new Frame().wrap(frameBuffer, 0).decode(new ReportDecoder());
        private final SessionReportCodec sessionCodec = new SessionReportCodec();
        private final DeltaCodec codec;

        public Decoder(DeltaCodec codec) {
            this.codec = codec;
        }

        /** {@code buffer} needs {@link #MAX_REPORT_LENGTH} bytes after the block. */
        public void decodeBlock(DirectBuffer buffer, int blockOffset, int length, ReportListener listener) {
            boolean usesSessionCodec = (buffer.getLong(blockOffset, LITTLE_ENDIAN) & SESSION_CODEC_FLAG) != 0;
            codec.reset();
            sessionCodec.reset();
            int offset = blockOffset + HEADER_LENGTH;
            while (offset < blockOffset + length) {
                int attributesLength;
                if (usesSessionCodec) {
                    offset = sessionCodec.decodeFields(buffer, offset, frameBuffer);
                    attributesLength = sessionCodec.getAttributesLength();
                } else {
                    boolean hasAttributes = (buffer.getByte(offset + FLAG_OFFSET) & ATTRIBUTES_FLAG) != 0;
                    offset += codec.decode(buffer, offset, frameBuffer, Frame.HEADER_LENGTH);
                    attributesLength = hasAttributes ? Byte.toUnsignedInt(buffer.getByte(offset++)) : 0;
                }
                attributes.wrap(buffer, offset, attributesLength).setAsPayload(encoder);
                offset += attributesLength;
                listener.onReport(report);
            }
        }
    }
}
