package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.client.feed.Book;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;

/**
 * The symbols that a node serves, by dense index. A change only increments its topic's version, so its cost does not
 * depend on the number of subscribers. The state is in flat arrays, because an object per topic costs a cache miss.
 */
public final class BookTopics {
    public static final int NO_TOPIC = -1;

    /** The version of a subscriber that has no book yet. */
    public static final long NO_VERSION = -1;

    /** The number of recent versions per topic whose change time and word mask are kept. A power of two. */
    private static final int HISTORY_LENGTH = 32;

    private static final int HISTORY_ENTRY_LENGTH = 2;

    /** The change time of a version that differs only in its depth or staleness. */
    private static final long NO_EVENT = -1;

    /** Above the delays that a confirmation leaves out: a backup's behind its primary, and those through a sibling. */
    private static final long MAX_UNCOUNTED_AGE_NS = SECONDS.toNanos(3);

    private final BookSource source;
    private final Long2LongHashMap indexesBySymbol = new Long2LongHashMap(NO_TOPIC);
    private final BookRecords records = new BookRecords();
    private final Book scratchBook = new Book(0);
    private long[] symbols = new long[0];
    private long[] versions = new long[0];
    private long[] resetVersions = new long[0];
    private long[] history = new long[0];
    private int[] topSubscriberCounts = new int[0];
    private int[] deepSubscriberCounts = new int[0];
    private byte[] availableDepths = new byte[0];
    private int topicCount;

    /** Saves a cache miss for each sent book, until any topic has been reset. */
    private boolean hasSequenceReset;

    BookTopics(BookSource source) {
        this.source = source;
    }

    public int getCount() {
        return topicCount;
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

    public BookRecords getRecords() {
        return records;
    }

    /** Returns the greatest depth among the topic's subscribers, or 0 if it has none. */
    public int getRequestedDepth(int topicIndex) {
        if (deepSubscriberCounts[topicIndex] > 0) {
            return Book.MAX_DEPTH;
        }
        return topSubscriberCounts[topicIndex] > 0 ? Book.TOP_DEPTH : 0;
    }

    /** Returns the number of levels per side that are valid in the topic's record, or 0 if it has no book. */
    public int getAvailableDepth(int topicIndex) {
        return availableDepths[topicIndex];
    }

    /**
     * Returns {@code depth} levels of the topic's book, without its symbol. The result is valid until the next call.
     */
    public Book readBook(int topicIndex, int depth) {
        records.readBook(topicIndex, depth, scratchBook);
        return scratchBook;
    }

    /** Returns a lower bound on the timestamps of the events after {@code version}, or 0 if none is known. */
    public long getChangedSinceNs(int topicIndex, long version) {
        if (isInHistory(topicIndex, version)) {
            for (long next = version + 1; next <= versions[topicIndex]; next++) {
                long changedSinceNs = history[getHistoryIndex(topicIndex, next)];
                if (changedSinceNs != NO_EVENT) {
                    return changedSinceNs;
                }
            }
        }
        return 0;
    }

    /** Returns a mask that includes every word of the topic's record that has changed after {@code version}. */
    public long getChangedWordMask(int topicIndex, long version) {
        if (!isInHistory(topicIndex, version)) {
            return BookRecords.getWordMask(Book.MAX_DEPTH);
        }
        long wordMask = 0;
        for (long next = version + 1; next <= versions[topicIndex]; next++) {
            wordMask |= history[getHistoryIndex(topicIndex, next) + 1];
        }
        return wordMask;
    }

    /**
     * Returns whether a reader that requested a higher sequence than the topic's at {@code requestNs} should stop
     * waiting. It had its book before the request, so an unmarked book that is confirmed after that cannot be older:
     * the reader's is of another day or of a lost history.
     */
    public boolean isConfirmedAfterRequest(int topicIndex, long confirmedNs, long requestNs) {
        return !records.isStale(topicIndex) && confirmedNs >= requestNs + MAX_UNCOUNTED_AGE_NS;
    }

    /** Notes that the topic's current version has a lower sequence than the previous one, whose history is lost. */
    public void markSequenceReset(int topicIndex) {
        resetVersions[topicIndex] = versions[topicIndex];
        hasSequenceReset = true;
    }

    /** Returns whether {@code version} precedes the topic's last {@link #markSequenceReset}. */
    boolean isOfLostHistory(int topicIndex, long version) {
        return hasSequenceReset && version != NO_VERSION && version < resetVersions[topicIndex];
    }

    /** Changes the depth of one subscription. A depth of 0 stands for no subscription. */
    public void changeSubscription(int topicIndex, int previousDepth, int depth) {
        int previousRequestedDepth = getRequestedDepth(topicIndex);
        addSubscribers(topicIndex, previousDepth, -1);
        addSubscribers(topicIndex, depth, 1);
        if (getRequestedDepth(topicIndex) != previousRequestedDepth) {
            setAvailableDepth(topicIndex, availableDepths[topicIndex]);
            source.onRequestedDepthChange(topicIndex);
        }
    }

    int addTopic(long symbol) {
        if (topicCount == symbols.length) {
            setCapacity(Math.max(1, 2 * topicCount));
        }
        symbols[topicCount] = symbol;
        indexesBySymbol.put(symbol, topicCount);
        return topicCount++;
    }

    void addVersion(int topicIndex, int depth, long wordMask, long changedSinceNs) {
        int historyIndex = getHistoryIndex(topicIndex, ++versions[topicIndex]);
        history[historyIndex] = (wordMask & BookRecords.SEQUENCE_MASK) == 0 ? NO_EVENT : changedSinceNs;
        // Children have not received the changes of levels that were unavailable.
        history[historyIndex + 1] = depth > availableDepths[topicIndex] ? BookRecords.getWordMask(depth) : wordMask;
        setAvailableDepth(topicIndex, depth);
    }

    /** The source stops updating levels that nobody requests, so a later subscriber must not be sent them. */
    private void setAvailableDepth(int topicIndex, int validDepth) {
        availableDepths[topicIndex] = (byte) Math.min(validDepth, getRequestedDepth(topicIndex));
    }

    private void addSubscribers(int topicIndex, int depth, int count) {
        if (depth == Book.MAX_DEPTH) {
            deepSubscriberCounts[topicIndex] += count;
        } else if (depth == Book.TOP_DEPTH) {
            topSubscriberCounts[topicIndex] += count;
        }
    }

    private boolean isInHistory(int topicIndex, long version) {
        return version != NO_VERSION && versions[topicIndex] - version <= HISTORY_LENGTH;
    }

    private void setCapacity(int capacity) {
        records.setCapacity(capacity);
        symbols = Arrays.copyOf(symbols, capacity);
        versions = Arrays.copyOf(versions, capacity);
        resetVersions = Arrays.copyOf(resetVersions, capacity);
        history = Arrays.copyOf(history, capacity * HISTORY_LENGTH * HISTORY_ENTRY_LENGTH);
        topSubscriberCounts = Arrays.copyOf(topSubscriberCounts, capacity);
        deepSubscriberCounts = Arrays.copyOf(deepSubscriberCounts, capacity);
        availableDepths = Arrays.copyOf(availableDepths, capacity);
    }

    private static int getHistoryIndex(int topicIndex, long version) {
        return HISTORY_ENTRY_LENGTH * (topicIndex * HISTORY_LENGTH + (int) (version & (HISTORY_LENGTH - 1)));
    }
}
