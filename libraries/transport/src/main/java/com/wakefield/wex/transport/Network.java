package com.wakefield.wex.transport;

import com.wakefield.wex.transport.datagram.DatagramSocket;
import java.util.function.Consumer;

/** Non-blocking TCP and UDP for one thread. Every callback runs inside {@link #poll}. */
public interface Network {
    /** A {@link #poll} that reports this many sockets may have left out others. It is the JDK's limit for epoll. */
    int MAX_READY_COUNT = 1024;

    /** A listening socket. */
    interface Listener extends AutoCloseable {
        /** Returns the bound address, which has the assigned port if port 0 was requested. */
        Endpoint getEndpoint();

        @Override
        void close();
    }

    /**
     * Passes each socket accepted on {@code endpoint} to {@code acceptor}, which must set its handler or close it.
     *
     * <p>An exception of {@code acceptor} or of the handler is logged and fails only that socket, unless it is a
     * {@link FatalException} or a disk's {@code UncheckedIOException}. A simulated network propagates them all, so that
     * tests find them.
     *
     * @throws java.io.UncheckedIOException if {@code endpoint} cannot be bound
     */
    Listener listen(Endpoint endpoint, Consumer<Socket> acceptor);

    /** Sets how many new connections one {@link #poll} may work on. The default suits short iterations with orders. */
    default void setMaxLoginsPerPoll(int loginCount) {}

    /** Starts to connect. If that fails, the socket becomes readable and {@link Socket#read} throws the cause. */
    Socket connect(Endpoint endpoint);

    /**
     * Opens a server's UDP socket. Up to {@link #getSenderThreadCount} may share an endpoint, and any of them then
     * receives a datagram.
     *
     * @throws java.io.UncheckedIOException if {@code endpoint} cannot be bound
     */
    DatagramSocket bindDatagramSocket(Endpoint endpoint);

    /** Returns how many threads should send a busy server's datagrams, each with its own socket; 0 for the loop. */
    default int getSenderThreadCount() {
        return 0;
    }

    /**
     * Opens a UDP socket that exchanges datagrams only with {@code endpoint}, whose host {@link #connect} has reached.
     *
     * @throws java.io.UncheckedIOException if no socket can be opened, or the host's address is unknown
     */
    DatagramSocket connectDatagramSocket(Endpoint endpoint);

    /**
     * Also sends from the address of {@code localHost}, and a multicast through its interface, if the host has several.
     */
    default DatagramSocket connectDatagramSocket(Endpoint endpoint, String localHost) {
        return connectDatagramSocket(endpoint);
    }

    /**
     * Reserves the descriptor of an outgoing socket that serves one client, and returns false if there is none. Such
     * sockets share the {@code DescriptorBudget} with the accepted ones.
     */
    default boolean tryReserveDescriptor() {
        return true;
    }

    /** Ends one reservation of {@link #tryReserveDescriptor}. */
    default void releaseDescriptor() {}

    /**
     * Waits up to {@code timeoutNs} for a ready socket, runs the callbacks, and returns how many sockets were ready.
     */
    int poll(long timeoutNs);

    /** Makes the current or next {@link #poll} return without waiting. Any thread may call this. */
    void wakeUp();

    /** Call this between reading a socket and handling that input. Any socket may be closed afterwards. */
    default void onInputRead() {}
}
