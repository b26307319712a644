package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.protocol.codec.SubscribeRejectReason;

/** Writes the messages of one {@link SubscriberSession} in the subscriber's protocol. */
public interface UpdateSink {
    /** Announces that the first {@code count} topics are sent next, as far as credit allows. */
    default void startBatch(int[] topicIndexes, int count) {}

    /**
     * Sends the current version of a topic, and returns the number of bytes to charge to the credit window.
     *
     * @param sentVersion the version that the subscriber has, or a negative value if it needs an image
     */
    int sendBook(int topicIndex, int depth, long sentVersion, long changedSinceNs);

    /** Follows the last book of a batch. */
    default void endBatch() {}

    /** Asks the subscriber to echo {@code position} when it has read this far. */
    void sendPing(long position);

    void sendRejection(long symbol, SubscribeRejectReason reason);
}
