package com.wakefield.wex.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.auth.DescriptorBudget;
import com.wakefield.wex.transport.auth.ServerSslEngine;
import com.wakefield.wex.transport.auth.UnauthenticatedConnections;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.DelimiterBasedFrameDecoder;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;

/**
 * A read-only HTTP server with one request per connection. One thread, the <i>HTTP thread</i>, runs all routes, so they
 * need no locks and must not block.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose operation fails.
public final class HttpServer implements AutoCloseable {
    /** A reverse proxy passes on the cookies of its whole domain. */
    static final int MAX_REQUEST_BYTES = 32 * 1024;

    /** Until a response other than an event stream has been written. */
    private static final long EXCHANGE_TIMEOUT_SECONDS = 60;

    private final EventLoop executor =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("http"), NioIoHandler.newFactory()).next();
    private final DescriptorBudget.Share descriptors = DescriptorBudget.PROCESS.createShare();
    /** All connections but event streams, which have their own limit. */
    private final UnauthenticatedConnections<Channel> evictableConnections =
            new UnauthenticatedConnections<>((channel, cause) -> abortConnection(channel));

    private final Map<String, Consumer<HttpExchange>> routesByPath = new HashMap<>();
    private Consumer<HttpExchange> defaultRoute = HttpExchange::sendNotFound;

    /** Returns the executor of the HTTP thread. */
    public EventLoop getExecutor() {
        return executor;
    }

    /** Call this before {@link #listen}. */
    public void addRoute(String path, Consumer<HttpExchange> route) {
        routesByPath.put(path, route);
    }

    /** Sets the route of all other paths. Call this before {@link #listen}. */
    public void setDefaultRoute(Consumer<HttpExchange> route) {
        defaultRoute = route;
    }

    /** Returns the bound port, which the operating system chooses if the port of {@code endpoint} is 0. */
    public int listen(Endpoint endpoint, Optional<SSLContext> sslContext) throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(executor)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptConnection(channel, sslContext);
                    }
                })
                .bind(endpoint.host(), endpoint.port())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + endpoint + ": " + describeFailure(binding.cause()), binding.cause());
        }
        return ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    @Override
    public void close() {
        executor.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    }

    /** Closes {@code channel} without TLS, which would wait until the peer has read its pending output. */
    static void abortConnection(Channel channel) {
        channel.pipeline().firstContext().close();
    }

    static String describeFailure(Throwable failure) {
        return Objects.toString(failure.getMessage(), failure.getClass().getSimpleName());
    }

    private void acceptConnection(Channel channel, Optional<SSLContext> sslContext) {
        if (!descriptors.tryAcquire()) {
            channel.close();
            return;
        }
        Future<?> exchangeTimeout =
                executor.schedule(() -> abortConnection(channel), EXCHANGE_TIMEOUT_SECONDS, SECONDS);
        channel.closeFuture().addListener(future -> {
            exchangeTimeout.cancel(false);
            descriptors.release();
            evictableConnections.remove(channel);
        });
        evictableConnections.add(channel);
        sslContext.ifPresent(
                context -> channel.pipeline().addLast(new SslHandler(new ServerSslEngine(context, System::nanoTime))));
        channel.pipeline()
                .addLast(
                        createRequestFramer(),
                        new HttpServerCodec(MAX_REQUEST_BYTES, MAX_REQUEST_BYTES, MAX_REQUEST_BYTES))
                .addLast(new RequestDispatcher(channel, this::routeExchange, () -> {
                    evictableConnections.remove(channel);
                    exchangeTimeout.cancel(false);
                }));
    }

    /**
     * Holds a request back until it is complete. Parsed headers can take twenty times as much memory as their bytes.
     */
    private static ChannelHandler createRequestFramer() {
        return new DelimiterBasedFrameDecoder(
                MAX_REQUEST_BYTES,
                false,
                true,
                Unpooled.copiedBuffer("\n\r\n", US_ASCII),
                Unpooled.copiedBuffer("\n\n", US_ASCII));
    }

    private void routeExchange(HttpExchange exchange) {
        routesByPath.getOrDefault(exchange.getPath(), defaultRoute).accept(exchange);
    }
}
