package com.wakefield.wex.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.Endpoint;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * A read-only HTTP server with one request per connection. One thread, the <i>HTTP thread</i>, runs all routes, so they
 * need no locks and must not block.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose operation fails.
public final class HttpServer implements AutoCloseable {
    private static final int MAX_CONNECTION_COUNT = 1_024;

    private final EventLoop executor =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("http"), NioIoHandler.newFactory()).next();
    private final ChannelGroup connections = new DefaultChannelGroup(executor);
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

    static String describeFailure(Throwable failure) {
        return Objects.toString(failure.getMessage(), failure.getClass().getSimpleName());
    }

    private void acceptConnection(Channel channel, Optional<SSLContext> sslContext) {
        if (connections.size() >= MAX_CONNECTION_COUNT) {
            channel.close();
            return;
        }
        connections.add(channel);
        if (sslContext.isPresent()) {
            SSLEngine engine = sslContext.get().createSSLEngine();
            engine.setUseClientMode(false);
            channel.pipeline().addLast(new SslHandler(engine));
        }
        channel.pipeline().addLast(new HttpServerCodec(), new RequestDispatcher(channel, this::routeExchange));
    }

    private void routeExchange(HttpExchange exchange) {
        routesByPath.getOrDefault(exchange.getPath(), defaultRoute).accept(exchange);
    }
}
