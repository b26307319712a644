package com.wakefield.wex.fix.session;

import com.wakefield.wex.transport.ArrivalEstimator;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** The bytes of one FIX connection. If the port has TLS, Netty's handler runs on the node's own event loop. */
final class FixTransport implements ByteConnection.Handler {
    /** Also the most that one member can have read in one iteration of the event loop. */
    private static final int INPUT_CAPACITY = 16 * 1024;

    private final EventLoop loop;
    private final ByteConnection.Handler handler;
    private final ByteConnection connection;
    private final @Nullable EmbeddedChannel tlsChannel;
    private final ByteBuffer decryptedInput;
    private final ByteBuf unencryptedOutput = Unpooled.buffer(0);
    private final ArrivalEstimator arrivalEstimator;

    FixTransport(EventLoop loop, Socket socket, Optional<SSLContext> tlsContext, ByteConnection.Handler handler) {
        this.loop = loop;
        this.handler = handler;
        this.arrivalEstimator = new ArrivalEstimator(loop);
        this.connection = new ByteConnection(socket, this, INPUT_CAPACITY);
        this.tlsChannel = tlsContext.map(FixTransport::createTlsChannel).orElse(null);
        this.decryptedInput = ByteBuffer.allocate(tlsChannel == null ? 0 : INPUT_CAPACITY);
    }

    void append(ByteBuffer message) {
        if (tlsChannel == null) {
            connection.appendBytes(message);
        } else {
            unencryptedOutput.writeBytes(message);
        }
    }

    void flush() {
        if (tlsChannel != null) {
            if (unencryptedOutput.isReadable() && tlsChannel.isOpen()) {
                tlsChannel.writeAndFlush(unencryptedOutput.copy()).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            }
            unencryptedOutput.clear();
            for (ByteBuf bytes = tlsChannel.readOutbound(); bytes != null; bytes = tlsChannel.readOutbound()) {
                connection.appendBytes(bytes.nioBuffer());
                bytes.release();
            }
        }
        connection.flush();
    }

    /** Returns the number of flushed bytes that the socket has not accepted yet. */
    int getPendingBytes() {
        return connection.getPendingBytes();
    }

    /** Returns since when the input of the latest read may have waited in the socket. */
    long getArrivalNs() {
        return arrivalEstimator.getArrivalNs();
    }

    void setReadEnabled(boolean enabled) {
        if (!enabled) {
            arrivalEstimator.onReadDisabled();
        }
        connection.setReadEnabled(enabled);
    }

    boolean isClosed() {
        return connection.isClosed();
    }

    void close() {
        connection.close();
    }

    @Override
    public void onInput(ByteBuffer input) {
        loop.refreshTime();
        arrivalEstimator.onRead(input.limit(), input.limit() == INPUT_CAPACITY);
        if (tlsChannel == null) {
            handler.onInput(input);
        } else if (tlsChannel.isOpen()) {
            decrypt(tlsChannel, input);
        } else {
            close();
        }
    }

    @Override
    public void onClose() {
        // The loop's time is from before its wait for input, so a grace period that started at it would end early.
        loop.refreshTime();
        handler.onClose();
        if (tlsChannel != null) {
            loop.execute(tlsChannel::finishAndReleaseAll);
        }
    }

    private void decrypt(EmbeddedChannel channel, ByteBuffer input) {
        channel.writeInbound(Unpooled.buffer(input.remaining()).writeBytes(input));
        flush();
        for (Object decoded = channel.readInbound(); decoded != null; decoded = channel.readInbound()) {
            if (decoded instanceof ByteBuf bytes) {
                while (bytes.isReadable() && !isClosed()) {
                    decryptedInput.put(bytes.readSlice(Math.min(bytes.readableBytes(), decryptedInput.remaining()))
                            .nioBuffer());
                    handler.onInput(decryptedInput.flip());
                    decryptedInput.compact();
                }
                bytes.release();
            } else {
                close();
            }
        }
    }

    private static EmbeddedChannel createTlsChannel(SSLContext context) {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(false);
        SslHandler sslHandler = new SslHandler(engine);
        // The timeout for the Logon covers the handshake.
        sslHandler.setHandshakeTimeoutMillis(0);
        return new EmbeddedChannel(sslHandler, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
                handlerContext.fireChannelRead(cause);
            }
        });
    }
}
