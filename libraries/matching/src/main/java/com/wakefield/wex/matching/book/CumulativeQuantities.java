package com.wakefield.wex.matching.book;

/** Sums the shares of one {@link BookSide} up to any key, in a time that does not grow with its number of levels. */
public final class CumulativeQuantities {
    private final PriceTrie trie;
    private long side;

    /** At index {@code n}, the shares of the first {@code n} keys of the side's {@link LevelWindow}. */
    private long[] windowSums = {0};

    public CumulativeQuantities(PriceTrie trie) {
        this.trie = trie;
    }

    /** The orders of {@code newSide} must not change until the last {@link #sumQuantity}. */
    public void loadSide(long newSide) {
        side = newSide;
        long window = BookSide.getWindow(side);
        int capacity = LevelWindow.getCapacity(window);
        if (windowSums.length <= capacity) {
            windowSums = new long[capacity + 1];
        }
        for (int index = 0; index < capacity; index++) {
            long level = LevelWindow.getLevel(window, LevelWindow.getStartKey(window) + index);
            windowSums[index + 1] = windowSums[index] + Level.getQuantity(level);
        }
    }

    /** Returns the shares of the levels up to {@code maxKey}, inclusive. */
    public long sumQuantity(int maxKey) {
        long window = BookSide.getWindow(side);
        int keyCount = Math.min(LevelWindow.getCapacity(window), maxKey + 1 - LevelWindow.getStartKey(window));
        return windowSums[Math.max(0, keyCount)] + trie.sumQuantity(BookSide.getRootSlot(side), maxKey);
    }
}
