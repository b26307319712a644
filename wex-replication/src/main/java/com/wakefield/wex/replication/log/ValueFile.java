package com.wakefield.wex.replication.log;

import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.DiskFile;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.zip.CRC32C;

/**
 * A few numbers in a file that fits one disk sector, so that overwriting it is atomic: a CRC-32C, the format version,
 * and the values, all big-endian. A missing or damaged file reads as zeros, like an empty disk. So do values after
 * those that the file has.
 */
public final class ValueFile implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final int SECTOR_LENGTH = 512;
    private static final int HEADER_LENGTH = 2 * Integer.BYTES;

    private final DiskFile file;

    public ValueFile(Disk disk, String name) {
        file = disk.open(name);
        disk.syncDirectory();
    }

    public static long[] read(Disk disk, String name, int valueCount) {
        long[] values = new long[valueCount];
        ByteBuffer bytes = readBytes(disk, name);
        if (isIntact(bytes)) {
            FormatVersions.check(name, bytes.getInt(Integer.BYTES), FORMAT_VERSION);
            LongBuffer storedValues = bytes.position(HEADER_LENGTH).asLongBuffer();
            storedValues.get(values, 0, Math.min(valueCount, storedValues.remaining()));
        }
        return values;
    }

    public static boolean isDamaged(Disk disk, String name) {
        ByteBuffer bytes = readBytes(disk, name);
        return bytes.hasRemaining() && !isIntact(bytes);
    }

    public void write(long... values) {
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_LENGTH + values.length * Long.BYTES);
        bytes.putInt(Integer.BYTES, FORMAT_VERSION)
                .position(HEADER_LENGTH)
                .asLongBuffer()
                .put(values);
        file.write(bytes.putInt(0, computeChecksum(bytes)).clear(), 0);
    }

    public void sync() {
        file.sync();
    }

    @Override
    public void close() {
        file.close();
    }

    private static ByteBuffer readBytes(Disk disk, String name) {
        ByteBuffer bytes = ByteBuffer.allocate(SECTOR_LENGTH);
        disk.openReadOnly(name).ifPresent(file -> {
            try (file) {
                file.read(bytes, 0);
            }
        });
        return bytes.flip();
    }

    private static boolean isIntact(ByteBuffer bytes) {
        return bytes.limit() >= HEADER_LENGTH && bytes.getInt(0) == computeChecksum(bytes);
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.duplicate().position(Integer.BYTES));
        return (int) crc.getValue();
    }
}
