package com.wakefield.wex.checker.history;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.Arrays;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Stores up to 24 numbers, most of which are 0 or small: a bit mask of those that are not 0, and then those,
 * zigzag-encoded. Each takes a byte for every seven bits, and its lowest set bit gives that length. A zero byte
 * precedes a whole word. Both directions need {@link #MAX_ENCODED_LENGTH} bytes from their offset.
 */
final class SparseNumbers {
    static final int MAX_COUNT = 24;

    private static final int MAX_NUMBER_LENGTH = 1 + Long.BYTES;
    private static final int BITS_PER_BYTE = 7;

    static final int MAX_ENCODED_LENGTH = getMaskLength(MAX_COUNT) + MAX_COUNT * MAX_NUMBER_LENGTH;

    /** By the leading zeros of a number. */
    private static final byte[] LENGTHS = new byte[Long.SIZE];

    static {
        for (int zeroCount = 0; zeroCount < Long.SIZE; zeroCount++) {
            LENGTHS[zeroCount] = (byte) ((Long.SIZE - zeroCount + BITS_PER_BYTE - 1) / BITS_PER_BYTE);
        }
    }

    private SparseNumbers() {}

    /** Encodes the first {@code count} of {@code numbers}, and returns their length. */
    static int encodeNumbers(long[] numbers, int count, UnsafeBuffer encoded, int offset) {
        encoded.boundsCheck(offset, MAX_ENCODED_LENGTH);
        long mask = 0;
        for (int index = count - 1; index >= 0; index--) {
            mask = 2 * mask + ((numbers[index] | -numbers[index]) >>> 63);
        }
        byte[] array = encoded.byteArray();
        long start = encoded.addressOffset() + offset;
        UnsafeApi.putLong(array, start, mask);
        long address = start + getMaskLength(count);
        for (; mask != 0; mask &= mask - 1) {
            long number = numbers[Long.numberOfTrailingZeros(mask)];
            long zigzag = (number << 1) ^ (number >> 63);
            int length = LENGTHS[Long.numberOfLeadingZeros(zigzag)];
            if (length > Long.BYTES) {
                UnsafeApi.putByte(array, address, (byte) 0);
                UnsafeApi.putLong(array, address + 1, zigzag);
                address += MAX_NUMBER_LENGTH;
            } else {
                UnsafeApi.putLong(array, address, (2 * zigzag + 1) << (length - 1));
                address += length;
            }
        }
        return (int) (address - start);
    }

    /** Decodes the first {@code count} of {@code numbers}, and returns their length. */
    static int decodeNumbers(UnsafeBuffer encoded, int offset, long[] numbers, int count) {
        Arrays.fill(numbers, 0);
        int numberOffset = offset + getMaskLength(count);
        for (int mask = encoded.getInt(offset, LITTLE_ENDIAN) & ~(-1 << count); mask != 0; mask &= mask - 1) {
            long word = encoded.getLong(numberOffset, LITTLE_ENDIAN);
            int length = Math.min(MAX_NUMBER_LENGTH, Long.numberOfTrailingZeros(word) + 1);
            long zigzag = length == MAX_NUMBER_LENGTH
                    ? encoded.getLong(numberOffset + 1, LITTLE_ENDIAN)
                    : (word >>> length) & ~(-1L << (length * BITS_PER_BYTE));
            numbers[Integer.numberOfTrailingZeros(mask)] = (zigzag >>> 1) ^ -(zigzag & 1);
            numberOffset += length;
        }
        return numberOffset - offset;
    }

    private static int getMaskLength(int count) {
        return (count + Byte.SIZE - 1) / Byte.SIZE;
    }
}
