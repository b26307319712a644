package com.wakefield.wex.fix.message;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Processes text in <i>words</i> of eight bytes, with the first character in the lowest byte. An array needs a margin
 * of one word after its text. See journal/fix-cost.md.
 */
final class AsciiWords {
    /** The smallest number whose digits do not fit into a word. */
    static final int NUMBER_LIMIT = 100_000_000;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
    private static final long EVEN_BYTES = 0x00FF_00FF_00FF_00FFL;
    private static final long ZERO_CHARACTERS = '0' * LOW_BITS;

    private AsciiWords() {}

    static long getWord(byte[] bytes, int offset) {
        return (long) WORDS.get(bytes, offset);
    }

    static void putWord(byte[] bytes, int offset, long word) {
        WORDS.set(bytes, offset, word);
    }

    /** Returns the offset of the first {@code value} from {@code start}, or {@code end} if none precedes that. */
    static int findByte(byte[] bytes, int start, int end, char value) {
        for (int offset = start; offset < end; offset += Long.BYTES) {
            long difference = getWord(bytes, offset) ^ (value * LOW_BITS);
            long matches = (difference - LOW_BITS) & ~difference & HIGH_BITS;
            if (matches != 0) {
                return Math.min(end, offset + Long.numberOfTrailingZeros(matches) / Byte.SIZE);
            }
        }
        return end;
    }

    /** Returns the sum of the bytes from {@code start} to just before {@code end}, modulo 256. */
    static int sumBytes(byte[] bytes, int start, int end) {
        int tailLength = (end - start) % Long.BYTES;
        long sums = addBytePairs(getWord(bytes, end - tailLength) & ((1L << (tailLength * Byte.SIZE)) - 1));
        for (int offset = start; offset < end - tailLength; offset += Long.BYTES) {
            sums += addBytePairs(getWord(bytes, offset));
            sums &= EVEN_BYTES;
        }
        return (int) ((sums * 0x0001_0001_0001_0001L) >>> 48) & 0xFF;
    }

    /** Returns the eight digits of {@code number}, which is from 0 to just below {@link #NUMBER_LIMIT}. */
    static long formatDigits(int number) {
        // Each step divides all lanes of the word by one multiplication, and halves their width.
        long fourDigitLanes = number / 10_000 | (long) (number % 10_000) << 32;
        long hundreds = ((fourDigitLanes * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
        long twoDigitLanes = hundreds | (fourDigitLanes - 100 * hundreds) << 16;
        long tens = ((twoDigitLanes * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return ZERO_CHARACTERS | tens | (twoDigitLanes - 10 * tens) << 8;
    }

    /** Returns how many of the first seven {@code digits} are leading zeros. */
    static int countLeadingZeros(long digits) {
        return Long.numberOfTrailingZeros((digits ^ ZERO_CHARACTERS) | Long.MIN_VALUE) / Byte.SIZE;
    }

    private static long addBytePairs(long word) {
        return (word & EVEN_BYTES) + ((word >>> Byte.SIZE) & EVEN_BYTES);
    }
}
