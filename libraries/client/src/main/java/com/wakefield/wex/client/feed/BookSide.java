package com.wakefield.wex.client.feed;

import com.wakefield.wex.protocol.BookView;
import com.wakefield.wex.protocol.Prices;
import java.util.Objects;
import java.util.stream.IntStream;

/** Up to {@link Book#MAX_DEPTH} price levels of one side of a {@link Book}, best first. */
public final class BookSide implements BookView.Levels {
    private static final int WORDS_PER_LEVEL = 2;

    // Per level: the price above the order count, then the quantity. One array keeps a side in three cache lines.
    private final long[] words;
    private int levelCount;

    BookSide(int depth) {
        words = new long[WORDS_PER_LEVEL * depth];
    }

    @Override
    public int getLevelCount() {
        return levelCount;
    }

    @Override
    public int getPrice(int level) {
        return (int) (words[getWordIndex(level)] >> Integer.SIZE);
    }

    @Override
    public int getOrderCount(int level) {
        return (int) words[getWordIndex(level)];
    }

    @Override
    public long getQuantity(int level) {
        return words[getWordIndex(level) + 1];
    }

    public void clear() {
        levelCount = 0;
    }

    /** Appends a level whose price is worse than those of the existing levels. */
    public void addLevel(int price, long quantity, int orderCount) {
        words[WORDS_PER_LEVEL * levelCount] = ((long) price << Integer.SIZE) | Integer.toUnsignedLong(orderCount);
        words[WORDS_PER_LEVEL * levelCount + 1] = quantity;
        levelCount++;
    }

    @Override
    public String toString() {
        return IntStream.range(0, levelCount)
                .mapToObj(
                        level -> getQuantity(level) + "@" + Prices.format(getPrice(level)) + "/" + getOrderCount(level))
                .toList()
                .toString();
    }

    public void copyFrom(BookSide source) {
        levelCount = source.levelCount;
        System.arraycopy(source.words, 0, words, 0, WORDS_PER_LEVEL * levelCount);
    }

    /** Reads a word from each cache line of the levels, and returns their sum. */
    long loadLevels() {
        return words[words.length / 2] + words[words.length - 1];
    }

    int getCapacity() {
        return words.length / WORDS_PER_LEVEL;
    }

    private int getWordIndex(int level) {
        return WORDS_PER_LEVEL * Objects.checkIndex(level, levelCount);
    }
}
