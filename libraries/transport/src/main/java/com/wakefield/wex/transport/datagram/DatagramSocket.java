package com.wakefield.wex.transport.datagram;

import java.net.SocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A non-blocking UDP socket. Readiness is level-triggered. An I/O error counts as the loss of a datagram. */
public interface DatagramSocket {
    /** Sets the callback that runs while a datagram is waiting and reading is enabled. */
    void setReadHandler(Runnable handler);

    /** A new socket has reading disabled. Datagrams then wait in its receive buffer, until that is full. */
    void setReadEnabled(boolean enabled);

    /** Reads one datagram, truncated to {@code destination}. Returns its source, or null if none is waiting. */
    @Nullable
    SocketAddress receive(ByteBuffer destination);

    /**
     * Sends one datagram to {@code target}, which is a result of {@link #receive}, or null for a connected socket. Any
     * thread may call this if {@link com.wakefield.wex.transport.Network#getSenderThreadCount} is positive.
     */
    void send(ByteBuffer source, @Nullable SocketAddress target);

    void close();
}
