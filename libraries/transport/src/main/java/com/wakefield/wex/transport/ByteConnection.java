package com.wakefield.wex.transport;

import com.wakefield.wex.transport.tcp.ConnectionOutput;
import com.wakefield.wex.transport.tcp.OutputBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A buffered socket for the standard protocols, which have their own framing and cannot use {@link Connection}. Like
 * that, it writes appended bytes at the end of the event loop's iteration, or shortly after it under load.
 */
public final class ByteConnection {
    /** The most input that a handler can leave unconsumed, by default. */
    public static final int INPUT_CAPACITY = 1024;

    private final Socket socket;
    private final Handler handler;
    private final ByteBuffer input;
    private final ConnectionOutput output;
    private final OutputBuffer outputBuffer;
    private boolean readEnabled = true;
    private boolean readFull;
    private boolean closed;

    /** Receives the events of a connection. */
    public interface Handler {
        /** Consumes a prefix of {@code input}. The rest is passed again, followed by newer bytes. */
        void onInput(ByteBuffer input);

        /** Returns the most bytes to take in the read that follows, or 0 to skip it in this iteration. */
        default int getMaxReadLength() {
            return Integer.MAX_VALUE;
        }

        /** Called before the socket closes, if a read finds that the peer has closed or reset the connection. */
        default void onEndOfInput() {}

        /** Called exactly once, whichever end closed. */
        void onClose();
    }

    public ByteConnection(EventLoop loop, Socket socket, Handler handler) {
        this(loop, socket, handler, INPUT_CAPACITY);
    }

    public ByteConnection(EventLoop loop, Socket socket, Handler handler, int inputCapacity) {
        SocketHandler socketHandler = new SocketHandler();
        this.input = ByteBuffer.allocate(inputCapacity);
        this.socket = socket;
        this.handler = handler;
        this.output = new ConnectionOutput(socket, loop.getFlushScheduler(), loop::getCompressor, socketHandler);
        this.outputBuffer = output.getBuffer();
        socket.setHandler(socketHandler);
    }

    /** Appends the remaining {@code bytes} to the pending output, unless the connection has closed. */
    public void appendBytes(ByteBuffer bytes) {
        if (!closed && bytes.hasRemaining()) {
            int offset = output.claim(bytes.remaining());
            outputBuffer.getBuffer().putBytes(offset, bytes, bytes.remaining());
        }
    }

    /**
     * Writes {@code bytes} now, and empties them. Only what the socket does not accept is copied, so that connections
     * can share one large buffer.
     */
    public void sendBytes(OutputBuffer bytes) {
        if (!closed && getPendingBytes() == 0 && bytes.getPendingBytes() > 0) {
            output.writeToSocket(bytes);
        }
        if (!closed && bytes.getPendingBytes() > 0) {
            int offset = output.claim(bytes.getPendingBytes());
            outputBuffer
                    .getBuffer()
                    .putBytes(offset, bytes.getBuffer(), bytes.getStartOffset(), bytes.getPendingBytes());
            flush();
        }
        bytes.clear();
    }

    /** Returns the number of bytes appended and not yet accepted by the socket. */
    public int getPendingBytes() {
        return outputBuffer.getPendingBytes();
    }

    /** Returns whether the peer's host has acknowledged all output. The connection must be open. */
    public boolean isOutputAcknowledged() {
        return getPendingBytes() == 0 && socket.readUnacknowledgedBytes() == 0;
    }

    public boolean isClosed() {
        return closed;
    }

    /** Returns whether the latest read took all that it could, and so may have left input in the socket. */
    public boolean wasReadFull() {
        return readFull;
    }

    public boolean isReadEnabled() {
        return readEnabled;
    }

    /** Pauses or resumes reading, to apply TCP backpressure. */
    public void setReadEnabled(boolean enabled) {
        if (readEnabled != enabled && !closed) {
            readEnabled = enabled;
            updateSocketInterest();
        }
    }

    /** Writes now as much pending output as the socket accepts, and the rest when it becomes writable. */
    public void flush() {
        output.writePendingBytes();
    }

    /** Closes the socket and discards pending output. */
    public void close() {
        if (!closed) {
            closed = true;
            socket.close();
            output.close();
            outputBuffer.release();
            handler.onClose();
        }
    }

    private void updateSocketInterest() {
        if (!closed) {
            socket.setInterest(readEnabled, output.isBlocked());
        }
    }

    private final class SocketHandler implements Socket.Handler, ConnectionOutput.Owner {
        @Override
        public void onReadable() {
            int maxLength = handler.getMaxReadLength();
            if (maxLength == 0) {
                return;
            }
            try {
                input.limit(input.position() + Math.min(input.remaining(), maxLength));
                if (socket.read(input) < 0) {
                    handler.onEndOfInput();
                    close();
                } else {
                    readFull = !input.hasRemaining();
                    handler.onInput(input.flip());
                    input.compact();
                }
            } catch (IOException e) {
                handler.onEndOfInput();
                close();
            }
        }

        @Override
        public void onWritable() {
            flush();
        }

        @Override
        public void onBlockedChanged() {
            updateSocketInterest();
        }

        @Override
        public void onWriteFailure() {
            close();
        }
    }
}
