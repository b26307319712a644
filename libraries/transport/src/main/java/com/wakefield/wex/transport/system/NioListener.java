package com.wakefield.wex.transport.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.auth.DescriptorBudget;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket of a {@link NioNetwork}. */
final class NioListener implements Network.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(NioListener.class);
    private static final int BACKLOG = 4096;

    private static final long RETRY_DELAY_MS = 100;

    private final Selector selector;
    private final Queue<Runnable> pacedTasks;
    private final IntSupplier maxAcceptsPerPoll;
    private final Consumer<Socket> acceptor;
    private final ServerSocketChannel channel;
    private final Endpoint endpoint;
    private final ListenerObserver observer;
    private final SendQueueReader sendQueueReader;
    private final DescriptorBudget.Share descriptors = DescriptorBudget.PROCESS.createShare();

    NioListener(
            Selector selector,
            Queue<Runnable> pacedTasks,
            IntSupplier maxAcceptsPerPoll,
            Endpoint requestedEndpoint,
            InetAddress address,
            ListenerObserver observer,
            SendQueueReader sendQueueReader,
            Consumer<Socket> acceptor)
            throws IOException {
        this.selector = selector;
        this.pacedTasks = pacedTasks;
        this.maxAcceptsPerPoll = maxAcceptsPerPoll;
        this.acceptor = acceptor;
        this.observer = observer;
        this.sendQueueReader = sendQueueReader;
        this.channel = ServerSocketChannel.open();
        try {
            channel.setOption(StandardSocketOptions.SO_REUSEADDR, true)
                    .bind(new InetSocketAddress(address, requestedEndpoint.port()), BACKLOG)
                    .configureBlocking(false)
                    .register(selector, SelectionKey.OP_ACCEPT, (Runnable) this::acceptSockets);
        } catch (IOException e) {
            CloseHelper.quietClose(channel);
            throw e;
        }
        this.endpoint = new Endpoint(requestedEndpoint.host(), channel.socket().getLocalPort());
        observer.onListen(endpoint, channel, BACKLOG);
    }

    @Override
    public Endpoint getEndpoint() {
        return endpoint;
    }

    @Override
    public void close() {
        observer.onClose(channel);
        CloseHelper.quietClose(channel);
    }

    /** Call this once the channels of all sockets that this listener has accepted are closed. */
    void releaseDescriptors() {
        descriptors.releaseAll();
    }

    private void acceptSockets() {
        try {
            for (int count = 0; count < maxAcceptsPerPoll.getAsInt() && channel.isOpen(); count++) {
                SocketChannel accepted = channel.accept();
                if (accepted == null) {
                    return;
                }
                registerOrRefuse(accepted);
            }
        } catch (IOException e) {
            logFailure(e.toString());
            pauseAccepting();
        }
    }

    private void registerOrRefuse(SocketChannel accepted) throws IOException {
        if (!descriptors.tryAcquire()) {
            accepted.close();
            logFailure("the open file limit (ulimit -n) allows only " + DescriptorBudget.PROCESS.getSocketLimit()
                    + " sockets on all ports");
            return;
        }
        NioSocket socket = new NioSocket();
        socket.initializeAccepted(pacedTasks, descriptors, sendQueueReader);
        socket.register(selector, accepted);
        socket.runIsolated(() -> acceptor.accept(socket));
    }

    /** A connection that cannot be accepted stays in the backlog, so the selector would otherwise never block. */
    private void pauseAccepting() {
        SelectionKey key = channel.keyFor(selector).interestOps(0);
        CompletableFuture.delayedExecutor(RETRY_DELAY_MS, MILLISECONDS, Runnable::run)
                .execute(() -> {
                    if (key.isValid()) {
                        key.interestOps(SelectionKey.OP_ACCEPT);
                    }
                });
    }

    private void logFailure(String cause) {
        LOG.warn("cannot accept a connection on {}: {}", endpoint, cause);
    }
}
