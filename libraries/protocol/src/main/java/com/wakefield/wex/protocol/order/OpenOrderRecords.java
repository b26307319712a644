package com.wakefield.wex.protocol.order;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.OpenOrderDecoder;
import com.wakefield.wex.protocol.codec.OpenOrderEncoder;
import com.wakefield.wex.protocol.codec.OpenOrdersPageDecoder;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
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

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getLength() {
        return length;
    }

    public void clear() {
        length = 0;
    }

    /**
     * Passes each order of an OpenOrdersPage to {@code consumer}.
     *
     * @throws ProtocolException if the payload has a part of an order
     */
    public static void decodePage(Frame page, Consumer<OpenOrderDecoder> consumer) {
        OpenOrdersPageDecoder header = page.decode(new OpenOrdersPageDecoder());
        int payloadLength = page.getPayloadLength(header);
        if (payloadLength % FRAME_LENGTH != 0) {
            throw new ProtocolException("the payload of OpenOrdersPage has " + payloadLength
                    + " bytes, expected a multiple of " + FRAME_LENGTH);
        }
        OpenOrderDecoder order = new OpenOrderDecoder();
        int blockOffset = page.getPayloadOffset(header) + Frame.HEADER_LENGTH;
        for (int offset = 0; offset < payloadLength; offset += FRAME_LENGTH) {
            consumer.accept(order.wrap(
                    page.getBuffer(),
                    blockOffset + offset,
                    OpenOrderDecoder.BLOCK_LENGTH,
                    OpenOrderDecoder.SCHEMA_VERSION));
        }
    }
}
