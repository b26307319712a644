package com.wakefield.wex.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.auth.DescriptorBudget;
import com.wakefield.wex.transport.system.HostResolver;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Reads another node's {@link EventStream}, and reconnects until it is closed. Use it on the HTTP thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose operation fails.
public final class EventStreamClient implements AutoCloseable {
    private static final int SILENCE_TIMEOUT_MS = 3_000;
    private static final int SILENCE_CHECK_INTERVAL_MS = 250;
    private static final long RECONNECT_DELAY_MS = 500;
    private static final int MAX_EVENT_BYTES = 1 << 20;
    private static final DescriptorBudget.Share DESCRIPTORS = DescriptorBudget.PROCESS.createShare();

    /** Receives the stream. */
    public interface Listener {
        void onEvent(String json);

        /**
         * A connection has ended, or an attempt to connect has failed.
         *
         * @param silenceMs how long ago the failure began
         */
        void onFailure(String cause, long silenceMs);
    }

    private final EventLoop executor;
    private final Endpoint endpoint;
    private final String path;
    private final NodeAccess access;
    private final Listener listener;
    private @Nullable Channel channel;
    private boolean closed;

    EventStreamClient(EventLoop executor, Endpoint endpoint, String path, NodeAccess access, Listener listener) {
        this.executor = executor;
        this.endpoint = endpoint;
        this.path = path;
        this.access = access;
        this.listener = listener;
        resolveAndConnect();
    }

    @Override
    public void close() {
        closed = true;
        if (channel != null) {
            channel.close();
        }
    }

    private void resolveAndConnect() {
        HostResolver.SYSTEM
                .resolveHost(endpoint.host())
                .whenCompleteAsync(
                        (address, failure) -> {
                            if (failure == null) {
                                connectTo(new InetSocketAddress(address, endpoint.port()));
                            } else {
                                new EventReader().failOnce("cannot resolve " + endpoint.host(), 0);
                            }
                        },
                        executor);
    }

    private void connectTo(InetSocketAddress address) {
        if (isClosed()) {
            return;
        }
        EventReader reader = new EventReader();
        if (!DESCRIPTORS.tryAcquire()) {
            reader.failOnce("the observing node has no file descriptor left", 0);
            return;
        }
        ChannelFuture connecting = new Bootstrap()
                .group(executor)
                .channel(NioSocketChannel.class)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel created) {
                        created.pipeline()
                                .addLast(new SilenceDetector(() -> reader.failOnce(
                                        "silent for " + SILENCE_TIMEOUT_MS + " ms", SILENCE_TIMEOUT_MS)));
                        access.getSslContext()
                                .ifPresent(context -> created.pipeline().addLast(createSslHandler(context)));
                        created.pipeline()
                                .addLast(new HttpClientCodec(), new BodyReader())
                                .addLast(new LineBasedFrameDecoder(MAX_EVENT_BYTES), reader);
                    }
                })
                .connect(address);
        channel = connecting.channel();
        connecting.addListener(result -> {
            if (result.isSuccess()) {
                connecting.channel().closeFuture().addListener(future -> DESCRIPTORS.release());
            } else {
                DESCRIPTORS.release();
                reader.failOnce(HttpServer.describeFailure(result.cause()), 0);
            }
        });
    }

    /** A server that shuts down closes all channels, which says nothing about the other nodes. */
    private boolean isClosed() {
        return closed || executor.isShuttingDown();
    }

    private SslHandler createSslHandler(SSLContext context) {
        SSLEngine engine = context.createSSLEngine(endpoint.host(), endpoint.port());
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return new SslHandler(engine);
    }

    /** Counts checks without input instead of time, so that a pause of this process is not the other node's silence. */
    static final class SilenceDetector extends ChannelInboundHandlerAdapter {
        private final Runnable silenceListener;
        private int silentCheckCount;

        SilenceDetector(Runnable silenceListener) {
            this.silenceListener = silenceListener;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            Future<?> checks = context.executor()
                    .scheduleWithFixedDelay(
                            () -> checkSilence(context),
                            SILENCE_CHECK_INTERVAL_MS,
                            SILENCE_CHECK_INTERVAL_MS,
                            TimeUnit.MILLISECONDS);
            context.channel().closeFuture().addListener(future -> checks.cancel(false));
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            silentCheckCount = 0;
            context.fireChannelRead(message);
        }

        private void checkSilence(ChannelHandlerContext context) {
            if (++silentCheckCount * SILENCE_CHECK_INTERVAL_MS >= SILENCE_TIMEOUT_MS) {
                silenceListener.run();
                context.close();
            }
        }
    }

    /** Sends the request, and passes on the bytes of the response's body. */
    private final class BodyReader extends SimpleChannelInboundHandler<HttpObject> {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            HttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
            request.headers().set("Host", endpoint).set(NodeAccess.HEADER, access.getAuthorization());
            context.writeAndFlush(request);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
            if (message instanceof HttpResponse response && !response.status().equals(HttpResponseStatus.OK)) {
                throw new IOException(
                        response.status().equals(HttpResponseStatus.FORBIDDEN)
                                ? "it belongs to another trading day or cluster"
                                : "GET " + path + " returned " + response.status());
            }
            if (message instanceof HttpContent content) {
                context.fireChannelRead(content.content().retain());
            }
        }
    }

    /** Reports the events of one connection, and the first cause of its end. */
    private final class EventReader extends SimpleChannelInboundHandler<ByteBuf> {
        private boolean failed;

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            String line = bytes.toString(UTF_8);
            if (line.startsWith(EventStream.DATA_PREFIX) && !failed) {
                listener.onEvent(line.substring(EventStream.DATA_PREFIX.length()));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            failOnce(HttpServer.describeFailure(failure), 0);
            context.close();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            failOnce("connection closed", 0);
        }

        void failOnce(String cause, long silenceMs) {
            if (!failed && !isClosed()) {
                failed = true;
                listener.onFailure(cause, silenceMs);
                executor.schedule(EventStreamClient.this::resolveAndConnect, RECONNECT_DELAY_MS, TimeUnit.MILLISECONDS);
            }
        }
    }
}
