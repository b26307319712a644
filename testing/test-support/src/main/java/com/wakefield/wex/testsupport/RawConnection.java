package com.wakefield.wex.testsupport;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/** A peer that completes the handshake and then follows no protocol. It sends no heartbeats and has no timeout. */
public final class RawConnection implements RawPeer, ConnectionHandler {
    private static final long NEVER_NS = Duration.ofDays(1).toNanos();
    public static final ConnectionOptions OPTIONS = new ConnectionOptions(256 * 1024, 256 << 20, NEVER_NS, NEVER_NS);

    private final List<Frame> frames = new ArrayList<>();
    private final List<byte[]> deferredOutput = new ArrayList<>();
    private @Nullable Connection connection;
    private String closeText = "";

    public static RawConnection connect(EventLoop loop, Endpoint endpoint, Credentials credentials) {
        RawConnection peer = new RawConnection();
        peer.connection = loop.connect(endpoint, OPTIONS, credentials, peer);
        return peer;
    }

    public boolean isOpen() {
        return connection != null && connection.isOpen();
    }

    public void setReadEnabled(boolean enabled) {
        requireNonNull(connection).setReadEnabled(enabled);
    }

    /** Returns the received frames of {@code type}. */
    public List<Frame> getFrames(int type) {
        return frames.stream().filter(frame -> frame.getType() == type).toList();
    }

    /** Returns the received messages of the type that {@code decoderFactory} decodes. */
    public <T extends MessageDecoderFlyweight> List<T> getMessages(Supplier<T> decoderFactory) {
        return getFrames(decoderFactory.get().sbeTemplateId()).stream()
                .map(frame -> frame.decode(decoderFactory.get()))
                .toList();
    }

    @Override
    public void send(byte[] bytes) {
        if (connection != null && connection.isOpen()) {
            connection.appendFrames(new UnsafeBuffer(bytes), 0, bytes.length);
        } else {
            deferredOutput.add(bytes);
        }
    }

    @Override
    public void close() {
        requireNonNull(connection).close();
    }

    @Override
    public boolean isClosed() {
        return !closeText.isEmpty();
    }

    @Override
    public String getCloseText() {
        return closeText;
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
        List.copyOf(deferredOutput).forEach(this::send);
    }

    @Override
    public void onFrame(Connection source, Frame frame) {
        byte[] bytes = new byte[frame.getLength()];
        frame.getBuffer().getBytes(frame.getOffset(), bytes);
        frames.add(new Frame().wrap(new UnsafeBuffer(bytes), 0));
    }

    @Override
    public void onClose(Connection source, DisconnectReason reason, String message) {
        closeText = reason + ": " + message;
    }
}
