package com.wakefield.wex.protocol.packing;

/** Little-endian integers without their leading zero bytes. A code of three bits gives the length; 7 means 8 bytes. */
public final class PackedIntegers {
    public static final int CODE_BITS = 3;

    private PackedIntegers() {}

    public static int getLengthCode(long value) {
        int byteCount = (Long.SIZE + 7 - Long.numberOfLeadingZeros(value)) >>> 3;
        return byteCount - (byteCount >>> CODE_BITS);
    }

    public static int getByteCount(int code) {
        return code + ((code + 1) >>> CODE_BITS);
    }

    public static long encodeZigzag(long value) {
        return (value << 1) ^ (value >> (Long.SIZE - 1));
    }

    public static long decodeZigzag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }
}
