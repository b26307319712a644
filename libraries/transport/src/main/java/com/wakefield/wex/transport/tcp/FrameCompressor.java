package com.wakefield.wex.transport.tcp;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.CompressedEncoder;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Packs runs of frames into {@code Compressed} frames, for all connections of one event loop. One fast session can
 * otherwise saturate a virtual network. See journal/write-pacing.md.
 */
public final class FrameCompressor {
    /** Shorter runs have too little repetition, and their cost is that of the packet. */
    static final int MIN_RUN_LENGTH = 1024;

    /** Below the longest frame that any connection that measures its round trip accepts. */
    private static final int MAX_RUN_LENGTH = 60_000;

    /** More than LZ4 can make of a run. */
    private static final int MAX_COMPRESSED_LENGTH = 64 * 1024;

    /** Bounds the work that one socket read can cause. Orders and reports shrink by a factor of 2 to 3. */
    private static final int MAX_RATIO = 16;

    private static final int PAYLOAD_OFFSET = Frame.HEADER_LENGTH + CompressedEncoder.BLOCK_LENGTH;

    private final LZ4Factory lz4 = LZ4Factory.fastestInstance();
    private final CompressedEncoder encoder = new CompressedEncoder();
    private final byte[] compressedBytes = new byte[MAX_COMPRESSED_LENGTH];
    private final byte[] outgoingBytes = new byte[MAX_RUN_LENGTH];
    private final byte[] incomingBytes = new byte[MAX_RUN_LENGTH];
    private final UnsafeBuffer incomingRun = new UnsafeBuffer();
    private final Frame frame = new Frame();

    /**
     * Compresses the whole frames from {@code startOffset} to {@code endOffset} in place, and returns their new end.
     */
    public int compressFrames(MutableDirectBuffer buffer, int startOffset, int endOffset) {
        int writeOffset = startOffset;
        int readOffset = startOffset;
        while (readOffset < endOffset) {
            int runLength = measureRun(buffer, readOffset, endOffset);
            int compressedLength = compressRun(buffer, readOffset, runLength);
            if (PAYLOAD_OFFSET + compressedLength < runLength && runLength <= MAX_RATIO * compressedLength) {
                Frame.encode(encoder, buffer, writeOffset, compressedLength);
                buffer.putBytes(writeOffset + PAYLOAD_OFFSET, compressedBytes, 0, compressedLength);
                writeOffset += PAYLOAD_OFFSET + compressedLength;
            } else {
                buffer.putBytes(writeOffset, buffer, readOffset, runLength);
                writeOffset += runLength;
            }
            readOffset += runLength;
        }
        return writeOffset;
    }

    /** Returns the frames inside {@code compressed}, valid until the next call. */
    DirectBuffer decompressRun(Frame compressed) {
        int compressedLength = Math.min(compressed.getLength() - PAYLOAD_OFFSET, compressedBytes.length);
        int maxRunLength = Math.min(MAX_RUN_LENGTH, MAX_RATIO * compressedLength);
        compressed.getBuffer().getBytes(compressed.getOffset() + PAYLOAD_OFFSET, compressedBytes, 0, compressedLength);
        try {
            int runLength = lz4.safeDecompressor()
                    .decompress(compressedBytes, 0, compressedLength, incomingBytes, 0, maxRunLength);
            incomingRun.wrap(incomingBytes, 0, runLength);
            return incomingRun;
        } catch (LZ4Exception e) {
            throw new ProtocolException("a Compressed message is not the LZ4 block of at most " + maxRunLength
                    + " bytes: " + e.getMessage());
        }
    }

    /** Returns the length of the frames at {@code startOffset} that fit in a run, or else of the first. */
    private int measureRun(DirectBuffer buffer, int startOffset, int endOffset) {
        if (endOffset - startOffset <= MAX_RUN_LENGTH) {
            return endOffset - startOffset;
        }
        int runLength = 0;
        do {
            runLength += frame.wrap(buffer, startOffset + runLength).getLength();
        } while (runLength < MAX_RUN_LENGTH
                && runLength + frame.wrap(buffer, startOffset + runLength).getLength() <= MAX_RUN_LENGTH);
        return runLength;
    }

    private int compressRun(DirectBuffer buffer, int offset, int runLength) {
        if (runLength > MAX_RUN_LENGTH) {
            return runLength;
        }
        buffer.getBytes(offset, outgoingBytes, 0, runLength);
        return lz4.fastCompressor().compress(outgoingBytes, 0, runLength, compressedBytes, 0);
    }
}
