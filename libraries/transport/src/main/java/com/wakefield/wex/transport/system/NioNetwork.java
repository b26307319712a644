package com.wakefield.wex.transport.system;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.auth.DescriptorBudget;
import com.wakefield.wex.transport.datagram.DatagramSocket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** TCP and UDP through a {@link Selector}. */
final class NioNetwork implements Network {
    private static final long NANOS_PER_MILLI = 1_000_000;
    /** Linux ends a thread's sleep this much late by default, so a shorter wait polls instead. */
    private static final long TIMER_SLACK_NS = 50_000;

    /** Bounds the time that simultaneous logins or logouts take from established connections in each iteration. */
    private static final int DEFAULT_MAX_LOGINS_PER_POLL = 4;

    private final Selector selector;
    private final HostResolver resolver;
    private final WakeUpTimer wakeUpTimer = new WakeUpTimer(this::wakeUp);
    private final Queue<Runnable> connectTasks = new ConcurrentLinkedQueue<>();
    private final ArrayDeque<Runnable> pacedTasks = new ArrayDeque<>();
    private final List<NioListener> listeners = new ArrayList<>();
    private final DescriptorBudget.Share outgoingDescriptors = DescriptorBudget.PROCESS.createShare();
    private final Consumer<SelectionKey> dispatcher = this::dispatchKey;

    private Runnable dispatchListener = () -> {};
    private ListenerObserver listenerObserver = ListenerObserver.NONE;
    private SendQueueReader sendQueueReader = SendQueueReader.PORTABLE;
    private int maxLoginsPerPoll = DEFAULT_MAX_LOGINS_PER_POLL;

    NioNetwork(HostResolver resolver) {
        this.resolver = resolver;
        try {
            selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open a selector", e);
        }
    }

    @Override
    public Listener listen(Endpoint endpoint, Consumer<Socket> acceptor) {
        try {
            InetAddress address = resolver.resolveHost(endpoint.host()).join();
            NioListener listener = new NioListener(
                    selector,
                    pacedTasks,
                    () -> maxLoginsPerPoll,
                    endpoint,
                    address,
                    listenerObserver,
                    sendQueueReader,
                    acceptor);
            listeners.add(listener);
            return listener;
        } catch (CompletionException e) {
            throw new UncheckedIOException("cannot listen on " + endpoint + ": unknown host", new IOException(e));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen on " + endpoint + ": " + e.getMessage(), e);
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // startConnect reads the outcome.
    public Socket connect(Endpoint endpoint) {
        NioSocket socket = new NioSocket();
        CompletableFuture<InetAddress> lookup = resolver.resolveHost(endpoint.host());
        if (lookup.isDone()) {
            startConnect(socket, lookup, endpoint.port());
        } else {
            lookup.whenComplete((address, failure) -> {
                connectTasks.add(() -> startConnect(socket, lookup, endpoint.port()));
                wakeUp();
            });
        }
        return socket;
    }

    @Override
    public void setMaxLoginsPerPoll(int loginCount) {
        maxLoginsPerPoll = loginCount;
    }

    @Override
    public DatagramSocket bindDatagramSocket(Endpoint endpoint) {
        return openDatagramSocket(endpoint, true, null);
    }

    /** Leaves half of the CPUs to the event loop and the kernel. The loop cannot keep more than two threads busy. */
    @Override
    public int getSenderThreadCount() {
        return Math.min(
                NioDatagramSocket.canSharePort() ? 2 : 1, Runtime.getRuntime().availableProcessors() / 2);
    }

    @Override
    public DatagramSocket connectDatagramSocket(Endpoint endpoint) {
        return openDatagramSocket(endpoint, false, null);
    }

    @Override
    public DatagramSocket connectDatagramSocket(Endpoint endpoint, String localHost) {
        return openDatagramSocket(endpoint, false, localHost);
    }

    @Override
    public boolean tryReserveDescriptor() {
        return outgoingDescriptors.tryAcquire();
    }

    @Override
    public void releaseDescriptor() {
        outgoingDescriptors.release();
    }

    @Override
    public int poll(long timeoutNs) {
        int connectCount = connectTasks.isEmpty() ? 0 : connectTasks.size();
        for (int index = 0; index < connectCount; index++) {
            connectTasks.remove().run();
        }
        int taskCount = Math.min(pacedTasks.size(), NioSocket.PACED_READ_COUNT * maxLoginsPerPoll);
        for (int index = 0; index < taskCount; index++) {
            pacedTasks.remove().run();
        }
        try {
            if (timeoutNs <= TIMER_SLACK_NS || connectCount + taskCount > 0) {
                return connectCount + taskCount + selector.selectNow(dispatcher);
            }
            return selectWithin(timeoutNs);
        } catch (IOException e) {
            throw new UncheckedIOException("select failed", e);
        }
    }

    @Override
    public void wakeUp() {
        selector.wakeup();
    }

    void setSendQueueReader(SendQueueReader reader) {
        sendQueueReader = reader;
    }

    void setDispatchListener(Runnable listener) {
        dispatchListener = listener;
    }

    void setListenerObserver(ListenerObserver observer) {
        listenerObserver = observer;
    }

    void close() {
        wakeUpTimer.close();
        if (selector.isOpen()) {
            selector.keys().forEach(NioNetwork::closeChannel);
            CloseHelper.quietClose(selector);
            listeners.forEach(NioListener::releaseDescriptors);
            outgoingDescriptors.releaseAll();
        }
    }

    private DatagramSocket openDatagramSocket(Endpoint endpoint, boolean isServer, @Nullable String localHost) {
        String errorPrefix = "cannot " + (isServer ? "listen on" : "connect to") + " UDP " + endpoint + ": ";
        try {
            CompletableFuture<InetAddress> lookup = resolver.resolveHost(endpoint.host());
            if (!isServer && !lookup.isDone()) {
                throw new IOException("the host's address is not known yet");
            }
            InetAddress source =
                    localHost == null ? null : resolver.resolveHost(localHost).join();
            return new NioDatagramSocket(
                    selector, new InetSocketAddress(lookup.join(), endpoint.port()), isServer, source);
        } catch (CompletionException e) {
            throw new UncheckedIOException(errorPrefix + "unknown host", new IOException(e));
        } catch (IOException e) {
            throw new UncheckedIOException(errorPrefix + e.getMessage(), e);
        }
    }

    private static void closeChannel(SelectionKey key) {
        if (key.attachment() instanceof NioSocket socket && socket.isLingeringEnabled()) {
            new LingeringClose((SocketChannel) key.channel()).start();
        } else {
            CloseHelper.quietClose(key.channel());
        }
    }

    @Override
    public void onInputRead() {
        dispatchListener.run();
    }

    private void dispatchKey(SelectionKey key) {
        dispatchListener.run();
        ((Runnable) key.attachment()).run();
    }

    private int selectWithin(long timeoutNs) throws IOException {
        long timeoutMs = (timeoutNs - 1) / NANOS_PER_MILLI + 1;
        if (timeoutMs * NANOS_PER_MILLI - timeoutNs <= TIMER_SLACK_NS) {
            return selector.select(dispatcher, timeoutMs);
        }
        wakeUpTimer.schedule(timeoutNs - TIMER_SLACK_NS);
        try {
            return selector.select(dispatcher, timeoutMs);
        } finally {
            wakeUpTimer.cancel();
        }
    }

    private void startConnect(NioSocket socket, CompletableFuture<InetAddress> lookup, int port) {
        if (!socket.connect(selector, lookup, port)) {
            connectTasks.add(socket::reportFailure);
        }
    }
}
