package com.wakefield.wex.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Compresses a sequence of similar fixed-size messages, without branches or allocation.
 *
 * <p>A message is read as 64-bit words. Each word is stored as its zigzag-encoded difference from the same word of the
 * previous message, without leading zero bytes. A prefix of four bits per word gives those byte counts. The output is a
 * pure function of the input, which replicas rely on to repair each other's files.
 *
 * <p>An instance either encodes or decodes. Both directions access whole words, so the encoded buffer needs
 * {@link #getMaxEncodedLength()} bytes from the offset of each message.
 */
public final class DeltaCodec {
    private static final int MAX_WORD_COUNT = 16;

    static {
        if (!ByteOrder.nativeOrder().equals(LITTLE_ENDIAN)) {
            throw new UnsupportedOperationException("DeltaCodec requires a little-endian processor");
        }
    }

    private final UnsafeBuffer previous;
    private final int prefixLength;

    /** Creates a codec for messages of {@code messageLength} bytes: a multiple of 8, at most 128. */
    public DeltaCodec(int messageLength) {
        checkMessageLength(messageLength);
        previous = new UnsafeBuffer(new byte[messageLength]);
        prefixLength = getPrefixLength(messageLength);
    }

    public int getMaxEncodedLength() {
        return prefixLength + previous.capacity();
    }

    /** Starts a new sequence. */
    public void reset() {
        previous.setMemory(0, previous.capacity(), (byte) 0);
    }

    /** Encodes the message at {@code messageOffset} and returns its encoded length. */
    public int encode(DirectBuffer message, int messageOffset, MutableDirectBuffer encoded, int encodedOffset) {
        encoded.boundsCheck(encodedOffset, getMaxEncodedLength());
        return encodeWords(
                message,
                messageOffset,
                previous.capacity(),
                previous.byteArray(),
                previous.addressOffset(),
                encoded.byteArray(),
                encoded.addressOffset() + encodedOffset);
    }

    /**
     * Like {@link #encode}, for a caller that keeps the previous message at {@code previousOffset} of the output array.
     */
    public static int encodeInArray(
            DirectBuffer message,
            int messageOffset,
            int messageLength,
            byte[] array,
            int previousOffset,
            int encodedOffset) {
        checkMessageLength(messageLength);
        Objects.checkFromIndexSize(previousOffset, messageLength, array.length);
        Objects.checkFromIndexSize(encodedOffset, getPrefixLength(messageLength) + messageLength, array.length);
        long base = BufferUtil.ARRAY_BASE_OFFSET;
        return encodeWords(
                message, messageOffset, messageLength, array, base + previousOffset, array, base + encodedOffset);
    }

    /** Decodes the message at {@code encodedOffset} and returns its encoded length. */
    public int decode(DirectBuffer encoded, int encodedOffset, MutableDirectBuffer message, int messageOffset) {
        long prefix = encoded.getLong(encodedOffset, LITTLE_ENDIAN);
        int offset = encodedOffset + prefixLength;
        for (int index = 0; index < previous.capacity() / Long.BYTES; index++) {
            int byteCount = (int) (prefix >>> (index * 4)) & 0xf;
            // Two shifts, because Java reduces a shift distance of 64 to 0.
            long mask = ~(-1L << (byteCount * 4) << (byteCount * 4));
            long zigzag = encoded.getLong(offset, LITTLE_ENDIAN) & mask;
            long word = previous.getLong(index * Long.BYTES) + ((zigzag >>> 1) ^ -(zigzag & 1));
            previous.putLong(index * Long.BYTES, word);
            message.putLong(messageOffset + index * Long.BYTES, word, LITTLE_ENDIAN);
            offset += byteCount;
        }
        return offset - encodedOffset;
    }

    /** The callers check the bounds of both arrays, once per message instead of once per word. */
    private static int encodeWords(
            DirectBuffer message,
            int messageOffset,
            int messageLength,
            byte[] previousArray,
            long previousAddress,
            byte[] encodedArray,
            long prefixAddress) {
        message.boundsCheck(messageOffset, messageLength);
        byte[] messageArray = message.byteArray();
        long messageAddress = message.addressOffset() + messageOffset;
        int prefixLength = getPrefixLength(messageLength);
        long address = prefixAddress + prefixLength;
        long prefix = 0;
        for (int offset = 0; offset < messageLength; offset += Long.BYTES) {
            long word = UnsafeApi.getLong(messageArray, messageAddress + offset);
            long difference = word - UnsafeApi.getLong(previousArray, previousAddress + offset);
            long zigzag = (difference << 1) ^ (difference >> 63);
            long byteCount = (Long.SIZE + 7L - Long.numberOfLeadingZeros(zigzag)) >>> 3;
            UnsafeApi.putLong(previousArray, previousAddress + offset, word);
            UnsafeApi.putLong(encodedArray, address, zigzag);
            address += byteCount;
            prefix |= byteCount << (offset >>> 1);
        }
        for (int index = 0; index < prefixLength; index++) {
            UnsafeApi.putByte(encodedArray, prefixAddress + index, (byte) (prefix >>> (index * Byte.SIZE)));
        }
        return (int) (address - prefixAddress);
    }

    private static int getPrefixLength(int messageLength) {
        return (messageLength / Long.BYTES + 1) / 2;
    }

    private static void checkMessageLength(int messageLength) {
        if (messageLength <= 0 || messageLength % Long.BYTES != 0 || messageLength > MAX_WORD_COUNT * Long.BYTES) {
            throw new IllegalArgumentException("messageLength " + messageLength + " is not a multiple of 8 up to 128");
        }
    }
}
