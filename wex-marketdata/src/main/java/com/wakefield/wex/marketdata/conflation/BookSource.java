package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.client.feed.Book;

/** Where {@link BookTopics} get their books: a publisher's matcher or a relay's upstream links. */
public interface BookSource {
    /** The topic has its first subscriber. The source calls {@link Conflator#markChanged} once it has the book. */
    void subscribe(int topicIndex);

    /** The topic has lost its last subscriber. */
    default void unsubscribe(int topicIndex) {}

    /** Returns the latest book. Two results may differ only if {@link Conflator#markChanged} was called in between. */
    Book getBook(int topicIndex);

    /** Loads the memory of {@code depth} levels of the first {@code count} topics, so that the cache misses overlap. */
    default void prefetchBooks(int[] topicIndexes, int count, int depth) {}
}
