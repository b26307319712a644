package com.wakefield.wex.protocol;

import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The frame of a report: a block that never changes, and then its {@link Attributes}. Replicas hash and store these
 * bytes, so a new field is an attribute, which no report of an older journal has.
 */
public final class Reports {
    /** The length of a frame without attributes. */
    public static final int MIN_FRAME_LENGTH = Frame.HEADER_LENGTH + ReportEncoder.BLOCK_LENGTH;

    public static final int MAX_FRAME_LENGTH = MIN_FRAME_LENGTH + Attributes.MAX_REPORT_LENGTH;

    private Reports() {}

    /** Returns a buffer with room for any frame, and wraps {@code encoder} around a zeroed one without attributes. */
    public static UnsafeBuffer allocateFrame(ReportEncoder encoder) {
        return Frame.allocateWithRoom(encoder, Attributes.MAX_REPORT_LENGTH);
    }

    /** Returns the length of the frame whose header precedes {@code report}. */
    public static int getFrameLength(ReportDecoder report) {
        return Frame.readLength(report.buffer(), report.offset() - Frame.HEADER_LENGTH);
    }

    public static byte[] copyFrame(ReportDecoder report) {
        byte[] frame = new byte[getFrameLength(report)];
        report.buffer().getBytes(report.offset() - Frame.HEADER_LENGTH, frame);
        return frame;
    }

    /** Returns a new decoder of the report that starts {@code frame}. */
    public static ReportDecoder decodeFrame(byte[] frame) {
        return new Frame().wrap(new UnsafeBuffer(frame), 0).decode(new ReportDecoder());
    }
}
