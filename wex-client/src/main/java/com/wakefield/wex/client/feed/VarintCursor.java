package com.wakefield.wex.client.feed;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes or reads a short sequence of unsigned LEB128 integers, in a reusable array. */
final class VarintCursor {
    private static final int BITS_PER_BYTE = 7;
    private static final int VALUE_MASK = 0x7f;
    private static final int CONTINUATION_BIT = 0x80;

    private final byte[] bytes;
    private final UnsafeBuffer view = new UnsafeBuffer();
    private int offset;
    private int limit;
    private boolean malformed;

    VarintCursor(int capacity) {
        bytes = new byte[capacity];
    }

    /** Starts writing. */
    void clear() {
        offset = 0;
    }

    void write(long value) {
        long remaining = value;
        for (; (remaining & ~VALUE_MASK) != 0; remaining >>>= BITS_PER_BYTE) {
            bytes[offset++] = (byte) (remaining | CONTINUATION_BIT);
        }
        bytes[offset++] = (byte) remaining;
    }

    DirectBuffer getWrittenBytes() {
        view.wrap(bytes, 0, offset);
        return view;
    }

    /** Starts reading a copy of {@code length} bytes of {@code source}. */
    void load(DirectBuffer source, int sourceOffset, int length) {
        source.getBytes(sourceOffset, bytes, 0, length);
        offset = 0;
        limit = length;
        malformed = false;
    }

    /** Returns the next integer, or 0 if it is {@linkplain #isMalformed malformed}. */
    long read() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && offset < limit; shift += BITS_PER_BYTE) {
            byte next = bytes[offset++];
            value |= (long) (next & VALUE_MASK) << shift;
            if (next >= 0) {
                return value;
            }
        }
        malformed = true;
        return 0;
    }

    /** Returns whether any integer since {@link #load} was truncated or too long. */
    boolean isMalformed() {
        return malformed;
    }
}
