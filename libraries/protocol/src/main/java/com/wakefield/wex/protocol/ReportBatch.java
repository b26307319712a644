package com.wakefield.wex.protocol;

import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A reusable array of consecutive report frames. A report is named by the offset of its frame; the first is at 0.
 * Offsets are not checked, and integers are read in the byte order in which the matcher stores them.
 */
public final class ReportBatch {
    public static final int MAX_REPORT_COUNT = 64;

    /** A batch of at most this length has room for any report. */
    public static final int MAX_FRAME_OFFSET = (MAX_REPORT_COUNT - 1) * Reports.MIN_FRAME_LENGTH;

    /** A writer may store whole words, and so up to seven bytes after the last frame. */
    private final byte[] frames = new byte[MAX_FRAME_OFFSET + Reports.MAX_FRAME_LENGTH + Long.BYTES];

    private final UnsafeBuffer buffer = new UnsafeBuffer(frames);
    private final ReportDecoder decoder = new ReportDecoder();
    private int length;

    /** Returns the array itself. The first {@link #getLength} bytes are the frames. */
    public byte[] getFrames() {
        return frames;
    }

    public int getLength() {
        return length;
    }

    public void setLength(int length) {
        this.length = length;
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getNextOffset(int offset) {
        return offset + getFrameLength(frames, offset);
    }

    public static int getFrameLength(byte[] frames, int offset) {
        return Frame.decodeLength(UnsafeApi.getInt(frames, ARRAY_BASE_OFFSET + offset));
    }

    public static int getSession(byte[] frames, int offset) {
        return UnsafeApi.getInt(
                frames, ARRAY_BASE_OFFSET + offset + Frame.HEADER_LENGTH + ReportDecoder.sessionEncodingOffset());
    }

    /** Returns the wire value of the report's type. */
    public static int getReportType(byte[] frames, int offset) {
        return frames[offset + Frame.HEADER_LENGTH + ReportDecoder.reportTypeEncodingOffset()];
    }

    /** Returns a view that is valid until the next call. */
    public ReportDecoder getReport(int offset) {
        return decoder.wrap(buffer, offset + Frame.HEADER_LENGTH, ReportDecoder.BLOCK_LENGTH, ProtocolVersion.CURRENT);
    }
}
