package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.transport.ByteConnection;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * The frames in which a {@link SocketProxy} forwards a member's bytes, outside of TLS. An instance decodes one stream.
 *
 * <pre>
 * uint8   version, which starts neither a FIX message nor a TLS record
 * uint16  payload length, big-endian
 * uint16  microseconds for which the payload has waited, big-endian and saturating
 * </pre>
 *
 * Frames need no authentication, because a sender can only add to the wait of its own orders.
 */
final class ProxyFraming {
    private static final byte VERSION_1 = (byte) 0xF1;
    private static final int HEADER_LENGTH = 5;

    private final ByteConnection connection;
    private final Consumer<ByteBuffer> handler;
    private final ByteBuffer payload;
    private int remainingLength;
    private long queuedNs;

    /** {@code handler} gets the payloads of {@code connection}, up to {@code inputCapacity} bytes at a time. */
    ProxyFraming(ByteConnection connection, Consumer<ByteBuffer> handler, int inputCapacity) {
        this.connection = connection;
        this.handler = handler;
        this.payload = ByteBuffer.allocate(inputCapacity);
    }

    static boolean isFrameStart(byte firstByte) {
        return firstByte == VERSION_1;
    }

    static ByteBuffer encodeHeader(int payloadLength, long queuedNs) {
        return ByteBuffer.allocate(HEADER_LENGTH)
                .put(VERSION_1)
                .putChar((char) payloadLength)
                .putChar((char) Requests.toQueuedUs(queuedNs))
                .flip();
    }

    /** Returns how long the latest payload has waited in proxies. */
    long getQueuedNs() {
        return queuedNs;
    }

    /** Consumes {@code input} apart from an incomplete header. An invalid header closes the connection. */
    void decodeInput(ByteBuffer input) {
        while (!connection.isClosed() && input.remaining() >= (remainingLength > 0 ? 1 : HEADER_LENGTH)) {
            if (remainingLength > 0) {
                deliverPayload(input);
            } else if (isFrameStart(input.get())) {
                remainingLength = input.getChar();
                queuedNs = MICROSECONDS.toNanos(input.getChar());
            } else {
                connection.close();
            }
        }
    }

    private void deliverPayload(ByteBuffer input) {
        int length = Math.min(remainingLength, Math.min(input.remaining(), payload.remaining()));
        input.get(payload.array(), payload.position(), length);
        remainingLength -= length;
        handler.accept(payload.position(payload.position() + length).flip());
        payload.compact();
    }
}
