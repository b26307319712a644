package com.wakefield.wex.client.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Writes or reads a short sequence of unsigned LEB128 integers, in a reusable array. It handles eight bytes at once,
 * because a loop over the bytes would mispredict a branch for most integers.
 */
final class VarintCursor {
    private static final int BITS_PER_BYTE = 7;
    private static final int BITS_PER_WORD = BITS_PER_BYTE * Long.BYTES;
    private static final int MAX_INTEGER_LENGTH = 10;
    private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

    private final UnsafeBuffer buffer;
    private final UnsafeBuffer view = new UnsafeBuffer();
    private int offset;
    private int limit;
    private boolean malformed;

    VarintCursor(int capacity) {
        buffer = new UnsafeBuffer(new byte[capacity + 2 * Long.BYTES]);
    }

    /** Starts writing. */
    void clear() {
        offset = 0;
    }

    /** Like {@link #write}, and faster for a field that nearly always fits one byte. */
    void writeSmall(long value) {
        if (value >>> BITS_PER_BYTE == 0) {
            buffer.putByte(offset++, (byte) value);
        } else {
            write(value);
        }
    }

    void write(long value) {
        long remaining = value;
        if (remaining >>> BITS_PER_WORD != 0) {
            buffer.putLong(offset, spreadBits(remaining) | CONTINUATION_BITS, LITTLE_ENDIAN);
            offset += Long.BYTES;
            remaining >>>= BITS_PER_WORD;
        }
        writeWord(spreadBits(remaining));
    }

    private void writeWord(long word) {
        int lastByteShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(word | 1)) & -Byte.SIZE;
        buffer.putLong(offset, word | (CONTINUATION_BITS & ((1L << lastByteShift) - 1)), LITTLE_ENDIAN);
        offset += 1 + lastByteShift / Byte.SIZE;
    }

    /** Writes eight little-endian bytes. */
    void writeFixed(long value) {
        buffer.putLong(offset, value, LITTLE_ENDIAN);
        offset += Long.BYTES;
    }

    /** Writes the bytes of {@code text} up to its NUL padding, with a continuation bit in all but the last. */
    void writeAscii(long text) {
        writeWord(text);
    }

    void writeBytes(DirectBuffer source, int sourceOffset, int length) {
        buffer.putBytes(offset, source, sourceOffset, length);
        offset += length;
    }

    int getOffset() {
        return offset;
    }

    DirectBuffer getBuffer() {
        return buffer;
    }

    DirectBuffer getWrittenBytes() {
        view.wrap(buffer, 0, offset);
        return view;
    }

    /** Starts reading a copy of {@code length} bytes of {@code source}. */
    void load(DirectBuffer source, int sourceOffset, int length) {
        buffer.putBytes(0, source, sourceOffset, length);
        offset = 0;
        limit = length;
        malformed = false;
    }

    /** Returns the next integer, or 0 if it is {@linkplain #isMalformed malformed}. */
    long read() {
        long word = buffer.getLong(offset, LITTLE_ENDIAN);
        long value = gatherBits(word);
        int length = getLength(word);
        if (length > Long.BYTES) {
            long nextWord = buffer.getLong(offset + Long.BYTES, LITTLE_ENDIAN);
            value |= gatherBits(nextWord) << BITS_PER_WORD;
            length = Long.BYTES + getLength(nextWord);
        }
        if (length > MAX_INTEGER_LENGTH || length > limit - offset) {
            malformed = true;
            return 0;
        }
        offset += length;
        return value;
    }

    /** Inverts {@link #writeAscii}. */
    long readAscii() {
        long word = buffer.getLong(offset, LITTLE_ENDIAN);
        int length = getLength(word);
        malformed |= length > Long.BYTES;
        skipBytes(length);
        return clearTrailingBytes(word) & ~CONTINUATION_BITS;
    }

    void skipBytes(long length) {
        if (length < 0 || length > limit - offset) {
            malformed = true;
        } else {
            offset += (int) length;
        }
    }

    boolean hasRemaining() {
        return offset < limit;
    }

    /** Returns whether any integer since {@link #load} was truncated or too long. */
    boolean isMalformed() {
        return malformed;
    }

    /** Returns the number of bytes up to the first without a continuation bit, or 9 if all have one. */
    private static int getLength(long word) {
        return 1 + Long.numberOfTrailingZeros(~word & CONTINUATION_BITS) / Byte.SIZE;
    }

    /** Clears the bytes after the first without a continuation bit. */
    private static long clearTrailingBytes(long word) {
        long endBits = ~word & CONTINUATION_BITS;
        return word & (endBits ^ (endBits - 1));
    }

    /** Distributes the low 56 bits of {@code value} over the low seven bits of each byte. */
    private static long spreadBits(long value) {
        long bits = (value & 0x0fff_ffffL) | ((value & 0x00ff_ffff_f000_0000L) << 4);
        bits = (bits & 0x0000_3fff_0000_3fffL) | ((bits & 0x0fff_c000_0fff_c000L) << 2);
        return (bits & 0x007f_007f_007f_007fL) | ((bits & 0x3f80_3f80_3f80_3f80L) << 1);
    }

    /** Inverts {@link #spreadBits} for the bytes up to the first without a continuation bit. */
    private static long gatherBits(long word) {
        long bits = clearTrailingBytes(word);
        bits = (bits & 0x007f_007f_007f_007fL) | ((bits >>> 1) & 0x3f80_3f80_3f80_3f80L);
        bits = (bits & 0x0000_3fff_0000_3fffL) | ((bits >>> 2) & 0x0fff_c000_0fff_c000L);
        return (bits & 0x0fff_ffffL) | ((bits >>> 4) & 0x00ff_ffff_f000_0000L);
    }
}
