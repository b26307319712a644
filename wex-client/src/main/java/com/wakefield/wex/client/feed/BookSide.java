package com.wakefield.wex.client.feed;

import com.wakefield.wex.protocol.Prices;
import java.util.Objects;
import java.util.stream.IntStream;

/** Up to {@link Book#MAX_DEPTH} price levels of one side of a {@link Book}, best first. */
public final class BookSide {
    private static final int WORDS_PER_LEVEL = 2;
    private static final int WORDS_PER_CACHE_LINE = 8;

    // Per level: the price above the order count, then the quantity. One array keeps a side in three cache lines.
    private final long[] words = new long[WORDS_PER_LEVEL * Book.MAX_DEPTH];
    private int levelCount;

    BookSide() {}

    public int getLevelCount() {
        return levelCount;
    }

    public int getPrice(int level) {
        return (int) (words[getWordIndex(level)] >> Integer.SIZE);
    }

    public int getOrderCount(int level) {
        return (int) words[getWordIndex(level)];
    }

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

    /** Reads a word from each cache line of the best {@code depth} levels, and returns their sum. */
    long loadLevels(int depth) {
        return depth == Book.TOP_DEPTH
                ? words[1]
                : words[WORDS_PER_CACHE_LINE / 2]
                        + words[WORDS_PER_CACHE_LINE * 3 / 2]
                        + words[WORDS_PER_LEVEL * Book.MAX_DEPTH - 1];
    }

    boolean isLevelEqual(int level, BookSide other, int otherLevel) {
        int index = getWordIndex(level);
        int otherIndex = other.getWordIndex(otherLevel);
        return words[index] == other.words[otherIndex] && words[index + 1] == other.words[otherIndex + 1];
    }

    private int getWordIndex(int level) {
        return WORDS_PER_LEVEL * Objects.checkIndex(level, levelCount);
    }
}
