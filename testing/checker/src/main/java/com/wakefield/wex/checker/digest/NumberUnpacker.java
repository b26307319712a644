package com.wakefield.wex.checker.digest;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;

/** Reads the numbers of a {@link NumberPacker}. Malformed input raises {@link IllegalArgumentException}. */
final class NumberUnpacker {
    private final byte[] bytes;
    private int offset;

    NumberUnpacker(byte[] compressed) {
        try {
            bytes = Zstd.decompress(compressed, (int) Zstd.getFrameContentSize(compressed));
        } catch (ZstdException e) {
            throw new IllegalArgumentException("a feed digest is damaged: " + e.getMessage(), e);
        }
    }

    long readLong() {
        long number = 0;
        for (int shift = 0; offset < bytes.length; shift += NumberPacker.BITS_PER_BYTE) {
            byte next = bytes[offset++];
            number |= (long) (next & NumberPacker.VALUE_MASK) << shift;
            if (next >= 0) {
                return number;
            }
        }
        throw new IllegalArgumentException("a feed digest is truncated at byte " + offset);
    }

    int readInt() {
        return (int) readLong();
    }

    /** Reads the number of elements that follow, each of at least one byte. */
    int readCount() {
        long count = readLong();
        if (count < 0 || count > bytes.length - offset) {
            throw new IllegalArgumentException(
                    "a feed digest has " + count + " elements in its last " + (bytes.length - offset) + " bytes");
        }
        return (int) count;
    }

    long[] readSequences() {
        long[] sequences = new long[readCount()];
        long sequence = 0;
        for (int index = 0; index < sequences.length; index++) {
            sequence += readLong();
            sequences[index] = sequence;
        }
        return sequences;
    }
}
