package com.wakefield.wex.transport.system;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Socket;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket of a {@link NioNetwork}. */
final class NioListener implements Network.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(NioListener.class);
    private static final int BACKLOG = 4096;

    /** Bounds the time that a reconnection storm takes from established connections in each iteration. */
    private static final int MAX_ACCEPTS_PER_POLL = 4;

    private final Selector selector;
    private final Consumer<Socket> acceptor;
    private final ServerSocketChannel channel;
    private final Endpoint endpoint;
    private boolean failing;

    NioListener(Selector selector, Endpoint requestedEndpoint, Consumer<Socket> acceptor) throws IOException {
        this.selector = selector;
        this.acceptor = acceptor;
        this.channel = ServerSocketChannel.open();
        try {
            channel.setOption(StandardSocketOptions.SO_REUSEADDR, true)
                    .bind(NioNetwork.resolve(requestedEndpoint), BACKLOG)
                    .configureBlocking(false)
                    .register(selector, SelectionKey.OP_ACCEPT, (Runnable) this::acceptSockets);
        } catch (IOException e) {
            CloseHelper.quietClose(channel);
            throw e;
        }
        this.endpoint = new Endpoint(requestedEndpoint.host(), channel.socket().getLocalPort());
    }

    @Override
    public Endpoint getEndpoint() {
        return endpoint;
    }

    @Override
    public void close() {
        CloseHelper.quietClose(channel);
    }

    private void acceptSockets() {
        try {
            for (int count = 0; count < MAX_ACCEPTS_PER_POLL && channel.isOpen(); count++) {
                SocketChannel accepted = channel.accept();
                if (accepted == null) {
                    return;
                }
                NioSocket socket = new NioSocket();
                socket.register(selector, accepted);
                acceptor.accept(socket);
                failing = false;
            }
        } catch (IOException e) {
            if (!failing) {
                LOG.warn("cannot accept a connection on {}: {}", endpoint, e.getMessage());
            }
            failing = true;
        }
    }
}
