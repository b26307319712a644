package com.wakefield.wex.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.DisconnectDecoder;
import com.wakefield.wex.protocol.codec.DisconnectEncoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.HeartbeatDecoder;
import com.wakefield.wex.protocol.codec.HeartbeatEncoder;
import com.wakefield.wex.transport.tcp.ConnectionInput;
import com.wakefield.wex.transport.tcp.ConnectionOutput;
import com.wakefield.wex.transport.tcp.OutputBuffer;
import com.wakefield.wex.transport.tcp.RoundTripProbe;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * An authenticated stream of frames, with heartbeats. Appended frames are written at the end of the event loop's
 * iteration, or shortly after it under load. Appending never blocks or fails: after the connection has closed, frames
 * are discarded.
 */
public final class Connection {
    /** The frames that are handled in one step of the event loop's running clock. */
    public static final int STEP_LENGTH = 4 * 1024;

    private static final int MAX_HANDSHAKE_FRAME_LENGTH = 1024;
    private static final int MAX_DISCONNECT_MESSAGE_LENGTH = 512;

    /** Without {@code replyCount}, which would make it a probe. */
    private static final DirectBuffer HEARTBEAT = Frame.encodeForVersion(new HeartbeatEncoder(), 0, heartbeat -> {});

    private enum State {
        AUTHENTICATING,
        OPEN,
        CLOSED
    }

    private final EventLoop loop;
    private final Socket socket;
    private final ConnectionOptions options;
    private final ConnectionInput input;
    private final ConnectionOutput output;
    private final OutputBuffer outputBuffer;
    private final RoundTripProbe probe;
    private final SocketHandler socketHandler = new SocketHandler();
    private final Timer heartbeatTimer;
    private ConnectionHandler handler;
    private State state = State.AUTHENTICATING;
    private int protocolVersion = ProtocolVersion.CURRENT;
    private boolean startsProbes;
    private long writeCountAtHeartbeatCheck;
    private long lastFrameNs;
    private long lastHeartbeatNs = Long.MIN_VALUE;
    private long idleTimeoutNs;

    Connection(EventLoop loop, Socket socket, ConnectionOptions options, ConnectionHandler handshake) {
        this.loop = loop;
        this.socket = socket;
        this.options = options;
        this.idleTimeoutNs = options.idleTimeoutNs();
        this.handler = handshake;
        this.input = new ConnectionInput(loop, socket, loop.getFrameReader(), this, this::dispatchFrame);
        input.setMaxFrameLength(MAX_HANDSHAKE_FRAME_LENGTH);
        this.output = new ConnectionOutput(socket, loop.getFlushScheduler(), loop::getCompressor, socketHandler);
        this.outputBuffer = output.getBuffer();
        this.probe = new RoundTripProbe(this, output);
        this.lastFrameNs = loop.refreshTime();
        this.heartbeatTimer = loop.createTimer(this::checkHeartbeats);
        heartbeatTimer.scheduleRepeating(options.heartbeatIntervalNs());
        socket.setHandler(socketHandler);
    }

    /** Appends a message. Its fields are 0 until the caller sets them, before it uses this connection again. */
    public <T extends MessageEncoderFlyweight> T append(T encoder) {
        return append(encoder, 0);
    }

    /**
     * Like {@link #append(MessageEncoderFlyweight)}; the caller also fills {@code payloadLength} bytes after the block.
     */
    public <T extends MessageEncoderFlyweight> T append(T encoder, int payloadLength) {
        int offset = claim(Frame.HEADER_LENGTH + encoder.sbeBlockLength() + payloadLength);
        outputBuffer.getBuffer().setMemory(offset + Frame.HEADER_LENGTH, encoder.sbeBlockLength(), (byte) 0);
        return Frame.encode(encoder, outputBuffer.getBuffer(), offset, payloadLength);
    }

    /** Like {@link #append(MessageEncoderFlyweight)}, with a payload copied from {@code payload}. */
    public <T extends MessageEncoderFlyweight> T append(T encoder, DirectBuffer payload, int offset, int length) {
        append(encoder, length);
        outputBuffer.getBuffer().putBytes(encoder.offset() + encoder.sbeBlockLength(), payload, offset, length);
        return encoder;
    }

    public void appendHeartbeat() {
        appendFrames(HEARTBEAT, 0, HEARTBEAT.capacity());
    }

    /** For a frame handler that may keep the event loop, and so the heartbeat timer, from running for seconds. */
    public void sendHeartbeatIfLoopIsLate() {
        long nowNs = loop.getClock().getMonotonicNs();
        if (nowNs - Math.max(loop.getWorkStartNs(), lastHeartbeatNs) > options.heartbeatIntervalNs()) {
            lastHeartbeatNs = nowNs;
            appendHeartbeat();
            flush();
        }
    }

