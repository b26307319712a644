package com.wakefield.wex.protocol.packing;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.agrona.UnsafeApi;

/**
 * Little-endian access to byte arrays. An {@code UnsafeBuffer} may wrap native memory, so the compiler reloads its
 * fields after every access.
 */
public final class ByteArrays {
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final boolean IS_LITTLE_ENDIAN = ByteOrder.nativeOrder().equals(LITTLE_ENDIAN);

    private ByteArrays() {}

    public static char getChar(byte[] array, int offset) {
        return (char) CHARS.get(array, offset);
    }

    static int getInt(byte[] array, int offset) {
        return (int) INTS.get(array, offset);
    }

    public static long getLong(byte[] array, int offset) {
        return (long) LONGS.get(array, offset);
    }

    /** The caller must know that {@code array} has eight bytes from {@code offset}. */
    static long getLongUnchecked(byte[] array, long offset) {
        long word = UnsafeApi.getLong(array, ARRAY_BASE_OFFSET + offset);
        return IS_LITTLE_ENDIAN ? word : Long.reverseBytes(word);
    }

    static int getIntUnchecked(byte[] array, long offset) {
        int word = UnsafeApi.getInt(array, ARRAY_BASE_OFFSET + offset);
        return IS_LITTLE_ENDIAN ? word : Integer.reverseBytes(word);
    }

    /** Returns an unsigned byte. */
    static long getByteUnchecked(byte[] array, long offset) {
        return Byte.toUnsignedLong(UnsafeApi.getByte(array, ARRAY_BASE_OFFSET + offset));
    }

    static void putLongUnchecked(byte[] array, long offset, long value) {
        UnsafeApi.putLong(array, ARRAY_BASE_OFFSET + offset, IS_LITTLE_ENDIAN ? value : Long.reverseBytes(value));
    }

    static void putByte(byte[] array, int offset, long value) {
        array[offset] = (byte) value;
    }

    public static void putChar(byte[] array, int offset, long value) {
        CHARS.set(array, offset, (char) value);
    }

    static void putInt(byte[] array, int offset, long value) {
        INTS.set(array, offset, (int) value);
    }

    public static void putLong(byte[] array, int offset, long value) {
        LONGS.set(array, offset, value);
    }
}
