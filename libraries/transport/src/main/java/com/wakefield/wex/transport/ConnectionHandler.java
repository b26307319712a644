package com.wakefield.wex.transport;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;

/** Receives the events of a {@link Connection}, on its event loop. */
public interface ConnectionHandler {
    /** Both ends have authenticated. */
    default void onOpen(Connection connection) {}

    /** Handles one message. {@code frame} is valid only during the call. */
    void onFrame(Connection connection, Frame frame);

    /** Called exactly once, whichever end closed, and never from inside a method of {@code connection}. */
    void onClose(Connection connection, DisconnectReason reason, String message);
}
