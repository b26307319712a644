package com.wakefield.wex.marketdata.websocket;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.auth.ServerSslEngine;
import com.wakefield.wex.transport.tcp.OutputBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server's end of one WebSocket. Its {@link WebSocketCodec} runs on the node's own event loop, so WebSocket
 * subscribers share the relay's books without locks or thread hand-offs.
 */
final class WebSocketConnection implements ByteConnection.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(WebSocketConnection.class);

    /** Bounds what the codecs buffer for a client that has not logged in, and therefore has no quota. */
    private static final int MAX_INPUT_BYTES_BEFORE_LOGIN = 16 * 1024;

    private static final long NO_POSITION = -1;

    // The header of an unmasked, unfragmented frame; see RFC 6455 section 5.2.
    private static final byte FINAL_TEXT_FRAME = (byte) 0x81;
    private static final byte FINAL_PING_FRAME = (byte) 0x89;
    private static final int MAX_SHORT_LENGTH = 125;
    private static final byte EXTENDED_LENGTH_MARKER = 126;

    private final EventLoop loop;
    private final Listener listener;
    private final ByteConnection connection;
    private final OutputBuffer sharedOutput;
    private final boolean usesTls;
    private final Timer flushTimer;
    private final WebSocketCodec codec = new WebSocketCodec();
    private final EmbeddedChannel channel = codec.getChannel();
    private @Nullable ByteArrayOutputStream fragments;

    /** The positions of the pings, until the client has shown that it echoes them. */
    private @Nullable Queue<Long> unansweredPings = new ArrayDeque<>(2);

    private boolean isTlsTaskRunning;
    private volatile boolean isClosed;
    private long remainingInputBytes = WebSocketCodec.MAX_REQUEST_LENGTH + MAX_INPUT_BYTES_BEFORE_LOGIN;

    /** Receives the events of a WebSocket. */
    interface Listener {
        /** Handles a message. An {@link IllegalArgumentException} is reported to the client and closes the socket. */
        void onText(String text);

        void onPong(long position);

        /** Follows each read. {@code byteCount} is the memory that holds an incomplete message. */
        void onInputBuffered(int byteCount);

        /** Follows each write that leaves {@code byteCount} bytes unsent. */
        void onOutputBuffered(int byteCount);

        /** Called exactly once, and never from inside a method of the connection. */
        void onClose();
    }

    /** {@code sharedOutput} is empty after each flush, so that all connections of {@code loop} can use the same one. */
    WebSocketConnection(
            EventLoop loop, Socket socket, @Nullable TlsServer tls, OutputBuffer sharedOutput, Listener listener) {
        this.loop = loop;
        this.listener = listener;
        this.connection = new ByteConnection(loop, socket, this);
        this.sharedOutput = sharedOutput;
        this.usesTls = tls != null;
        this.flushTimer = loop.createTimer(this::flushOutput);
        if (tls != null) {
            Executor executor = tls.scheduler().createExecutor(() -> isClosed, this::onTlsTaskEnd);
            codec.enableTls(new ServerSslEngine(tls.context(), loop::getNowNs), task -> runTlsTask(executor, task));
        }
    }

    /** Call this when the client has logged in. */
    void removeInputLimit() {
        remainingInputBytes = Long.MAX_VALUE;
    }

    /** Calls {@link Listener#onInputBuffered}, unless the connection has closed. */
    void reportBufferedInput() {
        if (!isClosed && !isTlsTaskRunning) {
            listener.onInputBuffered(codec.getBufferedBytes() + (fragments == null ? 0 : 2 * fragments.size()));
        }
    }

    void sendText(byte[] text) {
        moveAppendedFramesToCodec();
        sendMessage(new TextWebSocketFrame(Unpooled.copiedBuffer(text)));
    }

    /**
     * Adds a text message of less than 64 KiB, without the allocations of the codec. Call {@link #flush} before any
     * other connection is used.
     */
    void appendText(DirectBuffer text) {
        sharedOutput.getBuffer().putBytes(appendFrame(FINAL_TEXT_FRAME, text.capacity()), text, 0, text.capacity());
    }

    /** Like {@link #appendText}. */
    void appendPing(long position) {
        if (unansweredPings != null) {
            unansweredPings.add(position);
        }
        sharedOutput.getBuffer().putLong(appendFrame(FINAL_PING_FRAME, Long.BYTES), position, BIG_ENDIAN);
    }

    /** Writes the messages now instead of in the next iteration. They share a TLS record and a write. */
    void flush() {
        if (usesTls || flushTimer.isScheduled()) {
            moveAppendedFramesToCodec();
        }
        if (flushTimer.isScheduled()) {
            flushTimer.cancel();
            flushOutput();
        } else if (sharedOutput.getPendingBytes() > 0) {
            connection.sendBytes(sharedOutput);
            checkPendingBytes();
        }
    }

    /** Closes for {@code cause}, which repeating the request would not remove. */
    void disconnect(String cause) {
        disconnect(WebSocketCloseStatus.POLICY_VIOLATION, cause);
    }

    /** Closes for {@code cause}, which is a limit or a timeout. */
    void disconnectForRetry(String cause) {
        disconnect(WebSocketCloseStatus.TRY_AGAIN_LATER, cause);
    }

    /** Reports {@code cause} as an error message, or as an HTTP response before the upgrade, and closes. */
    void disconnect(WebSocketCloseStatus status, String cause) {
        if (codec.isUpgraded()) {
            sendText(FeedJson.encodeError(cause));
            closeWith(new CloseWebSocketFrame(status));
        } else {
            boolean isClientError = status.equals(WebSocketCloseStatus.POLICY_VIOLATION);
            closeWith(createResponse(
                    isClientError ? HttpResponseStatus.BAD_REQUEST : HttpResponseStatus.SERVICE_UNAVAILABLE, cause));
        }
    }

    @Override
    public void onInput(ByteBuffer input) {
        remainingInputBytes -= input.remaining();

        boolean wasUpgraded = codec.isUpgraded();
        runCodec(() -> channel.writeInbound(Unpooled.buffer(input.remaining()).writeBytes(input)));
        if (codec.isUpgraded() && !wasUpgraded) {
            remainingInputBytes = MAX_INPUT_BYTES_BEFORE_LOGIN;
        }
        dispatchMessages();
        // The login may be at the start of this input, or of a TLS record that cannot be decrypted yet.
        if (!isClosed && remainingInputBytes < -codec.getUndecryptedBytes()) {
            disconnect("no login within the first " + MAX_INPUT_BYTES_BEFORE_LOGIN + " bytes");
        }
    }

    @Override
    public void onClose() {
        isClosed = true;
        loop.execute(() -> {
            listener.onClose();
            releaseChannel();
        });
    }

    /** The channel is not thread-safe, so the event loop leaves it alone until {@code task} has ended. */
    private void runTlsTask(Executor executor, Runnable task) {
        if (codec.isUpgraded()) {
            // A renegotiation, during which no book could be sent.
            connection.close();
            return;
        }
        isTlsTaskRunning = true;
        connection.setReadEnabled(false);
        executor.execute(task);
    }

    private void onTlsTaskEnd() {
        isTlsTaskRunning = false;
        if (isClosed) {
            releaseChannel();
        } else {
            connection.setReadEnabled(true);
            runCodec(channel::runPendingTasks);
            dispatchMessages();
        }
    }

    private void releaseChannel() {
        if (!isTlsTaskRunning) {
            runCodec(channel::finishAndReleaseAll);
        }
    }

    /** A channel throws the exceptions that reach none of its handlers, as after it has closed, even checked ones. */
    private void runCodec(Runnable operation) {
        try {
            operation.run();
        } catch (Exception e) {
            LOG.debug("a WebSocket's codec has failed", e);
            connection.close();
        }
    }

    private void dispatchMessages() {
        scheduleFlush();
        while (!isClosed && !channel.inboundMessages().isEmpty()) {
            Object message = channel.readInbound();
            try {
                dispatchMessage(message);
            } catch (IllegalArgumentException e) {
                disconnect(String.valueOf(e.getMessage()));
            } finally {
                ReferenceCountUtil.release(message);
            }
        }
        reportBufferedInput();
    }

    private void dispatchMessage(Object message) {
        if (message instanceof TextWebSocketFrame || message instanceof ContinuationWebSocketFrame) {
            onFragment((WebSocketFrame) message);
        } else if (message instanceof PongWebSocketFrame pong) {
            ByteBuf payload = pong.content();
            onPong(payload.readableBytes() == Long.BYTES ? payload.readLong() : NO_POSITION);
        } else if (message instanceof PingWebSocketFrame ping) {
            sendMessage(new PongWebSocketFrame(ping.content().retain()));
        } else if (message instanceof CloseWebSocketFrame close) {
            closeWith(close.retain());
        } else if (message instanceof WebSocketCodec.UnsupportedVersionException failure) {
            FullHttpResponse response =
                    createResponse(HttpResponseStatus.UPGRADE_REQUIRED, String.valueOf(failure.getMessage()));
            response.headers().set(HttpHeaderNames.SEC_WEBSOCKET_VERSION, WebSocketCodec.VERSION);
            response.headers().set(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET);
            closeWith(response);
        } else if (message instanceof Throwable failure) {
            disconnect("invalid WebSocket input: " + failure.getMessage());
        } else {
            disconnect("expected a WebSocket upgrade of " + WebSocketCodec.PATH + ", then text messages");
        }
    }

    /** Some clients answer each ping with a pong that lacks its payload. Others send such pongs as heartbeats. */
    private void onPong(long position) {
        if (position != NO_POSITION) {
            unansweredPings = null;
        }
        Long oldestPosition = unansweredPings == null ? null : unansweredPings.poll();
        listener.onPong(oldestPosition == null ? position : oldestPosition);
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, String text) {
        return new DefaultFullHttpResponse(HttpVersion.HTTP_1_0, status, Unpooled.copiedBuffer(text, UTF_8));
    }

    private void onFragment(WebSocketFrame frame) {
        ByteArrayOutputStream message = fragments == null ? new ByteArrayOutputStream() : fragments;
        if (message.size() + frame.content().readableBytes() > WebSocketCodec.MAX_MESSAGE_LENGTH) {
            throw new IllegalArgumentException("a message exceeds " + WebSocketCodec.MAX_MESSAGE_LENGTH + " bytes");
        }
        message.writeBytes(ByteBufUtil.getBytes(frame.content()));
        fragments = frame.isFinalFragment() ? null : message;
        if (frame.isFinalFragment()) {
            listener.onText(message.toString(UTF_8));
        }
    }

    /** Returns the offset of the frame's payload in {@link #sharedOutput}. */
    private int appendFrame(byte firstByte, int payloadLength) {
        boolean isShort = payloadLength <= MAX_SHORT_LENGTH;
        int headerLength = isShort ? 2 : 2 + Short.BYTES;
        int offset = sharedOutput.claim(headerLength + payloadLength);
        MutableDirectBuffer buffer = sharedOutput.getBuffer();
        buffer.putByte(offset, firstByte);
        buffer.putByte(offset + 1, isShort ? (byte) payloadLength : EXTENDED_LENGTH_MARKER);
        if (!isShort) {
            buffer.putShort(offset + 2, (short) payloadLength, BIG_ENDIAN);
        }
        return offset + headerLength;
    }

    /** The frame encoder passes bytes through, so they are encrypted and stay in order with its other output. */
    private void moveAppendedFramesToCodec() {
        if (sharedOutput.getPendingBytes() > 0) {
            byte[] frames = new byte[sharedOutput.getPendingBytes()];
            sharedOutput.getBuffer().getBytes(sharedOutput.getStartOffset(), frames);
            sharedOutput.clear();
            sendMessage(Unpooled.wrappedBuffer(frames));
        }
    }

    private void closeWith(Object lastMessage) {
        sendMessage(lastMessage);
        writeOutput();
        connection.close();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports a failure through the pipeline.
    private void sendMessage(Object message) {
        if (channel.isOpen() && !isClosed && !isTlsTaskRunning) {
            runCodec(() -> channel.writeOneOutbound(message, channel.voidPromise()));
        } else {
            ReferenceCountUtil.release(message);
        }
        scheduleFlush();
    }

    private void scheduleFlush() {
        if (!flushTimer.isScheduled()) {
            flushTimer.schedule(0);
        }
    }

    private void flushOutput() {
        writeOutput();
        checkPendingBytes();
    }

    private void checkPendingBytes() {
        if (connection.getPendingBytes() > FeedLimits.MAX_PENDING_BYTES) {
            connection.close();
        } else if (connection.getPendingBytes() > 0) {
            listener.onOutputBuffered(connection.getPendingBytes());
        }
    }

    private void writeOutput() {
        if (isTlsTaskRunning || isClosed) {
            return;
        }
        runCodec(channel::flush);
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            int length = bytes.readableBytes();
            int offset = sharedOutput.claim(length);
            sharedOutput.getBuffer().putBytes(offset, bytes.nioBuffer(), length);
            bytes.release();
        }
        connection.sendBytes(sharedOutput);
        if (!channel.isOpen()) {
            connection.close();
        }
    }
}
