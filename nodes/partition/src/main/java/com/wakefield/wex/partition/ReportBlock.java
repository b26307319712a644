package com.wakefield.wex.partition;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportListener;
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
 *      8     -  the reports, compressed by DeltaCodec
 * </pre>
 */
final class ReportBlock {
    static final int CAPACITY = 128;
    static final int HEADER_LENGTH = Long.BYTES;
    static final int MAX_REPORT_LENGTH = createCodec().getMaxEncodedLength();
    static final int MAX_LENGTH = HEADER_LENGTH + CAPACITY * MAX_REPORT_LENGTH;

    private final UnsafeBuffer buffer;
    private final int length;

    /** Copies a block, with the padding that decoding reads. */
    ReportBlock(DirectBuffer source, int offset, int length) {
        this.length = length;
        buffer = new UnsafeBuffer(new byte[length + MAX_REPORT_LENGTH]);
        buffer.putBytes(0, source, offset, length);
    }

    static DeltaCodec createCodec() {
        return new DeltaCodec(ReportDecoder.BLOCK_LENGTH);
    }

    static ReportBlock copyOf(LogRecord record) {
        return new ReportBlock(record.getBuffer(), record.getPayloadOffset(), record.getPayloadLength());
    }

    long getPreviousPosition() {
        return buffer.getLong(0, LITTLE_ENDIAN);
    }

    /** Passes each report to {@code listener}. */
    void decode(DeltaCodec codec, ReportListener listener) {
        UnsafeBuffer frameBuffer = Frame.allocate(new ReportEncoder());
        ReportDecoder report = new Frame().wrap(frameBuffer, 0).decode(new ReportDecoder());
        codec.reset();
        int offset = HEADER_LENGTH;
        while (offset < length) {
            offset += codec.decode(buffer, offset, frameBuffer, Frame.HEADER_LENGTH);
            listener.onReport(report);
        }
    }
}
