package com.wakefield.wex.transport.system;

import com.wakefield.wex.transport.Endpoint;
import java.nio.channels.ServerSocketChannel;

/** Learns of the listening sockets of a {@link SystemPlatform}, on the thread that opens and closes them. */
public interface ListenerObserver {
    ListenerObserver NONE = new ListenerObserver() {};

    default void onListen(Endpoint endpoint, ServerSocketChannel channel, int backlog) {}

    /** Called before a listener closes {@code channel}, but not when the whole platform closes. */
    default void onClose(ServerSocketChannel channel) {}
}
