package com.wakefield.wex.replication.metadata;

import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.zip.CRC32C;

/**
 * A few numbers in a file that fits one disk sector, so that overwriting it is atomic: a CRC-32C, the format version,
 * and the values, all big-endian. A missing, damaged or unreadable file reads as zeros, like an empty disk. So do
 * values after those that the file has. A file that grows could lose its old values in a power loss, so each write
 * fills the sector.
 */
public final class ValueFile implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final int SECTOR_LENGTH = 512;
    private static final int HEADER_LENGTH = 2 * Integer.BYTES;
    private static final int MAX_VALUE_COUNT = (SECTOR_LENGTH - HEADER_LENGTH) / Long.BYTES;

    private final Disk disk;
    private final String name;
    private final DiskFile file;

    public ValueFile(Disk disk, String name) {
        this.disk = disk;
        this.name = name;
        padEarlierFile(disk, name);
        file = disk.open(name);
        if (isDamaged(disk, name)) {
            // A part of an unreadable page cannot be overwritten.
            file.truncate(0);
        }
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
        file.write(encodeValues(values), 0);
    }

    /** Throws a {@link DataDeletedException} if the file has been deleted or replaced. */
    public void requireLinked() {
        if (file.isUnlinked()) {
            throw new DataDeletedException(disk, name);
        }
    }

    public void sync() {
        file.sync();
    }

    @Override
    public void close() {
        file.close();
    }

    /** Earlier releases wrote only as many bytes as they had values. */
    private static void padEarlierFile(Disk disk, String name) {
        ByteBuffer bytes = readBytes(disk, name);
        if (isIntact(bytes) && bytes.limit() < SECTOR_LENGTH) {
            String temporaryName = name + ".tmp";
            try (DiskFile padded = disk.open(temporaryName)) {
                padded.write(encodeValues(read(disk, name, MAX_VALUE_COUNT)), 0);
                padded.sync();
            }
            disk.rename(temporaryName, name);
        }
    }

    private static ByteBuffer encodeValues(long[] values) {
        ByteBuffer bytes = ByteBuffer.allocate(SECTOR_LENGTH);
        bytes.putInt(Integer.BYTES, FORMAT_VERSION)
                .position(HEADER_LENGTH)
                .asLongBuffer()
                .put(values);
        return bytes.putInt(0, computeChecksum(bytes)).clear();
    }

    private static ByteBuffer readBytes(Disk disk, String name) {
        ByteBuffer bytes = ByteBuffer.allocate(SECTOR_LENGTH);
        disk.openReadOnly(name).ifPresent(file -> {
            try (file) {
                if (!file.tryRead(bytes, 0)) {
                    // Zeros have a wrong checksum.
                    bytes.clear().put(new byte[SECTOR_LENGTH]);
                }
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
