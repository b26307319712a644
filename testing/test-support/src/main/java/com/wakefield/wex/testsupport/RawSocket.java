package com.wakefield.wex.testsupport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.wakefield.wex.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A peer without framing or handshake. */
public final class RawSocket implements RawPeer, Socket.Handler {
    private static final int READ_LENGTH = 1024;

    private final Socket socket;
    private final StringBuilder input = new StringBuilder();
    private ByteBuffer output = ByteBuffer.allocate(0);
    private boolean closed;

    public RawSocket(Socket socket) {
        this.socket = socket;
        socket.setHandler(this);
    }

    public boolean hasInput() {
        return !input.isEmpty();
    }

    @Override
    public void send(byte[] bytes) {
        output = ByteBuffer.allocate(output.remaining() + bytes.length)
                .put(output)
                .put(bytes)
                .flip();
        onWritable();
    }

    @Override
    public void close() {
        closed = true;
        socket.close();
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    /** Returns all input, with one character per byte. */
    @Override
    public String getCloseText() {
        return input.toString();
    }

    @Override
    public void onReadable() {
        ByteBuffer bytes = ByteBuffer.allocate(READ_LENGTH);
        try {
            if (socket.read(bytes) < 0) {
                close();
            }
        } catch (IOException e) {
            close();
        }
        input.append(ISO_8859_1.decode(bytes.flip()));
    }

    @Override
    public void onWritable() {
        try {
            socket.write(output);
        } catch (IOException e) {
            // The read side reports the failure, after the input that explains it.
            output.limit(0);
        }
        socket.setInterest(true, output.hasRemaining());
    }
}
