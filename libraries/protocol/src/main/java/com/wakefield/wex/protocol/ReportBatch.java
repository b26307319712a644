package com.wakefield.wex.protocol;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** A reusable array of consecutive report frames, whose headers are already encoded. */
public final class ReportBatch {
    public static final int CAPACITY = 64;
    public static final int FRAME_LENGTH = Frame.HEADER_LENGTH + ReportEncoder.BLOCK_LENGTH;

    private final byte[] frames = new byte[CAPACITY * FRAME_LENGTH];
    private final ReportDecoder[] decoders = new ReportDecoder[CAPACITY];
    private int size;

    public ReportBatch() {
        UnsafeBuffer buffer = new UnsafeBuffer(frames);
        for (int index = 0; index < CAPACITY; index++) {
            Frame.encode(new ReportEncoder(), buffer, index * FRAME_LENGTH, 0);
            decoders[index] = new Frame().wrap(buffer, index * FRAME_LENGTH).decode(new ReportDecoder());
        }
    }

    /** Returns the array itself. The first {@link #getLength} bytes are the frames. */
    public byte[] getFrames() {
        return frames;
    }

    public int getLength() {
        return size * FRAME_LENGTH;
    }

    public int size() {
        return size;
    }

    public void setSize(int size) {
        this.size = size;
    }

    public ReportDecoder getReport(int index) {
        return decoders[index];
    }
}
