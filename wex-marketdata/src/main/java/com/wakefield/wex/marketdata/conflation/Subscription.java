package com.wakefield.wex.marketdata.conflation;

/** One session's interest in one symbol. It is either in its topic's clean list or in its session's dirty queue. */
final class Subscription {
    static final int DIRTY = -1;
    static final long NO_VERSION = -1;

    final SubscriberSession session;
    final BookTopic topic;

    /** The index in the topic's clean list, or {@link #DIRTY}. */
    int cleanIndex = DIRTY;

    /** The topic version that the subscriber has, or {@link #NO_VERSION} while it waits for an image. */
    long sentVersion = NO_VERSION;

    /** Books below this symbol sequence are withheld, because the subscriber got a newer one from another server. */
    long minSequence;

    /** A lower bound on the timestamps of the events that the subscriber has not been sent. */
    long changedSinceNs;

    Subscription(SubscriberSession session, BookTopic topic) {
        this.session = session;
        this.topic = topic;
    }
}
