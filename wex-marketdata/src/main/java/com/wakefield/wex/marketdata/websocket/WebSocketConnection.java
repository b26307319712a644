package com.wakefield.wex.marketdata.websocket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The server's end of one WebSocket. Netty's codecs run in an {@link EmbeddedChannel} on the node's own event loop, so
 * WebSocket subscribers share the relay's books without locks or thread hand-offs.
 */
final class WebSocketConnection implements ByteConnection.Handler {
    private static final String PATH = "/feed";
    private static final int MAX_MESSAGE_LENGTH = 256 * 1024;
    /** Bounds what the codecs buffer for a client that has not logged in. */
    private static final int MAX_INPUT_BYTES_BEFORE_LOGIN = 16 * 1024;

    private static final WebSocketServerProtocolConfig PROTOCOL_CONFIG = WebSocketServerProtocolConfig.newBuilder()
            .websocketPath(PATH)
            .checkStartsWith(true)
            .dropPongFrames(false)
            .sendCloseFrame(null)
            .maxFramePayloadLength(MAX_MESSAGE_LENGTH)
            .build();

    private final EventLoop loop;
    private final Listener listener;
    private final ByteConnection connection;
    private final Timer flushTimer;
    private final EmbeddedChannel channel = createChannel();
    private boolean isTlsTaskRunning;
    private long remainingInputBytes = MAX_INPUT_BYTES_BEFORE_LOGIN;

    /** Receives the events of a WebSocket. */
    interface Listener {
        /** Handles a message. An {@link IllegalArgumentException} is reported to the client and closes the socket. */
        void onText(String text);

        void onPong(long position);

        /** Called exactly once, and never from inside a method of the connection. */
        void onClose();
    }

    WebSocketConnection(EventLoop loop, Socket socket, @Nullable TlsServer tls, Listener listener) {
        this.loop = loop;
        this.listener = listener;
        this.connection = new ByteConnection(socket, this);
        this.flushTimer = loop.createTimer(this::flushOutput);
        if (tls != null) {
            channel.pipeline().addFirst(tls.createHandler(task -> runTlsTask(tls.worker(), task)));
        }
    }

    /** Makes the JVM load the classes that an upgrade needs, by passing one through a channel without a socket. */
    static void loadCodecClasses() {
        String upgradeRequest = "GET " + PATH + " HTTP/1.1\r\nUpgrade: websocket\r\nConnection: upgrade\r\n"
                + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
        EmbeddedChannel channel = createChannel();
        channel.writeInbound(Unpooled.copiedBuffer(upgradeRequest, UTF_8));
        channel.finishAndReleaseAll();
    }

    private static EmbeddedChannel createChannel() {
        return new EmbeddedChannel(
                new HttpServerCodec(),
                new HttpObjectAggregator(0),
                new WebSocketServerProtocolHandler(PROTOCOL_CONFIG),
                new WebSocketFrameAggregator(MAX_MESSAGE_LENGTH),
                new FailureForwarder());
    }

    /** Call this when the client has logged in. */
    void removeInputLimit() {
        remainingInputBytes = Long.MAX_VALUE;
    }

    /** Sends a text message. {@code text} is copied before this returns. */
    void sendText(byte[] text, int offset, int length) {
        sendMessage(new TextWebSocketFrame(Unpooled.copiedBuffer(text, offset, length)));
    }

    void sendText(byte[] text) {
        sendText(text, 0, text.length);
    }

    void sendPing(long position) {
        sendMessage(new PingWebSocketFrame(Unpooled.copyLong(position)));
    }

    /** Reports {@code cause} as an error message, or as an HTTP response before the upgrade, and closes. */
    void disconnect(String cause) {
        if (channel.pipeline().get(HttpServerCodec.class) == null) {
            sendText(FeedJson.encodeError(cause));
            sendMessage(new CloseWebSocketFrame(WebSocketCloseStatus.POLICY_VIOLATION));
        } else {
            sendMessage(new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_0, HttpResponseStatus.BAD_REQUEST, Unpooled.copiedBuffer(cause, UTF_8)));
        }
        flushOutput();
        connection.close();
    }

    @Override
    public void onInput(ByteBuffer input) {
        if (!channel.isOpen()) {
            flushOutput();
            return;
        }
        remainingInputBytes -= input.remaining();
        if (remainingInputBytes < 0) {
            disconnect("no login within the first " + MAX_INPUT_BYTES_BEFORE_LOGIN + " bytes");
            return;
        }
        channel.writeInbound(Unpooled.buffer(input.remaining()).writeBytes(input));
        dispatchMessages();
    }

    @Override
    public void onClose() {
        loop.execute(() -> {
            listener.onClose();
            releaseChannel();
        });
    }

    /** The channel is not thread-safe, so the event loop leaves it alone until {@code task} has ended. */
    private void runTlsTask(Worker worker, Runnable task) {
        isTlsTaskRunning = true;
        connection.setReadEnabled(false);
        loop.execute(() -> worker.execute(task, this::onTlsTaskEnd));
    }

    private void onTlsTaskEnd() {
        isTlsTaskRunning = false;
        if (connection.isClosed()) {
            releaseChannel();
        } else {
            connection.setReadEnabled(true);
            channel.runPendingTasks();
            dispatchMessages();
        }
    }

    private void releaseChannel() {
        if (!isTlsTaskRunning) {
            channel.finishAndReleaseAll();
        }
    }

    private void dispatchMessages() {
        scheduleFlush();
        while (!connection.isClosed() && !channel.inboundMessages().isEmpty()) {
            Object message = channel.readInbound();
            try {
                dispatchMessage(message);
            } catch (IllegalArgumentException e) {
                disconnect(String.valueOf(e.getMessage()));
            } finally {
                ReferenceCountUtil.release(message);
            }
        }
    }

    private void dispatchMessage(Object message) {
        if (message instanceof TextWebSocketFrame text) {
            listener.onText(text.text());
        } else if (message instanceof PongWebSocketFrame pong) {
            listener.onPong(
                    pong.content().readableBytes() == Long.BYTES
                            ? pong.content().readLong()
                            : 0);
        } else if (message instanceof Throwable failure) {
            disconnect("invalid WebSocket input: " + failure.getMessage());
        } else {
            disconnect("expected a WebSocket upgrade of " + PATH + ", then text messages");
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports a failure through the pipeline.
    private void sendMessage(Object message) {
        if (channel.isOpen() && !connection.isClosed() && !isTlsTaskRunning) {
            channel.writeOneOutbound(message, channel.voidPromise());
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

    /** Flushes once per series of messages, so that they share a TLS record and a write. */
    private void flushOutput() {
        if (isTlsTaskRunning || connection.isClosed()) {
            return;
        }
        channel.flush();
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            connection.appendBytes(bytes.nioBuffer());
            bytes.release();
        }
        connection.flush();
        if (!channel.isOpen() || connection.getPendingBytes() > FeedLimits.MAX_PENDING_BYTES) {
            connection.close();
        }
    }

    /** Queues a codec's exception as an inbound message. The channel would otherwise throw it into the event loop. */
    private static final class FailureForwarder extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.fireChannelRead(cause);
        }
    }
}
