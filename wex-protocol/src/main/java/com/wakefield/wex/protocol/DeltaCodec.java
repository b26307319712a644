package com.wakefield.wex.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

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

    private final long[] previousWords;
    private final int prefixLength;

    /** Creates a codec for messages of {@code messageLength} bytes: a multiple of 8, at most 128. */
    public DeltaCodec(int messageLength) {
        if (messageLength <= 0 || messageLength % Long.BYTES != 0 || messageLength > MAX_WORD_COUNT * Long.BYTES) {
            throw new IllegalArgumentException("messageLength " + messageLength + " is not a multiple of 8 up to 128");
        }
        previousWords = new long[messageLength / Long.BYTES];
        prefixLength = (previousWords.length + 1) / 2;
    }

    public int getMaxEncodedLength() {
        return prefixLength + previousWords.length * Long.BYTES;
    }

    /** Starts a new sequence. */
    public void reset() {
        Arrays.fill(previousWords, 0);
    }

    /** Encodes the message at {@code messageOffset} and returns its encoded length. */
    public int encode(DirectBuffer message, int messageOffset, MutableDirectBuffer encoded, int encodedOffset) {
        long prefix = 0;
        int offset = encodedOffset + prefixLength;
        for (int index = 0; index < previousWords.length; index++) {
            long word = message.getLong(messageOffset + index * Long.BYTES, LITTLE_ENDIAN);
            long difference = word - previousWords[index];
            long zigzag = (difference << 1) ^ (difference >> 63);
            int byteCount = (Long.SIZE + 7 - Long.numberOfLeadingZeros(zigzag)) >>> 3;
            previousWords[index] = word;
            encoded.putLong(offset, zigzag, LITTLE_ENDIAN);
            offset += byteCount;
            prefix |= (long) byteCount << (index * 4);
        }
        for (int index = 0; index < prefixLength; index++) {
            encoded.putByte(encodedOffset + index, (byte) (prefix >>> (index * Byte.SIZE)));
        }
        return offset - encodedOffset;
    }

    /** Decodes the message at {@code encodedOffset} and returns its encoded length. */
    public int decode(DirectBuffer encoded, int encodedOffset, MutableDirectBuffer message, int messageOffset) {
        long prefix = encoded.getLong(encodedOffset, LITTLE_ENDIAN);
        int offset = encodedOffset + prefixLength;
        for (int index = 0; index < previousWords.length; index++) {
            int byteCount = (int) (prefix >>> (index * 4)) & 0xf;
            // Two shifts, because Java reduces a shift distance of 64 to 0.
            long mask = ~(-1L << (byteCount * 4) << (byteCount * 4));
            long zigzag = encoded.getLong(offset, LITTLE_ENDIAN) & mask;
            previousWords[index] += (zigzag >>> 1) ^ -(zigzag & 1);
            message.putLong(messageOffset + index * Long.BYTES, previousWords[index], LITTLE_ENDIAN);
            offset += byteCount;
        }
        return offset - encodedOffset;
    }
}
