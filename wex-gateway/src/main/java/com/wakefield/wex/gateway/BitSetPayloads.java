package com.wakefield.wex.gateway;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.transport.Connection;
import java.util.BitSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes and decodes the messages whose payload is a bit set. */
final class BitSetPayloads {
    private BitSetPayloads() {}

    static void appendMessage(Connection connection, MessageEncoderFlyweight encoder, BitSet bits) {
        UnsafeBuffer payload = new UnsafeBuffer(bits.toByteArray());
        connection.append(encoder, payload, 0, payload.capacity());
    }

    static BitSet decodePayload(Frame frame, MessageDecoderFlyweight decoder) {
        byte[] payload = new byte[frame.getPayloadLength(frame.decode(decoder))];
        frame.getBuffer().getBytes(frame.getPayloadOffset(decoder), payload);
        return BitSet.valueOf(payload);
    }
}
