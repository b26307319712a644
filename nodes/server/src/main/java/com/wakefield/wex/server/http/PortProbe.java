package com.wakefield.wex.server.http;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.system.HostResolver;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.function.Consumer;

/** Tests whether a process listens on a port. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose operation fails.
public final class PortProbe {
    private static final int TIMEOUT_MS = 250;

    private PortProbe() {}

    /** Calls {@code callback} on {@code executor} with whether {@code endpoint} has accepted a connection. */
    public static void probePort(EventLoop executor, Endpoint endpoint, Consumer<Boolean> callback) {
        HostResolver.SYSTEM
                .resolveHost(endpoint.host())
                .whenCompleteAsync(
                        (address, failure) -> {
                            if (failure != null) {
                                callback.accept(false);
                                return;
                            }
                            ChannelFuture connecting = new Bootstrap()
                                    .group(executor)
                                    .channel(NioSocketChannel.class)
                                    .disableResolver()
                                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TIMEOUT_MS)
                                    .handler(new ChannelInboundHandlerAdapter())
                                    .connect(address, endpoint.port());
                            connecting.addListener(result -> {
                                connecting.channel().close();
                                callback.accept(result.isSuccess());
                            });
                        },
                        executor);
    }
}
