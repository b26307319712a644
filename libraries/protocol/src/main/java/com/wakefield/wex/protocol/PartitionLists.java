package com.wakefield.wex.protocol;

import java.nio.ByteOrder;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** A payload of partition numbers, each a uint16. */
public final class PartitionLists {
    private PartitionLists() {}

    public static DirectBuffer encode(int[] partitions) {
        UnsafeBuffer payload = new UnsafeBuffer(new byte[partitions.length * Character.BYTES]);
        for (int index = 0; index < partitions.length; index++) {
            payload.putChar(index * Character.BYTES, (char) partitions[index], ByteOrder.LITTLE_ENDIAN);
        }
        return payload;
    }

    /** Returns the partitions in the payload of {@code frame}, whose block {@code decoder} has decoded. */
    public static int[] decode(Frame frame, MessageDecoderFlyweight decoder) {
        int offset = frame.getPayloadOffset(decoder);
        return IntStream.range(0, frame.getPayloadLength(decoder) / Character.BYTES)
                .map(index -> frame.getBuffer().getChar(offset + index * Character.BYTES, ByteOrder.LITTLE_ENDIAN))
                .toArray();
    }
}
