package com.wakefield.wex.partition;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.replication.log.OutputAppender;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.agrona.BitUtil;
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

    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[HEADER_LENGTH]);
    private int length = HEADER_LENGTH;

    static DeltaCodec createCodec() {
        return new DeltaCodec(ReportDecoder.BLOCK_LENGTH);
    }

    static ReportBlock copyOf(LogRecord record) {
        ReportBlock block = new ReportBlock();
        record.getBuffer()
                .getBytes(record.getPayloadOffset(), block.resize(record.getPayloadLength()), 0, block.length);
        return block;
    }

    long getPreviousPosition() {
        return buffer.getLong(0, LITTLE_ENDIAN);
    }

    int loadCacheLines() {
        byte[] bytes = resize(length);
        return bytes[length] + bytes[length + MAX_REPORT_LENGTH / 2];
    }

    void add(ReportDecoder report, DeltaCodec codec) {
        resize(length);
        length += codec.encode(report.buffer(), report.offset(), buffer, length);
    }

    /** Appends this block to {@code output}, turns it into its empty successor, and returns its position. */
    long seal(OutputAppender output) {
        long position = output.append(buffer, 0, length);
        buffer.putLong(0, position, LITTLE_ENDIAN);
        length = HEADER_LENGTH;
        return position;
    }

    /** Passes each report to {@code listener}. Afterwards, {@code codec} can encode further reports of this block. */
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

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(length);
        output.write(buffer.byteArray(), 0, length);
    }

    void readFrom(DataInput input) throws IOException {
        input.readFully(resize(input.readInt()), 0, length);
    }

    /** Sets the length and returns the backing array, which has room for one more report. */
    private byte[] resize(int newLength) {
        length = newLength;
        if (buffer.capacity() < length + MAX_REPORT_LENGTH) {
            buffer.wrap(
                    Arrays.copyOf(buffer.byteArray(), BitUtil.findNextPositivePowerOfTwo(length + MAX_REPORT_LENGTH)));
        }
        return buffer.byteArray();
    }
}
