package com.wakefield.wex.client;

import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;

/** Receives the events of a {@link TradingSession} on its event loop. A callback may send requests. */
@FunctionalInterface
public interface SessionListener extends ReportListener {
    /**
     * A login has completed, the first or a later one. Requests can be sent, but reports may still be replayed, and
     * {@link TradingSession#getUnconfirmedPartitions} may not be empty.
     */
    default void onLogin() {}

    /**
     * Every report from before the latest login has been delivered, so the application knows its orders and fills.
     * Called once after each {@link #onLogin}, and not until every partition is up.
     */
    default void onCaughtUp() {}

    /**
     * A stream starts or resumes. Called for each stream after each login, before its reports. The partition has then
     * confirmed the login, and {@code cancelOnDisconnectMs} is the grace period that it applies.
     */
    default void onStreamOpened(StreamOpenedDecoder stream) {}

    /** A connection or a connection attempt failed. The session reconnects by itself. */
    default void onDisconnect(String cause) {}

    /** The exchange refused the session, or another host took it over. The session does not reconnect. */
    default void onTerminate(String cause) {
        throw new IllegalStateException(cause);
    }
}
