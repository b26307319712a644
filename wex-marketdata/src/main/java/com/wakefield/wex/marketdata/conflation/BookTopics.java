package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.config.Listing;
import com.wakefield.wex.protocol.Symbols;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * The symbols that a node serves, by dense index. A change only increments its topic's version, so its cost does not
 * depend on the number of subscribers. The state is in flat arrays, because an object per topic costs a cache miss.
 */
public final class BookTopics {
    public static final int NO_TOPIC = -1;

    /** The number of recent versions per topic whose change time is kept. A power of two. */
    private static final int HISTORY_LENGTH = 32;

    private final BookSource source;
    private final Long2LongHashMap indexesBySymbol = new Long2LongHashMap(NO_TOPIC);
    private final long[] symbols;
    private final long[] versions;
    private final long[] changeTimesNs;
    private final int[] subscriberCounts;
    private final boolean[] available;

    BookTopics(List<Listing> listings, BookSource source) {
        this.source = source;
        symbols = listings.stream()
                .mapToLong(listing -> Symbols.encode(listing.symbol()))
                .toArray();
        versions = new long[symbols.length];
        changeTimesNs = new long[symbols.length * HISTORY_LENGTH];
        subscriberCounts = new int[symbols.length];
        available = new boolean[symbols.length];
        for (int topicIndex = 0; topicIndex < symbols.length; topicIndex++) {
            indexesBySymbol.put(symbols[topicIndex], topicIndex);
        }
    }

    public int getCount() {
        return symbols.length;
    }

    /** Returns the index of {@code symbol}, or {@link #NO_TOPIC}. */
    public int findIndex(long symbol) {
        return (int) indexesBySymbol.get(symbol);
    }

    public long getSymbol(int topicIndex) {
        return symbols[topicIndex];
    }

    /** Returns the number of changes of the topic. */
    public long getVersion(int topicIndex) {
        return versions[topicIndex];
    }

    public Book getBook(int topicIndex) {
        return source.getBook(topicIndex);
    }

    /** Returns a new book for each topic. */
    public Book[] createEmptyBooks() {
        return Arrays.stream(symbols).mapToObj(Book::new).toArray(Book[]::new);
    }

    void prefetchBooks(int[] topicIndexes, int count, int depth) {
        source.prefetchBooks(topicIndexes, count, depth);
    }

    boolean hasBook(int topicIndex, long minSequence) {
        return available[topicIndex] && getBook(topicIndex).getSequence() >= minSequence;
    }

    /** Returns a lower bound on the timestamps of the events after {@code version}, or 0 if it is no longer known. */
    long getChangedSinceNs(int topicIndex, long version) {
        return version >= 0 && versions[topicIndex] - version <= HISTORY_LENGTH
                ? changeTimesNs[getHistoryIndex(topicIndex, version + 1)]
                : 0;
    }

    void addVersion(int topicIndex, long changedSinceNs) {
        changeTimesNs[getHistoryIndex(topicIndex, ++versions[topicIndex])] = changedSinceNs;
        if (!available[topicIndex]) {
            available[topicIndex] = subscriberCounts[topicIndex] > 0;
        }
    }

    void addSubscriber(int topicIndex) {
        if (++subscriberCounts[topicIndex] == 1) {
            source.subscribe(topicIndex);
        }
    }

    void removeSubscriber(int topicIndex) {
        if (--subscriberCounts[topicIndex] == 0) {
            available[topicIndex] = false;
            source.unsubscribe(topicIndex);
        }
    }

    private static int getHistoryIndex(int topicIndex, long version) {
        return topicIndex * HISTORY_LENGTH + (int) (version & (HISTORY_LENGTH - 1));
    }
}
