package com.wakefield.wex.replication.segment;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.FormatVersions;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of a compressed segment, which locates its blocks. It is a Zstandard skippable frame and each block is a
 * Zstandard frame, so {@code zstd -d} restores the log's bytes. All fields are little-endian.
 *
 * <pre>
 * offset  size  field
 *      0     4  magic number of a skippable frame
 *      4     4  length of the rest of the header
 *      8     4  CRC-32C of the rest of the header
 *     12     4  format version
 *     16     8  first position of the segment
 *     24     8  position of the record that holds the first byte of the next segment
 *     32    4n  for each block, the file offset of its end
 *  32+4n    48  {@link DataIdentity}; absent in version 1
 * </pre>
 */
public final class BlockIndex {
    /** The uncompressed length of every block but the last. */
    public static final int BLOCK_LENGTH = 64 * 1024;

    private static final int FORMAT_VERSION = 2;
    private static final int VERSION_WITHOUT_IDENTITY = 1;
    private static final int SKIPPABLE_FRAME_MAGIC = 0x184D_2A50;
    private static final int MAX_LENGTH = 1 << 20;
    private static final int FRAME_LENGTH_OFFSET = 4;
    private static final int CHECKSUM_OFFSET = 8;
    private static final int VERSION_OFFSET = 12;
    private static final int SEGMENT_POSITION_OFFSET = 16;
    private static final int NEXT_RECORD_POSITION_OFFSET = 24;
    private static final int BLOCK_ENDS_OFFSET = 32;

    private final ByteBuffer bytes;

    private BlockIndex(int length) {
        bytes = ByteBuffer.allocate(length).order(LITTLE_ENDIAN);
    }

    public static BlockIndex create(int segmentLength, Optional<DataIdentity> identity) {
        int version = identity.isPresent() ? FORMAT_VERSION : VERSION_WITHOUT_IDENTITY;
        BlockIndex index = new BlockIndex(computeLength(segmentLength, version));
        index.bytes.putInt(VERSION_OFFSET, version);
        identity.ifPresent(owner -> index.bytes.put(index.getBlockEndsLimit(), owner.encode()));
        return index;
    }

    /** Returns the index of {@code file}, or null if it is damaged or belongs to another segment. */
    static @Nullable BlockIndex readFrom(DiskFile file, long segmentPosition, int segmentLength) {
        ByteBuffer frameHeader = ByteBuffer.allocate(CHECKSUM_OFFSET).order(LITTLE_ENDIAN);
        file.read(frameHeader, 0);
        int length = CHECKSUM_OFFSET + frameHeader.getInt(FRAME_LENGTH_OFFSET);
        if (frameHeader.getInt(0) != SKIPPABLE_FRAME_MAGIC || length < SEGMENT_POSITION_OFFSET || length > MAX_LENGTH) {
            return null;
        }
        BlockIndex index = new BlockIndex(length);
        file.read(index.bytes, 0);
        if (index.bytes.getInt(CHECKSUM_OFFSET) != index.computeChecksum()) {
            return null;
        }
        int version = index.bytes.getInt(VERSION_OFFSET);
        FormatVersions.check("a compressed segment", version, VERSION_WITHOUT_IDENTITY, FORMAT_VERSION);
        return length == computeLength(segmentLength, version)
                        && index.bytes.getLong(SEGMENT_POSITION_OFFSET) == segmentPosition
                ? index
                : null;
    }

    void writeTo(DiskFile file, long segmentPosition, long nextRecordPosition) {
        bytes.putInt(0, SKIPPABLE_FRAME_MAGIC)
                .putInt(FRAME_LENGTH_OFFSET, bytes.capacity() - CHECKSUM_OFFSET)
                .putLong(SEGMENT_POSITION_OFFSET, segmentPosition)
                .putLong(NEXT_RECORD_POSITION_OFFSET, nextRecordPosition);
        file.write(bytes.putInt(CHECKSUM_OFFSET, computeChecksum()).clear(), 0);
    }

    Optional<DataIdentity> findIdentity() {
        return getBlockEndsLimit() == bytes.capacity()
                ? Optional.empty()
                : Optional.of(DataIdentity.decode(bytes.array(), getBlockEndsLimit()));
    }

    long getNextRecordPosition() {
        return bytes.getLong(NEXT_RECORD_POSITION_OFFSET);
    }

    int getBlockCount() {
        return (getBlockEndsLimit() - BLOCK_ENDS_OFFSET) / Integer.BYTES;
    }

    public int getStartOffset(int blockNumber) {
        return blockNumber == 0 ? bytes.capacity() : getEndOffset(blockNumber - 1);
    }

    int getEndOffset(int blockNumber) {
        return bytes.getInt(BLOCK_ENDS_OFFSET + blockNumber * Integer.BYTES);
    }

    void setEndOffset(int blockNumber, int fileOffset) {
        bytes.putInt(BLOCK_ENDS_OFFSET + blockNumber * Integer.BYTES, fileOffset);
    }

    private int getBlockEndsLimit() {
        return bytes.capacity() - getIdentityLength(bytes.getInt(VERSION_OFFSET));
    }

    private static int getIdentityLength(int version) {
        return version == VERSION_WITHOUT_IDENTITY ? 0 : DataIdentity.ENCODED_LENGTH;
    }

    private static int computeLength(int segmentLength, int version) {
        return BLOCK_ENDS_OFFSET
                + ((segmentLength - 1) / BLOCK_LENGTH + 1) * Integer.BYTES
                + getIdentityLength(version);
    }

    private int computeChecksum() {
        CRC32C crc = new CRC32C();
        crc.update(bytes.array(), VERSION_OFFSET, bytes.capacity() - VERSION_OFFSET);
        return (int) crc.getValue();
    }
}
