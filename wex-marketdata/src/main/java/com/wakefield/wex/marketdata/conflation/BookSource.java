package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.client.feed.Book;

/** Where a {@link Conflator} gets its books: a publisher's matcher or a relay's upstream links. */
public interface BookSource {
    /** {@code symbol} has its first subscriber. The source calls {@link Conflator#markChanged} once it has the book. */
    void subscribe(long symbol);

    /** {@code symbol} has lost its last subscriber. */
    default void unsubscribe(long symbol) {}

    /**
     * Overwrites {@code target} with the latest state of its symbol. {@code previous} is the result of the last call.
     */
    void readBook(Book previous, Book target);
}
