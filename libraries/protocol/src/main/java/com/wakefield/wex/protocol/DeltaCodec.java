package com.wakefield.wex.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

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
    private static final int REPORT_PREFIX_LENGTH = getPrefixLength(ReportDecoder.BLOCK_LENGTH);

    /** The prefix of a report whose words all take eight bytes. */
    private static final long MAX_REPORT_PREFIX = 0x8_8888_8888_8888L;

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
        int messageLength = previous.capacity();
        message.boundsCheck(messageOffset, messageLength);
        encoded.boundsCheck(encodedOffset, getMaxEncodedLength());
        byte[] messageArray = message.byteArray();
        byte[] previousArray = previous.byteArray();
        byte[] encodedArray = encoded.byteArray();
        long messageAddress = message.addressOffset() + messageOffset;
        long prefixAddress = encoded.addressOffset() + encodedOffset;
        long address = prefixAddress + prefixLength;
        long prefix = 0;
        for (int offset = 0; offset < messageLength; offset += Long.BYTES) {
            long word = UnsafeApi.getLong(messageArray, messageAddress + offset);
            long zigzag = replacePreviousWord(previousArray, ARRAY_BASE_OFFSET + offset, word);
            long byteCount = (long) Long.BYTES - countLeadingZeroBytes(zigzag);
            UnsafeApi.putLong(encodedArray, address, zigzag);
            address += byteCount;
            prefix |= byteCount << (offset >>> 1);
        }
        for (int index = 0; index < prefixLength; index++) {
            UnsafeApi.putByte(encodedArray, prefixAddress + index, (byte) (prefix >>> (index * Byte.SIZE)));
        }
        return (int) (address - prefixAddress);
    }

    /**
     * Like {@link #encode}, for the fields of a report, and for a caller that keeps the previous ones in native memory
     * at {@code previous}. {@code start} is the native address of {@link #getMaxEncodedLength()} bytes. The JIT
     * compiler does not unroll a loop over the 13 words.
     */
    public static int encodeReport(byte[] source, int reportOffset, long previous, long start) {
        Objects.checkFromIndexSize(reportOffset, ReportDecoder.BLOCK_LENGTH, source.length);
        long report = ARRAY_BASE_OFFSET + reportOffset;
        long zeroCounts = 0;
        zeroCounts = encodeReportWord(source, report, previous, start, 0, zeroCounts);
        zeroCounts = encodeReportWord(source, report, previous, start, 1, zeroCounts);
        zeroCounts = encodeReportWord(source, report, previous, start, 2, zeroCounts);
        zeroCounts = encodeReportWord(source, report, previous, start, 3, zeroCounts);
        zeroCounts = encodeReportWord(source, report, previous, start, 4, zeroCounts);
        zeroCounts = encodeReportWord(source, report, previous, start, 5, zeroCounts);
        zeroCounts = encodeReportWord(source, report, previous, start, 6, zeroCounts);
        zeroCounts = encodeReportWord(source, report, previous, start, 7, zeroCounts);
        zeroCounts = encodeReportWord(source, report, previous, start, 8, zeroCounts);
        zeroCounts = encodeReportWord(source, report, previous, start, 9, zeroCounts);
        zeroCounts = encodeReportWord(source, report, previous, start, 10, zeroCounts);
        zeroCounts = encodeReportWord(source, report, previous, start, 11, zeroCounts);
        zeroCounts = encodeReportWord(source, report, previous, start, 12, zeroCounts);
        long prefix = MAX_REPORT_PREFIX - (zeroCounts >>> Byte.SIZE);
        // Two overlapping stores write its seven bytes.
        UnsafeApi.putInt(start, (int) prefix);
        UnsafeApi.putInt(start + 3, (int) (prefix >>> (3 * Byte.SIZE)));
        return REPORT_PREFIX_LENGTH + ReportDecoder.BLOCK_LENGTH - (int) (zeroCounts & 0xff);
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

    /** {@code zeroCounts} has the omitted bytes so far: their sum in the lowest byte, and then four bits per word. */
    private static long encodeReportWord(
            byte[] source, long report, long previous, long start, int index, long zeroCounts) {
        int offset = index * Long.BYTES;
        long zigzag = replacePreviousWord(null, previous + offset, UnsafeApi.getLong(source, report + offset));
        UnsafeApi.putLong(start - (zeroCounts & 0xff) + (REPORT_PREFIX_LENGTH + offset), zigzag);
        long zeroCount = countLeadingZeroBytes(zigzag);
        return zeroCounts + zeroCount + (zeroCount << (Byte.SIZE + index * 4));
    }

    /**
     * Stores {@code word} at {@code address}, and returns its zigzag-encoded difference from the one that was there.
     */
    private static long replacePreviousWord(byte @Nullable [] array, long address, long word) {
        long difference = word - UnsafeApi.getLong(array, address);
        UnsafeApi.putLong(array, address, word);
        return (difference << 1) ^ (difference >> 63);
    }

    private static int countLeadingZeroBytes(long word) {
        return Long.numberOfLeadingZeros(word) >>> 3;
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
