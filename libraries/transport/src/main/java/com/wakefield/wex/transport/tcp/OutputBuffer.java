package com.wakefield.wex.transport.tcp;

import com.wakefield.wex.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.BufferUtil;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The bytes waiting to be written to one socket, in native memory that grows on demand. */
public final class OutputBuffer {
    private static final int MIN_CAPACITY = 1024;
    private static final int MAX_IDLE_CAPACITY = 64 * 1024;
    private static final int MAX_CAPACITY_TO_PEAK_RATIO = 64;

    private ByteBuffer byteBuffer = ByteBuffer.allocate(0);
    private final UnsafeBuffer buffer = new UnsafeBuffer(byteBuffer);
    private int startOffset;
    private int endOffset;
    private int peakEndOffset;

    public MutableDirectBuffer getBuffer() {
        return buffer;
    }

    public int getPendingBytes() {
        return endOffset - startOffset;
    }

    /** Returns the offset of the first pending byte in {@link #getBuffer()}. */
    public int getStartOffset() {
        return startOffset;
    }

    /** Reserves {@code length} bytes and returns their offset in {@link #getBuffer()}, valid until the next call. */
    public int claim(int length) {
        if (length > buffer.capacity() - endOffset) {
            compactOrGrow(length);
        }
        int offset = endOffset;
        endOffset += length;
        return offset;
    }

    /** Compresses the last {@code length} pending bytes, which must be whole frames. */
    public void compressLastFrames(int length, FrameCompressor compressor) {
        peakEndOffset = Math.max(peakEndOffset, endOffset);
        endOffset = compressor.compressFrames(buffer, endOffset - length, endOffset);
    }

    /** Writes as many pending bytes as {@code socket} accepts. */
    public void writeTo(Socket socket) throws IOException {
        peakEndOffset = Math.max(peakEndOffset, endOffset);
        startOffset += socket.write(byteBuffer.limit(endOffset).position(startOffset));
        if (startOffset == endOffset) {
            clear();
        }
    }

    /** Discards the pending bytes. */
    public void clear() {
        startOffset = 0;
        endOffset = 0;
    }

    /** Discards the pending bytes and frees the native memory. The buffer remains usable. */
    public void release() {
        clear();
        replaceByteBuffer(ByteBuffer.allocate(0));
    }

    /** Frees the memory that a burst has left, if little of it was used since the previous call. */
    public void trimCapacity() {
        if (endOffset == 0
                && buffer.capacity() > MAX_IDLE_CAPACITY
                && peakEndOffset < buffer.capacity() / MAX_CAPACITY_TO_PEAK_RATIO) {
            release();
        }
        peakEndOffset = 0;
    }

    // Leaves at least half of the buffer free, so that each byte is moved a constant number of times on average.
    private void compactOrGrow(int length) {
        int pendingBytes = getPendingBytes();
        int requiredCapacity = Math.max(MIN_CAPACITY, 2 * pendingBytes + length);
        byteBuffer.limit(endOffset).position(startOffset);
        if (requiredCapacity <= byteBuffer.capacity()) {
            byteBuffer.compact();
        } else {
            int capacity = Math.max(requiredCapacity, 2 * byteBuffer.capacity());
            replaceByteBuffer(ByteBuffer.allocateDirect(capacity).put(byteBuffer));
        }
        startOffset = 0;
        endOffset = pendingBytes;
    }

    private void replaceByteBuffer(ByteBuffer replacement) {
        buffer.wrap(replacement);
        BufferUtil.free(byteBuffer);
        byteBuffer = replacement;
    }
}
