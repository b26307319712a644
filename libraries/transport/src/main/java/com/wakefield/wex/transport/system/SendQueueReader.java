package com.wakefield.wex.transport.system;

import java.nio.channels.SocketChannel;

/** Reads the length of a socket's send queue, for which the JDK has no API. */
@FunctionalInterface
public interface SendQueueReader {
    /** Needs no native library, and counts every written byte as acknowledged. */
    SendQueueReader PORTABLE = channel -> 0;

    /** {@code channel} must be open. */
    int readUnacknowledgedBytes(SocketChannel channel);
}
