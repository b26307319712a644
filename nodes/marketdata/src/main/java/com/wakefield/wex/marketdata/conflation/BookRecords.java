package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookSide;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The latest book of each topic, as records of 64-bit words in one array. Objects would cost several dependent cache
 * misses per book. A change is described by a <em>word mask</em>, in which bit {@code i} stands for word {@code i}.
 *
 * <pre>
 *    word  field
 *       0  symbol sequence
 *       1  timestamp of the last event
 *       2  indicative price, above the status word and the stale bit
 *       3  volume
 *       4  trade count
 *       5  last trade quantity, above its price
 *       6  paired quantity of the next auction
 *       7  its surplus
 *       8  upper price band, above the lower
 *  9 + 4n  bid level n: order count, above the price; 0 if there is no such level
 * 10 + 4n  bid level n: quantity
 * 11 + 4n  ask level n, in two words like the bid
 * </pre>
 */
public final class BookRecords {
    private static final int SEQUENCE_WORD = 0;
    private static final int TIMESTAMP_WORD = 1;
    private static final int STATE_WORD = 2;
    private static final int VOLUME_WORD = 3;
    private static final int TRADE_COUNT_WORD = 4;
    private static final int LAST_TRADE_WORD = 5;
    private static final int PAIRED_WORD = 6;
    private static final int SURPLUS_WORD = 7;
    private static final int BANDS_WORD = 8;
    private static final int BIDS_WORD = 9;
    private static final int ASKS_WORD = 11;
    private static final int WORDS_PER_LEVEL = 4;
    private static final int WORDS_PER_CACHE_LINE = 8;
    private static final long STALE_BIT = 1;

    public static final long SEQUENCE_MASK = 1L << SEQUENCE_WORD;
    public static final long STATE_MASK = 1L << STATE_WORD;
    public static final int WORD_COUNT = BIDS_WORD + WORDS_PER_LEVEL * Book.MAX_DEPTH;

    /** Kept apart from the stale bits, which belong to the source. */
    private final BitSet overdueTopics = new BitSet();

    private long[] words = new long[0];

    BookRecords() {}

    /** Returns the mask of all words of a book with {@code depth} levels per side. */
    public static long getWordMask(int depth) {
        return (1L << (BIDS_WORD + WORDS_PER_LEVEL * depth)) - 1;
    }

    /** Returns whether {@code value}, as word {@code wordIndex} of a record, marks the book as stale. */
    public static boolean isStaleMark(int wordIndex, long value) {
        return wordIndex == STATE_WORD && (value & STALE_BIT) != 0;
    }

    /** Returns a word as readers get it: an overdue book is stale. */
    public long getPublishedWord(int topicIndex, int wordIndex) {
        long word = getWord(topicIndex, wordIndex);
        return wordIndex == STATE_WORD && overdueTopics.get(topicIndex) ? word | STALE_BIT : word;
    }

    /** Returns whether readers get the book as stale. */
    boolean isStale(int topicIndex) {
        return isStaleMark(STATE_WORD, getPublishedWord(topicIndex, STATE_WORD));
    }

    /** Returns whether the source has marked the book. */
    public boolean hasStaleMark(int topicIndex) {
        return isStaleMark(STATE_WORD, getWord(topicIndex, STATE_WORD));
    }

    public void setWord(int topicIndex, int wordIndex, long value) {
        words[topicIndex * WORD_COUNT + wordIndex] = value;
    }

    public long getSequence(int topicIndex) {
        return getWord(topicIndex, SEQUENCE_WORD);
    }

    public long getTimestampNs(int topicIndex) {
        return getWord(topicIndex, TIMESTAMP_WORD);
    }

    /** Reads the cache lines of the top of book, and returns a sum that the caller must store. */
    public long loadTop(int topicIndex) {
        return getWord(topicIndex, SEQUENCE_WORD) + getWord(topicIndex, ASKS_WORD + 1);
    }

    /** Like {@link #loadTop}, for the remaining levels. */
    public long loadDeepLevels(int topicIndex) {
        long sum = 0;
        for (int wordIndex = WORD_COUNT - 1; wordIndex > ASKS_WORD; wordIndex -= WORDS_PER_CACHE_LINE) {
            sum += getWord(topicIndex, wordIndex);
        }
        return sum;
    }

    void setCapacity(int topicCount) {
        words = Arrays.copyOf(words, topicCount * WORD_COUNT);
    }

