package com.wakefield.wex.marketdata.websocket;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.Utf8FrameValidator;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Netty's TLS, HTTP and WebSocket codecs in an {@link EmbeddedChannel}, with a count of the input that they hold. The
 * channel's inbound messages are WebSocket frames, and the codecs' exceptions.
 */
final class WebSocketCodec {
    static final String PATH = "/feed";
    static final String VERSION = "13";
    static final int MAX_MESSAGE_LENGTH = 256 * 1024;

    /** The request line and headers of the upgrade. Browsers send all of the host's cookies with it. */
    static final int MAX_REQUEST_LENGTH = 32 * 1024;

    private static final WebSocketDecoderConfig DECODER_CONFIG = WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(MAX_MESSAGE_LENGTH)
            .build();

    private final EmbeddedChannel channel;
    private @Nullable TlsHandler tlsHandler;
    private @Nullable FrameDecoder frameDecoder;

    WebSocketCodec() {
        channel = new EmbeddedChannel(
                new RequestBuffer(),
                new HttpServerCodec(new HttpDecoderConfig()
                        .setMaxInitialLineLength(MAX_REQUEST_LENGTH)
                        .setMaxHeaderSize(MAX_REQUEST_LENGTH)),
                new UpgradeHandler(),
                new Utf8FrameValidator(),
                new FailureForwarder());
    }

    /** Makes the JVM load the classes that an upgrade needs, by passing one through a channel without a socket. */
    static void loadClasses() {
        String upgradeRequest = "GET " + PATH + " HTTP/1.1\r\nUpgrade: websocket\r\nConnection: upgrade\r\n"
                + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
        EmbeddedChannel channel = new WebSocketCodec().channel;
        channel.writeInbound(Unpooled.copiedBuffer(upgradeRequest, UTF_8));
        channel.finishAndReleaseAll();
    }

    /** Call this before the first input. {@code taskExecutor} runs the slow steps of the handshake. */
    void enableTls(SSLEngine engine, Executor taskExecutor) {
        tlsHandler = new TlsHandler(engine, taskExecutor);
        // The login timeout covers the handshake.
        tlsHandler.setHandshakeTimeoutMillis(0);
        channel.pipeline().addFirst(tlsHandler);
    }

    EmbeddedChannel getChannel() {
        return channel;
    }

    boolean isUpgraded() {
        return frameDecoder != null;
    }

    /** Returns the length of the input that waits for the end of its TLS record, or for a step of the handshake. */
    int getUndecryptedBytes() {
        return tlsHandler == null ? 0 : tlsHandler.getBufferedLength();
    }

    /** Returns the memory that holds an incomplete TLS record and an incomplete WebSocket frame. */
    int getBufferedBytes() {
        return (tlsHandler == null ? 0 : tlsHandler.getBufferCapacity())
                + (frameDecoder == null ? 0 : frameDecoder.getBufferCapacity());
    }

    /** RFC 6455 section 4.4 requires an answer that names the supported version. */
    static final class UnsupportedVersionException extends DecoderException {
        private static final long serialVersionUID = 1;

        UnsupportedVersionException() {
            super("Sec-WebSocket-Version must be " + VERSION);
        }
    }

    /** Withholds the request until its end, because parsed headers can take 30 times the memory of their bytes. */
    private static final class RequestBuffer extends ByteToMessageDecoder {
        private int scannedLength;
        private boolean isLineEmpty;

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            for (; scannedLength < input.readableBytes(); scannedLength++) {
                if (scannedLength == MAX_REQUEST_LENGTH) {
                    throw new DecoderException("the HTTP request exceeds " + MAX_REQUEST_LENGTH + " bytes");
                }
                byte character = input.getByte(input.readerIndex() + scannedLength);
                if (character == '\n' && isLineEmpty) {
                    // A removed decoder passes on its input.
                    context.pipeline().remove(this);
                    return;
                }
                isLineEmpty = character == '\n' || (isLineEmpty && character == '\r');
            }
        }
    }

    private final class UpgradeHandler extends SimpleChannelInboundHandler<HttpObject> {
        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // The response cannot fail unless the channel closes.
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (message instanceof HttpRequest request) {
                validateRequest(request);
                FullHttpRequest fullRequest =
                        new DefaultFullHttpRequest(request.protocolVersion(), request.method(), request.uri());
                fullRequest.headers().set(request.headers());
                new Handshaker().handshake(context.channel(), fullRequest);
            }
        }

        private void validateRequest(HttpRequest request) {
            if (request.decoderResult().isFailure()) {
                throw new DecoderException("the request is not valid HTTP");
            }
            String version = request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_VERSION);
            if (isUpgraded() || !request.uri().matches(PATH + "([/?].*)?") || version == null) {
                throw new DecoderException("expected one upgrade of " + PATH + " to WebSocket version " + VERSION);
            }
            if (!version.equals(VERSION)) {
                throw new UnsupportedVersionException();
            }
        }
    }

    private final class Handshaker extends WebSocketServerHandshaker13 {
        Handshaker() {
            super(PATH, null, DECODER_CONFIG);
        }

        @Override
        protected WebSocketFrameDecoder newWebsocketDecoder() {
            frameDecoder = new FrameDecoder();
            return frameDecoder;
        }
    }

    private static final class FrameDecoder extends WebSocket13FrameDecoder {
        FrameDecoder() {
            super(DECODER_CONFIG);
        }

        int getBufferCapacity() {
            return internalBuffer().capacity();
        }
    }

    private static final class TlsHandler extends SslHandler {
        TlsHandler(SSLEngine engine, Executor taskExecutor) {
            super(engine, taskExecutor);
        }

        int getBufferedLength() {
            return actualReadableBytes();
        }

        int getBufferCapacity() {
            return internalBuffer().capacity();
        }
    }

    /** Queues a codec's exception as an inbound message, so that the client can be told the cause. */
    private static final class FailureForwarder extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.fireChannelRead(cause);
        }
    }
}
