package com.wakefield.wex.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;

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

    /** Reads this codec's state into the processor's cache, and returns a meaningless value. */
    public long loadCacheLines() {
        return previousWords[0] + previousWords[previousWords.length / 2] + previousWords[previousWords.length - 1];
    }

    /** Starts a new sequence. */
    public void reset() {
        Arrays.fill(previousWords, 0);
    }

    /** Encodes the message at {@code messageOffset} and returns its encoded length. */
    public int encode(DirectBuffer message, int messageOffset, MutableDirectBuffer encoded, int encodedOffset) {
        // One bounds check per message instead of two per word.
        long[] words = previousWords;
        message.boundsCheck(messageOffset, words.length * Long.BYTES);
        encoded.boundsCheck(encodedOffset, getMaxEncodedLength());
        byte[] messageArray = message.byteArray();
        byte[] encodedArray = encoded.byteArray();
        long messageAddress = message.addressOffset() + messageOffset;
        long prefixAddress = encoded.addressOffset() + encodedOffset;
        long address = prefixAddress + prefixLength;
        long prefix = 0;
        for (int index = 0; index < words.length; index++) {
            long word = UnsafeApi.getLong(messageArray, messageAddress + (long) index * Long.BYTES);
            long difference = word - words[index];
            long zigzag = (difference << 1) ^ (difference >> 63);
            long byteCount = (Long.SIZE + 7L - Long.numberOfLeadingZeros(zigzag)) >>> 3;
            words[index] = word;
            UnsafeApi.putLong(encodedArray, address, zigzag);
            address += byteCount;
            prefix |= byteCount << (index * 4);
        }
        for (int index = 0; index < prefixLength; index++) {
            UnsafeApi.putByte(encodedArray, prefixAddress + index, (byte) (prefix >>> (index * Byte.SIZE)));
        }
        return (int) (address - prefixAddress);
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
