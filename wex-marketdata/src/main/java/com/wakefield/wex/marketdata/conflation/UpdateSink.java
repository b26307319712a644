package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.protocol.codec.SubscribeRejectReason;

/** Writes the messages of one {@link SubscriberSession} in the subscriber's protocol. */
public interface UpdateSink {
    /**
     * Sends the current version of {@code topic}, and returns the number of bytes to charge to the credit window.
     *
     * @param hasPrevious whether the subscriber has the previous version, so that a difference is enough
     */
    int sendBook(BookTopic topic, int depth, boolean hasPrevious, long changedSinceNs);

    /** Asks the subscriber to echo {@code position} when it has read this far. */
    void sendPing(long position);

    void sendRejection(long symbol, SubscribeRejectReason reason);
}
