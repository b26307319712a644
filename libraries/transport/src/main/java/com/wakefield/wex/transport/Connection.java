package com.wakefield.wex.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.DisconnectDecoder;
import com.wakefield.wex.protocol.codec.DisconnectEncoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.HeartbeatDecoder;
import com.wakefield.wex.protocol.codec.HeartbeatEncoder;
import java.io.IOException;
import java.util.Deque;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated stream of frames, with heartbeats. Appended frames are written at the end of the event loop's
 * iteration, or by the {@link WritePacer}. Appending never blocks or fails: after the connection has closed, frames are
 * discarded.
 */
public final class Connection {
    /** The frames that are handled in one step of the event loop's running clock. */
    public static final int STEP_LENGTH = 4 * 1024;

    private static final int MAX_HANDSHAKE_FRAME_LENGTH = 1024;
    private static final int MAX_DISCONNECT_MESSAGE_LENGTH = 512;

    /** A small part of the queue limit, and many times the cost of a system call. */
    private static final long QUOTA_TIME_SLICE_NS = MICROSECONDS.toNanos(200);

    private static final int QUOTA_READ_LENGTH = 4 * 1024;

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
    private final OutputBuffer output = new OutputBuffer();
    private final FrameReader.PartialFrame partialFrame = new FrameReader.PartialFrame();
    private final RoundTripProbe probe = new RoundTripProbe(this);
    private final ArrivalEstimator arrivalEstimator;
    private final SocketHandler socketHandler = new SocketHandler();
    private final Timer heartbeatTimer;
    private ConnectionHandler handler;
    private State state = State.AUTHENTICATING;
    private int protocolVersion = ProtocolVersion.CURRENT;
    private boolean flushScheduled;
    private boolean prioritized;
    private boolean startsProbes;
    private boolean readEnabled = true;
    private boolean writeBlocked;
    private boolean wroteSinceHeartbeatCheck;
    private long lastFrameNs;
    private long readStartNs;
    private long lastHeartbeatNs = Long.MIN_VALUE;
    private long idleTimeoutNs;
    private @Nullable FrameCompressor compressor;
    private @Nullable Consumer<OutputBuffer> writeListener;
    private boolean hasReadQuota;
    private int stepLength;
    private int bytesSinceLastWrite;
    private long writtenBytes;

    Connection(EventLoop loop, Socket socket, ConnectionOptions options, ConnectionHandler handshake) {
        this.loop = loop;
        this.socket = socket;
        this.options = options;
        this.idleTimeoutNs = options.idleTimeoutNs();
        this.handler = handshake;
        this.arrivalEstimator = new ArrivalEstimator(loop);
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
        output.getBuffer().setMemory(offset + Frame.HEADER_LENGTH, encoder.sbeBlockLength(), (byte) 0);
        return Frame.encode(encoder, output.getBuffer(), offset, payloadLength);
    }

    /** Like {@link #append(MessageEncoderFlyweight)}, with a payload copied from {@code payload}. */
    public <T extends MessageEncoderFlyweight> T append(T encoder, DirectBuffer payload, int offset, int length) {
        append(encoder, length);
        output.getBuffer().putBytes(encoder.offset() + encoder.sbeBlockLength(), payload, offset, length);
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
        output.getBuffer().putBytes(outputOffset, frames, offset, length);
    }

    /**
     * Writes whole frames now, and empties {@code frames}. Unless output is pending, it bypasses this connection's
     * buffer, which among thousands is not in the CPU cache.
     */
    public void sendFrames(OutputBuffer frames) {
        if (state == State.OPEN && output.getPendingBytes() == 0) {
            writeToSocket(frames);
        }
        if (frames.getPendingBytes() > 0) {
            appendFrames(frames.getBuffer(), frames.getStartOffset(), frames.getPendingBytes());
            frames.clear();
        }
    }

    /** Returns the number of bytes appended and not yet accepted by the socket. */
    public int getPendingBytes() {
        return output.getPendingBytes();
    }

    /**
     * Returns the offset in the TCP stream at which the output ends. Call {@link #flush} first, which compresses it.
     */
    public long getOutputEndOffset() {
        return writtenBytes + output.getPendingBytes();
    }

