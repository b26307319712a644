package com.wakefield.wex.protocol;

import java.nio.ByteOrder;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * A reusable view of one message, on the wire or in a journal entry.
 *
 * <pre>
 * offset  size  field
 *      0     3  length of the frame, this header included (little-endian)
 *      3     1  type: the SBE template ID
 *      4     n  the SBE block
 *    4+n     -  payload, for the messages that have one
 * </pre>
 */
public final class Frame {
    public static final int HEADER_LENGTH = 4;

    private static final int LENGTH_BITS = 24;
    private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private DirectBuffer buffer = new UnsafeBuffer();
    private int offset;
    private int header;

    /** Writes a frame header at {@code offset} and wraps {@code encoder} around the block that follows it. */
    public static <T extends MessageEncoderFlyweight> T encode(
            T encoder, MutableDirectBuffer buffer, int offset, int payloadLength) {
        int length = HEADER_LENGTH + encoder.sbeBlockLength() + payloadLength;
        buffer.putInt(offset, (encoder.sbeTemplateId() << LENGTH_BITS) | length, ByteOrder.LITTLE_ENDIAN);
        encoder.wrap(buffer, offset + HEADER_LENGTH);
        return encoder;
    }

    /** Returns a buffer that holds exactly one frame, with {@code encoder} wrapped around its zeroed block. */
    public static UnsafeBuffer allocate(MessageEncoderFlyweight encoder) {
        return allocate(encoder, new byte[0]);
    }

    /** Like {@link #allocate(MessageEncoderFlyweight)}, with a copy of {@code payload} after the block. */
    public static UnsafeBuffer allocate(MessageEncoderFlyweight encoder, byte[] payload) {
        int payloadOffset = HEADER_LENGTH + encoder.sbeBlockLength();
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[payloadOffset + payload.length]);
        encode(encoder, buffer, 0, payload.length);
        buffer.putBytes(payloadOffset, payload);
        return buffer;
    }

    /** Points this view at the frame whose header is at {@code offset}. */
    public Frame wrap(DirectBuffer buffer, int offset) {
        this.buffer = buffer;
        this.offset = offset;
        this.header = buffer.getInt(offset, ByteOrder.LITTLE_ENDIAN);
        return this;
    }

    /**
     * Wraps {@code decoder} around this frame's block.
     *
     * @throws ProtocolException if the frame is shorter than the block
     */
    public <T extends MessageDecoderFlyweight> T decode(T decoder) {
        if (getPayloadLength(decoder) < 0) {
            throw new ProtocolException("message type " + getType() + " has length " + getLength()
                    + ", expected at least " + (HEADER_LENGTH + decoder.sbeBlockLength()));
        }
        decoder.wrap(buffer, offset + HEADER_LENGTH, decoder.sbeBlockLength(), decoder.sbeSchemaVersion());
        return decoder;
    }

    public int getType() {
        return header >>> LENGTH_BITS;
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    /** Returns the offset of the frame header in {@link #getBuffer()}. */
    public int getOffset() {
        return offset;
    }

    /** Returns the length of the frame, header included. */
    public int getLength() {
        return header & LENGTH_MASK;
    }

    public int getPayloadOffset(MessageDecoderFlyweight decoder) {
        return offset + HEADER_LENGTH + decoder.sbeBlockLength();
    }

    public int getPayloadLength(MessageDecoderFlyweight decoder) {
        return getLength() - HEADER_LENGTH - decoder.sbeBlockLength();
    }

    /** Decodes the payload as UTF-8, with control characters replaced so that the text is safe to log. */
    public String getPayloadText(MessageDecoderFlyweight decoder) {
        String text = buffer.getStringWithoutLengthUtf8(getPayloadOffset(decoder), getPayloadLength(decoder));
        return CONTROL_CHARACTER.matcher(text).replaceAll("?");
    }

    /** Returns the exception to throw when this frame's type is not valid in the receiver's state. */
    public ProtocolException createUnexpectedTypeException() {
        return new ProtocolException("unexpected message type " + getType());
    }
}
