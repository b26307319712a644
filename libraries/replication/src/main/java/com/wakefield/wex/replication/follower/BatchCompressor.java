package com.wakefield.wex.replication.follower;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.CompressedEntriesDecoder;
import com.wakefield.wex.protocol.codec.CompressedEntriesEncoder;
import com.wakefield.wex.protocol.codec.SavedEntriesEncoder;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.transport.Connection;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Converts between {@code SavedEntries} and {@code CompressedEntries}, for one connection. */
public final class BatchCompressor {
    /** As for stored segments. See journal/segment-compression.md. */
    private static final int ZSTD_LEVEL = 1;

    private static final int RECORDS_OFFSET = Frame.HEADER_LENGTH + SavedEntriesEncoder.BLOCK_LENGTH;

    private final UnsafeBuffer plain = new UnsafeBuffer(new byte[RECORDS_OFFSET + RecordBuffer.BATCH_LENGTH]);
    private final UnsafeBuffer compressed =
            new UnsafeBuffer(new byte[(int) Zstd.compressBound(RecordBuffer.BATCH_LENGTH)]);
    private final SavedEntriesEncoder plainEncoder = new SavedEntriesEncoder();
    private final CompressedEntriesEncoder encoder = new CompressedEntriesEncoder();
    private final CompressedEntriesDecoder decoder = new CompressedEntriesDecoder();
    private final Frame plainFrame = new Frame();

    /** Returns the {@code SavedEntries} that {@code frame} stands for, valid until the next call. */
    public Frame decompressFrame(Frame frame) {
        long savedPosition = frame.decode(decoder).savedPosition();
        int compressedLength = Math.min(frame.getPayloadLength(decoder), compressed.capacity());
        frame.getBuffer().getBytes(frame.getPayloadOffset(decoder), compressed, 0, compressedLength);
        try {
            long length = Zstd.decompressByteArray(
                    plain.byteArray(),
                    RECORDS_OFFSET,
                    RecordBuffer.BATCH_LENGTH,
                    compressed.byteArray(),
                    0,
                    compressedLength);
            Frame.encode(plainEncoder, plain, 0, (int) length).savedPosition(savedPosition);
            return plainFrame.wrap(plain, 0);
        } catch (ZstdException e) {
            throw new ProtocolException("CompressedEntries is not the Zstandard frame of at most "
                    + RecordBuffer.BATCH_LENGTH + " bytes: " + e.getMessage());
        }
    }

    /** Keeps a copy of the records for {@link #compressBatch}. */
    void copyBatch(DirectBuffer records, int offset, int length) {
        plain.putBytes(0, records, offset, length);
    }

    /** Returns the compressed length of the copied batch. This may run on another thread. */
    int compressBatch(int length) {
        return (int) Zstd.compressByteArray(
                compressed.byteArray(), 0, compressed.capacity(), plain.byteArray(), 0, length, ZSTD_LEVEL);
    }

    void sendBatch(Connection connection, int compressedLength, long savedPosition) {
        connection.append(encoder, compressed, 0, compressedLength).savedPosition(savedPosition);
    }
}
