package com.wakefield.wex.transport.tcp;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.CompressedDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Socket;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Splits the input of all connections of one event loop into frames. They share one read buffer, which stays in the CPU
 * cache; a connection itself stores only an incomplete last frame.
 */
public final class FrameReader {
    private final Supplier<FrameCompressor> compressor;
    private final Frame frame = new Frame();
    private final ReadBudget budget = new ReadBudget();
    private ByteBuffer byteBuffer = ByteBuffer.allocateDirect(0);
    private final UnsafeBuffer buffer = new UnsafeBuffer(byteBuffer);

    /** The bytes received so far of one connection's incomplete frame. */
    static final class PartialFrame {
        private byte[] bytes = new byte[0];
        private int length;
    }

    public FrameReader(Supplier<FrameCompressor> compressor) {
        this.compressor = compressor;
    }

    public ReadBudget getBudget() {
        return budget;
    }

    /** Reads {@code socket} once, and passes each complete frame to {@code input}. */
    void readFrames(Socket socket, PartialFrame partialFrame, ConnectionInput input) throws IOException {
        int capacity = input.getMaxFrameLength();
        if (byteBuffer.capacity() < capacity) {
            byteBuffer = ByteBuffer.allocateDirect(capacity);
            buffer.wrap(byteBuffer);
        }
        int maxReadLength = Math.min(capacity - partialFrame.length, input.getMaxReadLength());
        if (socket.read(byteBuffer.limit(partialFrame.length + maxReadLength).position(partialFrame.length)) < 0) {
            throw new EOFException("the peer closed the connection");
        }
        int readLength = byteBuffer.position() - partialFrame.length;
        input.onRead(readLength, !byteBuffer.hasRemaining());
        if (partialFrame.length > 0) {
            buffer.putBytes(0, partialFrame.bytes, 0, partialFrame.length);
        }
        int limit = byteBuffer.position();
        int offset = dispatchFrames(buffer, limit, input);
        savePartialFrame(partialFrame, offset, limit - offset);
    }

    /** Passes on the complete frames before {@code limit}, and returns the offset after them. */
    private int dispatchFrames(DirectBuffer source, int limit, ConnectionInput input) {
        Connection connection = input.getConnection();
        int offset = 0;
        while (limit - offset >= Frame.HEADER_LENGTH && !connection.isClosed()) {
            frame.setVersion(connection.getProtocolVersion());
            int length = frame.wrap(source, offset).getLength();
            if (length < Frame.HEADER_LENGTH || length > input.getMaxFrameLength()) {
                throw new ProtocolException("frame length " + length + " is outside the range " + Frame.HEADER_LENGTH
                        + " to " + input.getMaxFrameLength());
            }
            if (length > limit - offset) {
                break;
            }
            if (frame.getType() == CompressedDecoder.TEMPLATE_ID && source == buffer && connection.isOpen()) {
                dispatchCompressedFrames(input);
            } else {
                input.dispatchFrame(frame);
            }
            offset += length;
        }
        return offset;
    }

    private void dispatchCompressedFrames(ConnectionInput input) {
        DirectBuffer run = compressor.get().decompressRun(frame);
        if (dispatchFrames(run, run.capacity(), input) < run.capacity()
                && !input.getConnection().isClosed()) {
            throw new ProtocolException("a Compressed message ends with an incomplete frame");
        }
    }

    private void savePartialFrame(PartialFrame partialFrame, int offset, int length) {
        partialFrame.length = length;
        if (length > 0) {
            if (partialFrame.bytes.length < length) {
                partialFrame.bytes = new byte[BitUtil.findNextPositivePowerOfTwo(length)];
            }
            buffer.getBytes(offset, partialFrame.bytes, 0, length);
        }
    }
}
