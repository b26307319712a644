package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import org.agrona.DirectBuffer;

/** Writes the messages of one {@link SubscriberSession} in the subscriber's protocol. */
public interface UpdateSink {
    /** Sends a result of the session's {@link EncodingCache}, which is valid only during the call. */
    void sendBook(DirectBuffer encodedBook, long changedSinceNs);

    /** Returns the sequence of the datagram that carries the last book, or 0 if the transport loses nothing. */
    default long getDatagramSequence() {
        return 0;
    }

    /** States the time, on the subscriber's clock, up to which the following books are current. */
    default void sendUpdateTime(long timeNs) {}

    /** States the time, on the subscriber's clock, up to which all books that it has been sent are current. */
    void sendConfirmation(long timeNs);

    /** Asks the subscriber to echo {@code position} when it has read this far. */
    void sendPing(long position);

    /** Follows each series of books and pings, before any other session sends. */
    void flush();

    void sendRejection(long symbol, SubscribeRejectReason reason);
}
