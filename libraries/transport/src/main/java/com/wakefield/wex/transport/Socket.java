package com.wakefield.wex.transport;

import java.io.IOException;
import java.nio.ByteBuffer;

/** One end of a non-blocking TCP connection. Readiness is level-triggered. */
public interface Socket {
    /** Receives readiness events. */
    interface Handler {
        void onReadable();

        void onWritable();
    }

    void setHandler(Handler handler);

    /** Selects the events to report. A new socket reports only that it is readable. */
    void setInterest(boolean readable, boolean writable);

    /** Returns the number of bytes read, or -1 at the end of the stream. */
    int read(ByteBuffer destination) throws IOException;

    /** Returns the number of bytes written, which is 0 if the send buffer is full. */
    int write(ByteBuffer source) throws IOException;

    /** Returns whether the name lookup or TCP handshake of an outgoing connection is still in progress. */
    default boolean isConnecting() {
        return false;
    }

    /** Returns whether the peer is known to be on this host. */
    default boolean isLoopback() {
        return false;
    }

    /** Makes every exception of this accepted socket's handler stop the event loop; see {@link Network#listen}. */
    default void propagateExceptions() {}

    /** Lets the peer read what has been written, even if the whole network closes before this socket does. */
    default void enableLingering() {}

    /** Returns the number of written bytes that the peer's host has not acknowledged, or 0 if that is unknown. */
    default int readUnacknowledgedBytes() {
        return 0;
    }

    /** Returns the number of bytes that wait to be read, or {@code Integer.MAX_VALUE} if that is unknown. */
    default int countUnreadBytes() {
        return Integer.MAX_VALUE;
    }

    void close();
}
