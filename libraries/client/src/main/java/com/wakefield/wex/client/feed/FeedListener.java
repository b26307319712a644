package com.wakefield.wex.client.feed;

import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.transport.Endpoint;

/** Receives the events of a {@link FeedClient}, on its event loop. */
@FunctionalInterface
public interface FeedListener {
    /**
     * {@code book} has changed, or {@link Book#isStale} has. The client reuses it for the next update. If the thread
     * was blocked or reading was paused, a book that became stale meanwhile is reported before its next update.
     *
     * @param changedSinceNs a lower bound on the timestamps of the events since the previous call for this symbol, or 0
     *     if unknown; the time elapsed since then is how far behind the previous book was
     */
    void onBook(Book book, long changedSinceNs);

    /**
     * The server refused the subscription to {@code symbol}. The client tries again on its next server. An unknown
     * symbol's books start to arrive if it is listed later. {@code UNKNOWN_SEQUENCE} means that the client's book is of
     * a history that the exchange has lost; the current book follows, with a lower sequence.
     */
    default void onSubscribeRejected(long symbol, SubscribeRejectReason reason) {}

    /** The result of {@link FeedClient#getIntervalMs} has changed. */
    default void onIntervalChange(int intervalMs) {}

    /** The result of {@link FeedClient#isReady} has changed. */
    default void onReadyChange(boolean ready) {}

    /**
     * A server refused the credentials or is on another trading day, so retries fail until something changes. After
     * {@code wex admin next-day}, close the client and create one for the new day. Called once per cause and outage.
     * The default logs a warning through {@link System.Logger}, which goes to stderr unless configured otherwise.
     */
    default void onLoginRefused(String cause) {
        System.getLogger(FeedClient.class.getName()).log(System.Logger.Level.WARNING, "no market data: " + cause);
    }

    /** A connection or an attempt has failed. The client keeps trying, whatever the reason, until it is closed. */
    default void onConnectionError(Endpoint server, DisconnectReason reason, String message) {}
}