    /** Returns the offset in the TCP stream up to which the peer's host has acknowledged the output. */
    public long readAcknowledgedOffset() {
        return writtenBytes - socket.readUnacknowledgedBytes();
    }

    /** See {@link OutputBuffer#trimCapacity}. */
    public void trimOutputBuffer() {
        output.trimCapacity();
    }

    /** Returns whether the socket's send buffer was full at the last write. */
    public boolean isWriteBlocked() {
        return writeBlocked;
    }

    /**
     * Makes the event loop write this connection first and pace it separately, because it carries the traffic of many.
     */
    public void prioritize() {
        prioritized = true;
    }

    /**
     * Limits this connection to one time slice per iteration. Its excess input then waits in its own socket, instead of
     * aging that of all others.
     */
    public void enableReadQuota() {
        hasReadQuota = true;
    }

    /** Lets {@code listener} complete fields of the pending output just before each write. */
    public void setWriteListener(Consumer<OutputBuffer> listener) {
        writeListener = listener;
    }

    /** See {@link Socket#enableLingering}. */
    public void enableLingering() {
        socket.enableLingering();
    }

    /** Replaces {@link ConnectionOptions#idleTimeoutNs}, once the kind of peer is known. */
    public void setIdleTimeoutNs(long timeoutNs) {
        idleTimeoutNs = timeoutNs;
    }

    /** Writes pending output now instead of at the end of the iteration. */
    public void flush() {
        if (!writeBlocked) {
            writeOutput();
        }
    }

    /** Like {@link #flush}, but leaves the output of a paced connection for the next round. */
    public void flushUnlessPaced() {
        if (!isPaced()) {
            flush();
        }
    }

    /** Reads the socket now instead of in the next iteration. Must not be called from a frame handler. */
    public void readInput() {
        if (state == State.OPEN && readEnabled) {
            socketHandler.onReadable();
        }
    }

