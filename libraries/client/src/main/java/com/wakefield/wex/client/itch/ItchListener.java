package com.wakefield.wex.client.itch;

import com.wakefield.wex.transport.Endpoint;
import java.nio.ByteBuffer;

/** Receives the events of an {@link ItchClient}, inside {@link ItchClient#poll}. */
public interface ItchListener {
    /**
     * Handles one TotalView-ITCH 5.0 message, which is valid until the return.
     *
     * @param sequence one more than the previous message's, or 0 in a snapshot
     */
    void onMessage(long sequence, ByteBuffer message);

    /**
     * All messages so far are void, and a snapshot or the first message follows. A snapshot was interrupted, or a
     * publisher has replaced the session with another of the same day, as after a restore. If no publisher serves the
     * replacement, or the whole day is lost, {@link ItchClient#poll} throws next.
     */
    void onReset();

    /** The trading day has ended, and the client has closed. */
    default void onEndOfSession() {}

    /** A connection or a login has failed. The client tries the next publisher. */
    default void onConnectionError(Endpoint server, String cause) {}
}