    /** Appends whole frames that are already encoded. */
    public void appendFrames(DirectBuffer frames, int offset, int length) {
        int outputOffset = claim(length);
        outputBuffer.getBuffer().putBytes(outputOffset, frames, offset, length);
    }

    /** Appends {@code frame}, and wraps {@code encoder} around the copy. */
    public <T extends MessageEncoderFlyweight> T appendCopy(T encoder, Frame frame) {
        int outputOffset = claim(frame.getLength());
        outputBuffer.getBuffer().putBytes(outputOffset, frame.getBuffer(), frame.getOffset(), frame.getLength());
        encoder.wrap(outputBuffer.getBuffer(), outputOffset + Frame.HEADER_LENGTH);
        return encoder;
    }

    /**
     * Writes whole frames now, and empties {@code frames}. Unless output is pending, it bypasses this connection's
     * buffer, which among thousands is not in the CPU cache.
     */
    public void sendFrames(OutputBuffer frames) {
        if (state == State.OPEN && outputBuffer.getPendingBytes() == 0) {
            output.writeToSocket(frames);
        }
        if (frames.getPendingBytes() > 0) {
            appendFrames(frames.getBuffer(), frames.getStartOffset(), frames.getPendingBytes());
            frames.clear();
        }
    }

    /** Returns the number of bytes appended and not yet accepted by the socket. */
    public int getPendingBytes() {
        return outputBuffer.getPendingBytes();
    }

    /**
     * Returns the offset in the TCP stream at which the output ends. Call {@link #flush} first, which compresses it.
     */
    public long getOutputEndOffset() {
        return output.getWrittenBytes() + outputBuffer.getPendingBytes();
    }

    /** Returns the offset in the TCP stream up to which the peer's host has acknowledged the output. */
    public long readAcknowledgedOffset() {
        return output.getWrittenBytes() - socket.readUnacknowledgedBytes();
    }

    /** Returns whether a write can compress the output, which moves its frames. */
    public boolean mayCompress() {
        return output.hasCompressor();
    }

    /** See {@link OutputBuffer#trimCapacity}. */
    public void trimOutputBuffer() {
        outputBuffer.trimCapacity();
    }

    /** Returns whether the socket's send buffer was full at the last write. */
    public boolean isWriteBlocked() {
        return output.isBlocked();
    }

    /**
     * Makes the event loop write this connection first and batch it less, because it carries the traffic of many. Also
     * calls {@link #makeCompressionOptional}.
     */
    public void prioritize() {
        output.prioritize();
        makeCompressionOptional();
    }

    /**
     * Skips compression while the event loop {@linkplain EventLoop#isLate is late}, because orders would wait for it.
     * See journal/late-loops.md.
     */
    public void makeCompressionOptional() {
        output.makeCompressionOptional();
    }

    /**
     * Limits this connection to one time slice per iteration. Its excess input then waits in its own socket, instead of
     * aging that of all others.
     */
    public void enableReadQuota() {
        input.enableQuota();
    }

    /** Makes each iteration read several buffers, because this connection carries the answers to the input of many. */
    public void enableDraining() {
        input.enableDraining();
    }

    /** Lets {@code listener} complete fields of the pending output just before each write. */
    public void setWriteListener(Consumer<OutputBuffer> listener) {
        output.setWriteListener(listener);
    }

    /** See {@link Socket#enableLingering}. */
    public void enableLingering() {
        socket.enableLingering();
    }

    /** Replaces {@link ConnectionOptions#idleTimeoutNs}, once the kind of peer is known. */
    public void setIdleTimeoutNs(long timeoutNs) {
        idleTimeoutNs = timeoutNs;
    }

    /** Replaces {@link ConnectionOptions#heartbeatIntervalNs} as the interval of the heartbeats. */
    public void setHeartbeatIntervalNs(long intervalNs) {
        if (state != State.CLOSED) {
            heartbeatTimer.scheduleRepeating(intervalNs);
        }
    }

    /** Writes pending output now instead of at the end of the iteration. */
    public void flush() {
        output.flush();
    }

    /** Like {@link #flush}, but leaves output that a busy loop holds back to combine it with more. */
    public void flushIfDue() {
        output.flushIfDue();
    }

    /** Pauses or resumes reading, to apply TCP backpressure. Frames that were already read are still delivered. */
    public void setReadEnabled(boolean enabled) {
        if (input.isEnabled() != enabled && state != State.CLOSED) {
            input.setEnabled(enabled);
            lastFrameNs = loop.getNowNs();
            updateSocketInterest();
        }
    }

    /** Returns whether both ends have authenticated and the connection has not closed since. */
    public boolean isOpen() {
        return state == State.OPEN;
    }

    /** Returns the version that the handshake agreed on. The peer knows no message type of a later version. */
    public int getProtocolVersion() {
        return protocolVersion;
    }

