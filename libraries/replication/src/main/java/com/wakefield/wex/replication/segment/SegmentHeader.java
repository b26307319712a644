package com.wakefield.wex.replication.segment;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.FormatVersions;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The start of a raw segment file. It fills a page, so that the log's bytes stay aligned, but uses only the first
 * sector, so that writing it is atomic. It does not depend on the segment's position, so a file can be recycled as it
 * is. The raw segments of the first release have no header. All fields are little-endian.
 *
 * <pre>
 * offset  size  field
 *      0     8  magic number, "WEXSEGMT"
 *      8     4  CRC-32C of bytes 12 to 511
 *     12     4  format version
 *     16     4  encoding of the log's bytes; 1 is log records as they are
 *     20    48  {@link DataIdentity}
 *     68  4028  zeros, reserved for the parameters of other encodings
 * </pre>
 */
public final class SegmentHeader {
    public static final int LENGTH = 4096;

    private static final long MAGIC = 0x544D_4745_5358_4557L;
    private static final int FORMAT_VERSION = 1;
    private static final int PLAIN_ENCODING = 1;
    private static final int SECTOR_LENGTH = 512;
    private static final int CHECKSUM_OFFSET = 8;
    private static final int VERSION_OFFSET = 12;
    private static final int ENCODING_OFFSET = 16;
    private static final int IDENTITY_OFFSET = 20;

    private SegmentHeader() {}

    /** Returns nothing if {@code file} has no intact header. */
    static Optional<DataIdentity> read(DiskFile file) {
        ByteBuffer bytes = ByteBuffer.allocate(SECTOR_LENGTH).order(LITTLE_ENDIAN);
        if (!file.tryRead(bytes, 0)
                || bytes.getLong(0) != MAGIC
                || bytes.getInt(CHECKSUM_OFFSET) != computeChecksum(bytes)) {
            return Optional.empty();
        }
        FormatVersions.check("a raw segment", bytes.getInt(VERSION_OFFSET), FORMAT_VERSION);
        FormatVersions.check("the encoding of a raw segment", bytes.getInt(ENCODING_OFFSET), PLAIN_ENCODING);
        return Optional.of(DataIdentity.decode(bytes.array(), IDENTITY_OFFSET));
    }

    static void write(DiskFile file, DataIdentity identity) {
        ByteBuffer bytes = ByteBuffer.allocate(LENGTH)
                .order(LITTLE_ENDIAN)
                .putLong(0, MAGIC)
                .putInt(VERSION_OFFSET, FORMAT_VERSION)
                .putInt(ENCODING_OFFSET, PLAIN_ENCODING)
                .put(IDENTITY_OFFSET, identity.encode());
        file.write(bytes.putInt(CHECKSUM_OFFSET, computeChecksum(bytes)), 0);
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.slice(VERSION_OFFSET, SECTOR_LENGTH - VERSION_OFFSET));
        return (int) crc.getValue();
    }
}
