package com.wakefield.wex.transport;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A buffered socket for the standard protocols, which have their own framing and cannot use {@code Connection}. */
public final class ByteConnection {
    /** The most input that a handler can leave unconsumed, by default. */
    public static final int INPUT_CAPACITY = 1024;

    private final Socket socket;
    private final Handler handler;
    private final ByteBuffer input;
    private final OutputBuffer output = new OutputBuffer();
    private boolean readEnabled = true;
    private int maxReadLength = Integer.MAX_VALUE;
    private boolean readFull;
    private boolean writeBlocked;
    private long writtenBytes;
    private boolean closed;

    /** Receives the events of a connection. */
    public interface Handler {
        /** Consumes a prefix of {@code input}. The rest is passed again, followed by newer bytes. */
        void onInput(ByteBuffer input);

        /** Called before the socket closes, if a read finds that the peer has closed or reset the connection. */
        default void onEndOfInput() {}

        /** Called exactly once, whichever end closed. */
        void onClose();
    }

    public ByteConnection(Socket socket, Handler handler) {
        this(socket, handler, INPUT_CAPACITY);
    }

    public ByteConnection(Socket socket, Handler handler, int inputCapacity) {
        this.input = ByteBuffer.allocate(inputCapacity);
        this.socket = socket;
        this.handler = handler;
        socket.setHandler(new SocketHandler());
    }

    /** Appends the remaining {@code bytes} to the pending output, unless the connection has closed. */
    public void appendBytes(ByteBuffer bytes) {
        if (!closed && bytes.hasRemaining()) {
            int offset = output.claim(bytes.remaining());
            output.getBuffer().putBytes(offset, bytes, bytes.remaining());
        }
    }

    /**
     * Writes {@code bytes} now, and empties them. Only what the socket does not accept is copied, so that connections
     * can share one large buffer.
     */
    public void sendBytes(OutputBuffer bytes) {
        if (!closed && output.getPendingBytes() == 0 && bytes.getPendingBytes() > 0) {
            try {
                writeOutput(bytes);
            } catch (IOException e) {
                close();
            }
        }
        if (!closed && bytes.getPendingBytes() > 0) {
            int offset = output.claim(bytes.getPendingBytes());
            output.getBuffer().putBytes(offset, bytes.getBuffer(), bytes.getStartOffset(), bytes.getPendingBytes());
            flush();
        }
        bytes.clear();
    }

    public int getPendingBytes() {
        return output.getPendingBytes();
    }

    /** Returns whether the peer's host has acknowledged all output. The connection must be open. */
    public boolean isOutputAcknowledged() {
        return output.getPendingBytes() == 0 && socket.readUnacknowledgedBytes() == 0;
    }

    /**
     * Returns the offset in the TCP stream up to which the peer's host has acknowledged. The connection must be open.
     */
    public long readAcknowledgedOffset() {
        return writtenBytes - socket.readUnacknowledgedBytes();
    }

    public boolean isClosed() {
        return closed;
    }

    public void setMaxReadLength(int length) {
        maxReadLength = length;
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
            socket.setInterest(readEnabled, writeBlocked);
        }
    }

    /** Writes as much pending output as the socket accepts, and the rest when it becomes writable. */
    public void flush() {
        if (closed || output.getPendingBytes() == 0) {
            return;
        }
        try {
            writeOutput(output);
        } catch (IOException e) {
            close();
            return;
        }
        if (writeBlocked != (output.getPendingBytes() > 0)) {
            writeBlocked = !writeBlocked;
            socket.setInterest(readEnabled, writeBlocked);
        }
    }

    /** Closes the socket and discards pending output. */
    public void close() {
        if (!closed) {
            closed = true;
            socket.close();
            output.release();
            handler.onClose();
        }
    }

    private void writeOutput(OutputBuffer bytes) throws IOException {
        int pendingBytes = bytes.getPendingBytes();
        bytes.writeTo(socket);
        writtenBytes += pendingBytes - bytes.getPendingBytes();
    }

    private final class SocketHandler implements Socket.Handler {
        @Override
        public void onReadable() {
            try {
                input.limit(input.position() + Math.min(input.remaining(), maxReadLength));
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
    }
}
