package com.wakefield.wex.protocol.order;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.OpenOrderEncoder;
import java.util.Arrays;
import org.agrona.ExpandableArrayBuffer;

/** A growing sequence of OpenOrder frames, in which a partition passes on its resting orders. */
public final class OpenOrderRecords {
    public static final int FRAME_LENGTH = Frame.HEADER_LENGTH + OpenOrderEncoder.BLOCK_LENGTH;

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final OpenOrderEncoder encoder = new OpenOrderEncoder();
    private int length;

    /** Returns the encoder of a further frame. */
    public OpenOrderEncoder appendOrder() {
        length += FRAME_LENGTH;
        buffer.checkLimit(length);
        return Frame.encode(encoder, buffer, length - FRAME_LENGTH, 0);
    }

    public int getCount() {
        return length / FRAME_LENGTH;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer.byteArray(), length);
    }
}
