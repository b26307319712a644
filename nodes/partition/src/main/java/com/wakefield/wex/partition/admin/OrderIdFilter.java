package com.wakefield.wex.partition.admin;

import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A Bloom filter of sessions' order IDs. All bits of a key are in one line, which ends with its checksum, so a lookup
 * is one small read, and damage cannot hide a key.
 */
final class OrderIdFilter {
    static final int LINE_LENGTH = 64;

    private static final int CHECKSUM_OFFSET = LINE_LENGTH - Integer.BYTES;
    private static final int BITS_PER_LINE = CHECKSUM_OFFSET * Byte.SIZE;
    private static final int BITS_PER_KEY = 5;
    private static final int HASH_BITS_PER_BIT = 9;
    private static final long MIX_MULTIPLIER = 0x9e37_79b9_7f4a_7c15L;

    private final byte[] lines;

    /** {@code length} is a multiple of {@link #LINE_LENGTH}. */
    OrderIdFilter(int length) {
        lines = new byte[length];
    }

    /** Returns false only if the filter of {@code length} bytes at {@code fileOffset} lacks the key. This blocks. */
    static boolean mayContain(DiskFile file, long fileOffset, int length, int session, long orderId) {
        long hash = computeHash(session, orderId);
        ByteBuffer line = ByteBuffer.allocate(LINE_LENGTH);
        if (!file.tryRead(line, fileOffset + getLineOffset(hash, length))
                || line.getInt(CHECKSUM_OFFSET) != computeChecksum(line.array(), 0)) {
            return true;
        }
        for (int index = 0; index < BITS_PER_KEY; index++) {
            int bit = getBit(hash, index);
            if ((line.get(bit / Byte.SIZE) & (1 << (bit % Byte.SIZE))) == 0) {
                return false;
            }
        }
        return true;
    }

    void addKey(int session, long orderId) {
        long hash = computeHash(session, orderId);
        int lineOffset = getLineOffset(hash, lines.length);
        for (int index = 0; index < BITS_PER_KEY; index++) {
            int bit = getBit(hash, index);
            lines[lineOffset + bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
        }
    }

    /** Writes this filter, and then empties it. This blocks. */
    void moveTo(DiskFile file, long fileOffset) {
        ByteBuffer buffer = ByteBuffer.wrap(lines);
        for (int offset = 0; offset < lines.length; offset += LINE_LENGTH) {
            buffer.putInt(offset + CHECKSUM_OFFSET, computeChecksum(lines, offset));
        }
        file.write(buffer, fileOffset);
        Arrays.fill(lines, (byte) 0);
    }

    private static long computeHash(int session, long orderId) {
        long hash = (orderId * MIX_MULTIPLIER + session) * MIX_MULTIPLIER;
        hash = (hash ^ (hash >>> Integer.SIZE)) * MIX_MULTIPLIER;
        return hash ^ (hash >>> Integer.SIZE);
    }

    private static int getLineOffset(long hash, int length) {
        return (int) (hash >>> (BITS_PER_KEY * HASH_BITS_PER_BIT)) % (length / LINE_LENGTH) * LINE_LENGTH;
    }

    private static int getBit(long hash, int index) {
        return ((int) (hash >>> (index * HASH_BITS_PER_BIT)) & ((1 << HASH_BITS_PER_BIT) - 1)) % BITS_PER_LINE;
    }

    private static int computeChecksum(byte[] bytes, int lineOffset) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, lineOffset, CHECKSUM_OFFSET);
        return (int) crc.getValue();
    }
}