    /** Stores the best {@code depth} levels of {@code book}, and returns the mask of the words that changed. */
    long writeBook(int topicIndex, Book book, int depth) {
        return updateWord(topicIndex, SEQUENCE_WORD, book.getSequence())
                | updateWord(topicIndex, TIMESTAMP_WORD, book.getTimestampNs())
                | updateWord(topicIndex, STATE_WORD, encodeState(book))
                | updateWord(topicIndex, PAIRED_WORD, book.getImbalance().getPairedQuantity())
                | updateWord(topicIndex, SURPLUS_WORD, book.getImbalance().getSurplus())
                | updateWord(topicIndex, BANDS_WORD, packInts(book.getUpperBand(), book.getLowerBand()))
                | updateWord(topicIndex, VOLUME_WORD, book.getVolume())
                | updateWord(topicIndex, TRADE_COUNT_WORD, book.getTradeCount())
                | updateWord(
                        topicIndex, LAST_TRADE_WORD, packInts(book.getLastTradeQuantity(), book.getLastTradePrice()))
                | writeSide(topicIndex, BIDS_WORD, book.getBids(), depth)
                | writeSide(topicIndex, ASKS_WORD, book.getAsks(), depth);
    }

    /** Sets the stale bit, and returns the mask of the words that changed. */
    long markStale(int topicIndex) {
        return updateWord(topicIndex, STATE_WORD, getWord(topicIndex, STATE_WORD) | STALE_BIT);
    }

    /** Returns the mask of the published words that changed. */
    long setOverdue(int topicIndex, boolean overdue) {
        long previousState = getPublishedWord(topicIndex, STATE_WORD);
        overdueTopics.set(topicIndex, overdue);
        return previousState == getPublishedWord(topicIndex, STATE_WORD) ? 0 : STATE_MASK;
    }

    /** Overwrites {@code target}, except for its symbol. */
    void readBook(int topicIndex, int depth, Book target) {
        long state = getPublishedWord(topicIndex, STATE_WORD);
        long lastTrade = getWord(topicIndex, LAST_TRADE_WORD);
        target.setLastEvent(getSequence(topicIndex), getTimestampNs(topicIndex));
        target.setStatusWord((int) state >>> 1);
        target.getImbalance()
                .set(
                        target.getImbalance().getType(),
                        (int) (state >>> Integer.SIZE),
                        getWord(topicIndex, PAIRED_WORD),
                        getWord(topicIndex, SURPLUS_WORD));
        long bands = getWord(topicIndex, BANDS_WORD);
        target.setBands((int) bands, (int) (bands >>> Integer.SIZE));
        target.setStale((state & STALE_BIT) != 0);
        target.setTrades(getWord(topicIndex, VOLUME_WORD), getWord(topicIndex, TRADE_COUNT_WORD), (int) lastTrade, (int)
                (lastTrade >>> Integer.SIZE));
        readSide(topicIndex, BIDS_WORD, depth, target.getBids());
        readSide(topicIndex, ASKS_WORD, depth, target.getAsks());
    }

    private long getWord(int topicIndex, int wordIndex) {
        return words[topicIndex * WORD_COUNT + wordIndex];
    }

    private long writeSide(int topicIndex, int firstWordIndex, BookSide side, int depth) {
        long wordMask = 0;
        for (int level = 0; level < depth; level++) {
            int wordIndex = firstWordIndex + WORDS_PER_LEVEL * level;
            boolean exists = level < side.getLevelCount();
            wordMask |= updateWord(
                    topicIndex, wordIndex, exists ? packInts(side.getOrderCount(level), side.getPrice(level)) : 0);
            wordMask |= updateWord(topicIndex, wordIndex + 1, exists ? side.getQuantity(level) : 0);
        }
        return wordMask;
    }

    private void readSide(int topicIndex, int firstWordIndex, int depth, BookSide target) {
        target.clear();
        for (int level = 0; level < depth; level++) {
            int wordIndex = firstWordIndex + WORDS_PER_LEVEL * level;
            long countAndPrice = getWord(topicIndex, wordIndex);
            if (countAndPrice == 0) {
                return;
            }
            target.addLevel(
                    (int) countAndPrice, getWord(topicIndex, wordIndex + 1), (int) (countAndPrice >>> Integer.SIZE));
        }
    }

    /** Returns the word's bit if its value changed, without an unpredictable branch. */
    private long updateWord(int topicIndex, int wordIndex, long value) {
        long changedBits = getWord(topicIndex, wordIndex) ^ value;
        setWord(topicIndex, wordIndex, value);
        return ((changedBits | -changedBits) >>> (Long.SIZE - 1)) << wordIndex;
    }

    private static long encodeState(Book book) {
        return packInts(book.getImbalance().getPrice(), book.getStatusWord() << 1) | (book.isStale() ? STALE_BIT : 0);
    }

    private static long packInts(int high, int low) {
        return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
    }
}