    /** See {@link Socket#isConnecting}. */
    public boolean isConnecting() {
        return socket.isConnecting();
    }

    public boolean isClosed() {
        return state == State.CLOSED;
    }

    /** Returns the earliest monotonic time at which the frame that is being handled can have reached the socket. */
    public long getArrivalNs() {
        return input.getArrivalNs();
    }

    /** See {@code ArrivalEstimator.getQueueStartNs}. */
    public long getQueueStartNs() {
        return input.getQueueStartNs();
    }

    /** Returns when the current read began. A frame's handler can have advanced the loop's time since. */
    public long getReadStartNs() {
        return input.getReadStartNs();
    }

    /** Returns the monotonic time at which the last frame arrived. */
    public long getLastFrameNs() {
        return lastFrameNs;
    }

    /** Sends pending output and the reason, as far as the socket accepts them without blocking, and closes. */
    public void disconnect(DisconnectReason reason, String message) {
        if (state != State.CLOSED) {
            UnsafeBuffer text = new UnsafeBuffer(message.getBytes(UTF_8));
            int length = Math.min(text.capacity(), MAX_DISCONNECT_MESSAGE_LENGTH);
            append(new DisconnectEncoder(), text, 0, length).reason(reason);
            output.writePendingBytes();
            closeSocket(reason, message);
        }
    }

    public void close() {
        disconnect(DisconnectReason.CLOSED, "closed by the application");
    }

    void enableProbes() {
        startsProbes = true;
    }

    void propagateExceptions() {
        socket.propagateExceptions();
    }

    void completeHandshake(int agreedVersion, Supplier<ConnectionHandler> handlerFactory) {
        protocolVersion = agreedVersion;
        state = State.OPEN;
        input.setMaxFrameLength(options.maxFrameLength());
        lastFrameNs = loop.getNowNs();
        handler = handlerFactory.get();
        handler.onOpen(this);
    }

    private void dispatchFrame(Frame frame) {
        if (state == State.OPEN) {
            lastFrameNs = loop.getNowNs();
        }
        if (frame.getType() == DisconnectDecoder.TEMPLATE_ID) {
            DisconnectDecoder disconnect = frame.decode(new DisconnectDecoder());
            closeSocket(disconnect.reason(), frame.getPayloadText(disconnect));
        } else if (frame.getType() != HeartbeatDecoder.TEMPLATE_ID) {
            handler.onFrame(this, frame);
        } else if (state == State.OPEN && options.measuresRoundTrip()) {
            probe.onHeartbeat(frame, loop.getNowNs());
        }
    }

    private int claim(int length) {
        if (outputBuffer.getPendingBytes() > options.maxPendingBytes()) {
            closeSocket(
                    DisconnectReason.LIMIT_EXCEEDED, "unsent output exceeds " + options.maxPendingBytes() + " bytes");
        }
        return output.claim(length);
    }

    private void updateSocketInterest() {
        socket.setInterest(input.isEnabled(), output.isBlocked());
    }

    private void checkHeartbeats() {
        if (startsProbes && state == State.OPEN) {
            probe.startIfDue(loop.getNowNs());
        }
        if (input.isEnabled() && loop.getWorkStartNs() - lastFrameNs > idleTimeoutNs) {
            String expected = state == State.OPEN ? "message" : "handshake";
            long timeoutMs = NANOSECONDS.toMillis(idleTimeoutNs);
            disconnect(DisconnectReason.TIMEOUT, "no " + expected + " within " + timeoutMs + " ms");
        } else if (state == State.OPEN
                && output.getWriteCount() == writeCountAtHeartbeatCheck
                && outputBuffer.getPendingBytes() == 0) {
            appendHeartbeat();
            flush();
        }
        writeCountAtHeartbeatCheck = output.getWriteCount();
    }

    private void closeSocket(DisconnectReason reason, String message) {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            heartbeatTimer.cancel();
            output.close();
            socket.close();
            loop.execute(() -> {
                handler.onClose(this, reason, message);
                outputBuffer.release();
            });
        }
    }

    private final class SocketHandler implements Socket.Handler, ConnectionOutput.Owner {
        @Override
        public void onReadable() {
            try {
                input.readFrames();
            } catch (IOException e) {
                closeSocket(DisconnectReason.CONNECTION_LOST, Objects.toString(e.getMessage(), e.toString()));
            } catch (ProtocolException e) {
                disconnect(DisconnectReason.PROTOCOL_ERROR, String.valueOf(e.getMessage()));
            }
        }

        @Override
        public void onBlockedChanged() {
            updateSocketInterest();
        }

        /** The read side reports the failure, after any Disconnect message that explains it. */
        @Override
        public void onWriteFailure() {
            setReadEnabled(true);
        }

        @Override
        public void onWritable() {
            output.writePendingBytes();
        }
    }
}
