package com.wakefield.wex.transport.system;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.agrona.CloseHelper;

/** TCP through a {@link Selector}. */
final class NioNetwork implements Network {
    private static final long NANOS_PER_MILLI = 1_000_000;
    /** Bounds the time that simultaneous logins or logouts take from established connections in each iteration. */
    private static final int MAX_PACED_TASKS_PER_POLL = 8;

    private final Selector selector;
    private final ArrayDeque<NioSocket> failedSockets = new ArrayDeque<>();
    private final ArrayDeque<Runnable> pacedTasks = new ArrayDeque<>();

    NioNetwork() {
        try {
            selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open a selector", e);
        }
    }

    @Override
    public Listener listen(Endpoint endpoint, Consumer<Socket> acceptor) {
        try {
            return new NioListener(selector, pacedTasks, endpoint, acceptor);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen on " + endpoint + ": " + e.getMessage(), e);
        }
    }

    @Override
    public Socket connect(Endpoint endpoint) {
        NioSocket socket = new NioSocket();
        if (!socket.connect(selector, endpoint)) {
            failedSockets.add(socket);
        }
        return socket;
    }

    @Override
    public int poll(long timeoutNs) {
        int failedCount = failedSockets.size();
        for (int index = 0; index < failedCount; index++) {
            failedSockets.remove().reportFailure();
        }
        int taskCount = Math.min(pacedTasks.size(), MAX_PACED_TASKS_PER_POLL);
        for (int index = 0; index < taskCount; index++) {
            pacedTasks.remove().run();
        }
        try {
            if (timeoutNs == 0 || failedCount + taskCount > 0) {
                return failedCount + taskCount + selector.selectNow(NioNetwork::dispatchKey);
            }
            return selector.select(NioNetwork::dispatchKey, (timeoutNs - 1) / NANOS_PER_MILLI + 1);
        } catch (IOException e) {
            throw new UncheckedIOException("select failed", e);
        }
    }

    @Override
    public void wakeUp() {
        selector.wakeup();
    }

    void close() {
        if (selector.isOpen()) {
            selector.keys().forEach(key -> CloseHelper.quietClose(key.channel()));
            CloseHelper.quietClose(selector);
        }
    }

    private static void dispatchKey(SelectionKey key) {
        ((Runnable) key.attachment()).run();
    }

    static InetSocketAddress resolve(Endpoint endpoint) throws IOException {
        return new InetSocketAddress(InetAddress.getByName(endpoint.host()), endpoint.port());
    }
}
