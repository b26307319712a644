package com.wakefield.wex.transport.datagram;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Writes or reads one authenticated datagram at a time: whole {@link Frame}s, then the first {@value #TAG_LENGTH} bytes
 * of their HMAC-SHA256. The sessions of a thread share an instance, so that it stays in the CPU cache.
 */
public final class DatagramBuffer {
    /** Leaves 52 bytes of an MTU of 1,500 for a tunnel, beside the headers of IPv6 and UDP. */
    public static final int MAX_LENGTH = 1_400;

    public static final int TAG_LENGTH = 16;

    private static final String ALGORITHM = "HmacSHA256";
    private static final byte[] KEY_LABEL = "wex-datagram".getBytes(UTF_8);

    private final Mac mac;
    private final byte[] digest;
    private final byte[] bytes = new byte[MAX_LENGTH];
    private final ByteBuffer byteBuffer = ByteBuffer.wrap(bytes);
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final Frame frame = new Frame();
    private int readOffset;
    private int framesLength;

    public DatagramBuffer() {
        try {
            mac = Mac.getInstance(ALGORITHM);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK does not provide " + ALGORITHM, e);
        }
        digest = new byte[mac.getMacLength()];
    }

    /** Returns a session's key, which both ends compute, so that it never crosses the network. */
    public SecretKey deriveKey(String password, byte[] serverNonce, byte[] clientNonce) {
        initializeMac(new SecretKeySpec(password.getBytes(UTF_8), ALGORITHM));
        mac.update(KEY_LABEL);
        mac.update(serverNonce);
        return new SecretKeySpec(mac.doFinal(clientNonce), ALGORITHM);
    }

    /** Discards the contents, and appends the first message of a new datagram. */
    public <T extends MessageEncoderFlyweight> T startDatagram(T encoder) {
        framesLength = Frame.HEADER_LENGTH + encoder.sbeBlockLength();
        return Frame.encode(encoder, buffer, 0, 0);
    }

    /** Discards the contents. */
    public void clear() {
        framesLength = 0;
    }

    /** Appends encoded frames, which must leave room for the tag. */
    public void appendFrames(DirectBuffer frames, int offset, int length) {
        buffer.putBytes(framesLength, frames, offset, length);
        framesLength += length;
    }

    /** Appends the tag and sends the datagram; see {@link DatagramSocket#send}. */
    public void send(DatagramSocket socket, @Nullable SocketAddress target, SecretKey key) {
        computeDigest(key);
        System.arraycopy(digest, 0, bytes, framesLength, TAG_LENGTH);
        socket.send(byteBuffer.limit(framesLength + TAG_LENGTH).position(0), target);
    }

    /** Replaces the contents with the socket's next datagram. Returns its source, or null if none is waiting. */
    public @Nullable SocketAddress receive(DatagramSocket socket) {
        SocketAddress source = socket.receive(byteBuffer.clear());
        readOffset = 0;
        framesLength = byteBuffer.position() - TAG_LENGTH;
        return source;
    }

    /** Returns whether the received datagram has the tag of {@code key}. The comparison takes constant time. */
    public boolean isAuthentic(SecretKey key) {
        if (framesLength < Frame.HEADER_LENGTH) {
            return false;
        }
        computeDigest(key);
        int differingBits = 0;
        for (int index = 0; index < TAG_LENGTH; index++) {
            differingBits |= digest[index] ^ bytes[framesLength + index];
        }
        return differingBits == 0;
    }

    public boolean hasNextFrame() {
        return readOffset < framesLength;
    }

    /**
     * Returns a view of the received datagram's next frame.
     *
     * @throws ProtocolException if no whole frame remains
     */
    public Frame readFrame() {
        int remainingLength = framesLength - readOffset;
        int length = remainingLength < Frame.HEADER_LENGTH ? 0 : Frame.readLength(buffer, readOffset);
        if (length < Frame.HEADER_LENGTH || length > remainingLength) {
            throw new ProtocolException(
                    "a datagram's frame has length " + length + ", but " + remainingLength + " bytes remain");
        }
        frame.wrap(buffer, readOffset);
        readOffset += length;
        return frame;
    }

    /** Returns the length of the copied frames. */
    int copyFramesTo(MutableDirectBuffer destination, int offset) {
        destination.putBytes(offset, bytes, 0, framesLength);
        return framesLength;
    }

    private void computeDigest(SecretKey key) {
        initializeMac(key);
        mac.update(bytes, 0, framesLength);
        try {
            mac.doFinal(digest, 0);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot compute an " + ALGORITHM + " digest", e);
        }
    }

    private void initializeMac(SecretKey key) {
        try {
            mac.init(key);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot use the key for " + ALGORITHM, e);
        }
    }
}