    /** Pauses or resumes reading, to apply TCP backpressure. Frames that were already read are still delivered. */
    public void setReadEnabled(boolean enabled) {
        if (readEnabled != enabled && state != State.CLOSED) {
            readEnabled = enabled;
            if (enabled) {
                arrivalEstimator.onReadEnabled(socket);
            } else {
                arrivalEstimator.onReadDisabled();
            }
            lastFrameNs = loop.getNowNs();
            socket.setInterest(readEnabled, writeBlocked);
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
        return arrivalEstimator.getArrivalNs();
    }

    /** Returns when the current read began. A frame's handler can have advanced the loop's time since. */
    public long getReadStartNs() {
        return readStartNs;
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
            writeOutput();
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
        lastFrameNs = loop.getNowNs();
        handler = handlerFactory.get();
        handler.onOpen(this);
    }

    long getWriteCostNs() {
        return options.pacing().getWriteCostNs();
    }

    int getMaxFrameLength() {
        return state == State.OPEN ? options.maxFrameLength() : MAX_HANDSHAKE_FRAME_LENGTH;
    }

    int getMaxReadLength() {
        return hasReadQuota ? QUOTA_READ_LENGTH : getMaxFrameLength();
    }

    void onRead(int length, boolean filledBuffer) {
        readStartNs = loop.getNowNs();
        stepLength = 0;
        arrivalEstimator.onRead(length, filledBuffer);
    }

    void dispatchFrame(Frame frame) {
        stepLength += frame.getLength();
        if (stepLength > STEP_LENGTH) {
            stepLength = 0;
            loop.refreshTime();
        }
        if (state == State.OPEN) {
            lastFrameNs = loop.getNowNs();
        }
        if (frame.getType() == DisconnectDecoder.TEMPLATE_ID) {
            DisconnectDecoder disconnect = frame.decode(new DisconnectDecoder());
            closeSocket(disconnect.reason(), frame.getPayloadText(disconnect));
        } else if (frame.getType() != HeartbeatDecoder.TEMPLATE_ID) {
            handler.onFrame(this, frame);
        } else if (state == State.OPEN && options.pacing() != Pacing.NONE) {
            probe.onHeartbeat(frame, loop.getNowNs());
            boolean paced = probe.getRoundTripNs() >= WritePacer.MIN_PACED_ROUND_TRIP_NS;
            compressor = paced ? loop.getCompressor() : null;
        }
    }

    static void flushAll(Deque<Connection> queue) {
        for (Connection connection = queue.poll(); connection != null; connection = queue.poll()) {
            connection.flushScheduled = false;
            connection.flush();
            connection.loop.refreshTime();
        }
    }

    private int claim(int length) {
        if (output.getPendingBytes() > options.maxPendingBytes()) {
            closeSocket(
                    DisconnectReason.LIMIT_EXCEEDED, "unsent output exceeds " + options.maxPendingBytes() + " bytes");
        }
        if (state == State.CLOSED) {
            output.clear();
        } else if (!flushScheduled) {
            flushScheduled = true;
            loop.scheduleFlush(this, isPaced(), prioritized);
        }
        bytesSinceLastWrite += length;
        return output.claim(length);
    }

    /** A connection has a compressor exactly while it is paced. */
    private boolean isPaced() {
        return compressor != null;
    }

    private void writeOutput() {
        if (state == State.CLOSED || output.getPendingBytes() == 0) {
            return;
        }
        if (writeListener != null) {
            writeListener.accept(output);
        }
        if (compressor != null && bytesSinceLastWrite >= FrameCompressor.MIN_RUN_LENGTH) {
            output.compressLastFrames(bytesSinceLastWrite, compressor);
        }
        bytesSinceLastWrite = 0;

        writeToSocket(output);
        boolean hasPendingBytes = output.getPendingBytes() > 0;
        if (writeBlocked != hasPendingBytes) {
            writeBlocked = hasPendingBytes;
            socket.setInterest(readEnabled, writeBlocked);
        }
    }

    private void writeToSocket(OutputBuffer source) {
        try {
            int pendingBytes = source.getPendingBytes();
            source.writeTo(socket);
            writtenBytes += pendingBytes - source.getPendingBytes();
        } catch (IOException e) {
            // The read side reports the failure, after any Disconnect message that explains it.
            source.clear();
            setReadEnabled(true);
        }
        wroteSinceHeartbeatCheck = true;
    }

    private void checkHeartbeats() {
        if (startsProbes && state == State.OPEN) {
            probe.startUnlessPending(loop.getNowNs());
        }
        if (readEnabled && loop.getWorkStartNs() - lastFrameNs > idleTimeoutNs) {
            String expected = state == State.OPEN ? "message" : "handshake";
            long timeoutMs = NANOSECONDS.toMillis(idleTimeoutNs);
            disconnect(DisconnectReason.TIMEOUT, "no " + expected + " within " + timeoutMs + " ms");
        } else if (state == State.OPEN && !wroteSinceHeartbeatCheck && output.getPendingBytes() == 0) {
            appendHeartbeat();
            flush();
        }
        wroteSinceHeartbeatCheck = false;
    }

    private void closeSocket(DisconnectReason reason, String message) {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            heartbeatTimer.cancel();
            socket.close();
            loop.execute(() -> {
                handler.onClose(this, reason, message);
                output.release();
            });
        }
    }

    private final class SocketHandler implements Socket.Handler {
        @Override
        public void onReadable() {
            long startNs = loop.refreshTime();
            try {
                int readLength;
                do {
                    readLength = loop.getFrameReader().readFrames(socket, partialFrame, Connection.this);
                } while (hasReadQuota
                        && readLength == QUOTA_READ_LENGTH
                        && readEnabled
                        && state == State.OPEN
                        && loop.refreshTime() - startNs < QUOTA_TIME_SLICE_NS);
                if (readEnabled && state == State.OPEN) {
                    arrivalEstimator.onReadEnd(socket);
                }
            } catch (IOException e) {
                closeSocket(DisconnectReason.CONNECTION_LOST, Objects.toString(e.getMessage(), e.toString()));
            } catch (ProtocolException e) {
                disconnect(DisconnectReason.PROTOCOL_ERROR, String.valueOf(e.getMessage()));
            }
        }

        @Override
        public void onWritable() {
            writeOutput();
        }
    }
}
