package com.wakefield.wex.protocol;

import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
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
 *
 * <p>A block ends after the fields of some schema version, up to the version of its connection or journal entry. Fields
 * of later versions read as absent. A message with a payload always has the whole block of that version.
 */
public final class Frame {
    public static final int HEADER_LENGTH = 4;

    private static final int LENGTH_BITS = 24;
    private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private DirectBuffer buffer = new UnsafeBuffer();
    private int offset;
    private int header;
    private int version = ProtocolVersion.CURRENT;

    /** Writes a frame header at {@code offset} and wraps {@code encoder} around the block that follows it. */
    public static <T extends MessageEncoderFlyweight> T encode(
            T encoder, MutableDirectBuffer buffer, int offset, int payloadLength) {
        int length = HEADER_LENGTH + encoder.sbeBlockLength() + payloadLength;
        putHeader(buffer, offset, encoder.sbeTemplateId(), length);
        encoder.wrap(buffer, offset + HEADER_LENGTH);
        return encoder;
    }

    /** Returns a buffer that holds exactly one frame, with {@code encoder} wrapped around its zeroed block. */
    public static UnsafeBuffer allocate(MessageEncoderFlyweight encoder) {
        return allocate(encoder, new byte[0]);
    }

    /**
     * Like {@link #allocate(MessageEncoderFlyweight)}, with room for {@code maxPayloadLength} bytes after the frame.
     */
    public static UnsafeBuffer allocateWithRoom(MessageEncoderFlyweight encoder, int maxPayloadLength) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[HEADER_LENGTH + encoder.sbeBlockLength() + maxPayloadLength]);
        encode(encoder, buffer, 0, 0);
        return buffer;
    }

    /** Like {@link #allocate(MessageEncoderFlyweight)}, with a copy of {@code payload} after the block. */
    public static UnsafeBuffer allocate(MessageEncoderFlyweight encoder, byte[] payload) {
        int payloadOffset = HEADER_LENGTH + encoder.sbeBlockLength();
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[payloadOffset + payload.length]);
        encode(encoder, buffer, 0, payload.length);
        buffer.putBytes(payloadOffset, payload);
        return buffer;
    }

    /** Returns one frame with the fields that {@code fieldWriter} sets, up to those of schema {@code version}. */
    public static <T extends MessageEncoderFlyweight> UnsafeBuffer encodeForVersion(
            T encoder, int version, Consumer<T> fieldWriter) {
        UnsafeBuffer buffer = allocate(encoder);
        fieldWriter.accept(encoder);
        int length = HEADER_LENGTH + BlockLengths.getLengths(encoder)[version];
        putHeader(buffer, 0, encoder.sbeTemplateId(), length);
        return new UnsafeBuffer(Arrays.copyOf(buffer.byteArray(), length));
    }

    /** Returns the length of the frame whose header is at {@code offset}. */
    public static int readLength(DirectBuffer buffer, int offset) {
        return decodeLength(buffer.getInt(offset, ByteOrder.LITTLE_ENDIAN));
    }

    public static int decodeLength(int header) {
        return header & LENGTH_MASK;
    }

    /** Returns a frame header as a little-endian integer. Adding to it lengthens the frame. */
    public static int encodeHeader(int type, int length) {
        return (type << LENGTH_BITS) | length;
    }

    /** Sets the version of the connection or journal entry whose frames this view wraps from now on. */
    public Frame setVersion(int version) {
        this.version = version;
        return this;
    }

    public int getVersion() {
        return version;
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
     * @throws ProtocolException if the frame ends inside the fields of a version
     */
    public <T extends MessageDecoderFlyweight> T decode(T decoder) {
        if (hasCurrentBlock(decoder)) {
            decoder.wrap(buffer, offset + HEADER_LENGTH, decoder.sbeBlockLength(), ProtocolVersion.CURRENT);
        } else {
            int[] blockLengths = BlockLengths.getLengths(decoder);
            int blockVersion = findBlockVersion(blockLengths);
            decoder.wrap(buffer, offset + HEADER_LENGTH, blockLengths[blockVersion], blockVersion);
        }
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
        return offset + HEADER_LENGTH + getBlockLength(decoder);
    }

    public int getPayloadLength(MessageDecoderFlyweight decoder) {
        return getLength() - HEADER_LENGTH - getBlockLength(decoder);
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

    private static void putHeader(MutableDirectBuffer buffer, int offset, int type, int length) {
        buffer.putInt(offset, encodeHeader(type, length), ByteOrder.LITTLE_ENDIAN);
    }

    private boolean hasCurrentBlock(MessageDecoderFlyweight decoder) {
        return version == ProtocolVersion.CURRENT && getLength() >= HEADER_LENGTH + decoder.sbeBlockLength();
    }

    private int getBlockLength(MessageDecoderFlyweight decoder) {
        if (hasCurrentBlock(decoder)) {
            return decoder.sbeBlockLength();
        }
        int[] blockLengths = BlockLengths.getLengths(decoder);
        return blockLengths[findBlockVersion(blockLengths)];
    }

    private int findBlockVersion(int[] blockLengths) {
        int length = getLength() - HEADER_LENGTH;
        int blockVersion = version;
        while (blockVersion > 0 && length <= blockLengths[blockVersion - 1] && length < blockLengths[blockVersion]) {
            blockVersion--;
        }
        if (length < blockLengths[blockVersion]) {
            throw new ProtocolException("message type " + getType() + " has length " + getLength()
                    + ", expected at least " + (HEADER_LENGTH + blockLengths[blockVersion]));
        }
        return blockVersion;
    }
}
