package com.wakefield.wex.checker.digest;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;

/**
 * Encodes numbers in seven bits per byte, lowest first, with the high bit set in all bytes but the last, and compresses
 * them. {@link NumberUnpacker} reads them.
 */
final class NumberPacker {
    static final int BITS_PER_BYTE = 7;
    static final int VALUE_MASK = (1 << BITS_PER_BYTE) - 1;

    private static final int COMPRESSION_LEVEL = 1;

    private byte[] bytes = new byte[64];
    private int length;

    NumberPacker addNumber(long number) {
        long remainder = number;
        for (; (remainder & ~VALUE_MASK) != 0; remainder >>>= BITS_PER_BYTE) {
            addByte(remainder | ~VALUE_MASK);
        }
        addByte(remainder);
        return this;
    }

    /** Adds the count of {@code sequences} and their differences, nearly all of which need one byte. */
    NumberPacker addSequences(long[] sequences) {
        addNumber(sequences.length);
        long previous = 0;
        for (long sequence : sequences) {
            addNumber(sequence - previous);
            previous = sequence;
        }
        return this;
    }

    byte[] compress() {
        return Zstd.compress(Arrays.copyOf(bytes, length), COMPRESSION_LEVEL);
    }

    private void addByte(long value) {
        if (length == bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * length);
        }
        bytes[length++] = (byte) value;
    }
}
