package com.wakefield.wex.transport.datagram;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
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
    private static final int BLOCK_LENGTH = 64;
    private static final long INNER_PADDING = 0x3636_3636_3636_3636L;
    private static final long OUTER_PADDING = 0x5c5c_5c5c_5c5c_5c5cL;

    private final MessageDigest sha256;
    private final ByteBuffer keyBlock = ByteBuffer.allocate(BLOCK_LENGTH);
    private final byte[] digest;
    private final byte[] bytes = new byte[MAX_LENGTH];
    private final ByteBuffer byteBuffer = ByteBuffer.wrap(bytes);
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final Frame frame = new Frame();
    private int readOffset;
    private int framesLength;

    public DatagramBuffer() {
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK does not provide SHA-256", e);
        }
        digest = new byte[sha256.getDigestLength()];
    }

    /** Returns a session's key, which both ends compute, so that it never crosses the network. */
    public DatagramKey deriveKey(String password, byte[] serverNonce, byte[] clientNonce) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(password.getBytes(UTF_8), ALGORITHM));
            mac.update(KEY_LABEL);
            mac.update(serverNonce);
            return new DatagramKey(mac.doFinal(clientNonce));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot derive a key with " + ALGORITHM, e);
        }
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
    public void send(DatagramSocket socket, @Nullable SocketAddress target, DatagramKey key) {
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
    public boolean isAuthentic(DatagramKey key) {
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

    /** RFC 2104 over the JDK's SHA-256, because {@link Mac} allocates for each datagram. */
    private void computeDigest(DatagramKey key) {
        hashWithKey(key, INNER_PADDING, bytes, framesLength);
        hashWithKey(key, OUTER_PADDING, digest, digest.length);
    }

    private void hashWithKey(DatagramKey key, long padding, byte[] input, int length) {
        key.writePaddedBlock(keyBlock, padding);
        sha256.update(keyBlock.array());
        sha256.update(input, 0, length);
        try {
            sha256.digest(digest, 0, digest.length);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot compute a SHA-256 digest", e);
        }
    }
}
