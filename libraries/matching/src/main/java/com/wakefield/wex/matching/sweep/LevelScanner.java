package com.wakefield.wex.matching.sweep;

import static com.wakefield.wex.matching.book.BookSide.NO_KEY;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Level;
import com.wakefield.wex.matching.book.LevelWindow;
import com.wakefield.wex.matching.book.PriceLevels;
import com.wakefield.wex.matching.book.PriceTrie;

/** Reads a side's levels in batches, so that a level needs no search of its own and their cache misses overlap. */
public final class LevelScanner {

    public static final int MAX_BATCH_SIZE = 128;

    private final PriceLevels priceLevels;
    private final PriceTrie trie;
    private final long[] levels = new long[MAX_BATCH_SIZE];
    private final int[] keys = new int[MAX_BATCH_SIZE];
    private int scannedLevelCount;
    private int scannedOrderCount;

    public LevelScanner(MarketState state) {
        priceLevels = state.levels;
        trie = state.trie;
    }

    /**
     * Returns the key at which the levels add up to {@code quantity}. Returns {@code NO_KEY} if that is past
     * {@code limitKey}, or if the levels before it have more than {@code maxOrderCount} orders or are more than
     * {@code maxLevelCount}.
     */
    public int findFillKey(long side, int limitKey, long quantity, int maxOrderCount, int maxLevelCount) {
        scannedLevelCount = 0;
        scannedOrderCount = 0;
        long missingQuantity = quantity;
        int key = BookSide.getBestKey(side);
        for (int batchSize = 1; key <= limitKey; batchSize = Math.min(2 * batchSize, MAX_BATCH_SIZE)) {
            int levelCount = loadBatch(side, key, batchSize);
            for (int index = 0; index < levelCount && keys[index] <= limitKey; index++) {
                scannedLevelCount++;
                scannedOrderCount += Level.getOrderCount(levels[index]);
                missingQuantity -= Level.getQuantity(levels[index]);
                if (missingQuantity <= 0) {
                    return keys[index];
                }
                if (scannedOrderCount > maxOrderCount || scannedLevelCount > maxLevelCount) {
                    return NO_KEY;
                }
            }
            key = priceLevels.findNextKey(side, keys[levelCount - 1]);
        }
        return NO_KEY;
    }

    /** Returns the number of levels that the last {@link #findFillKey} added up. */
    public int getScannedLevelCount() {
        return scannedLevelCount;
    }

    /** Returns the number of orders in those levels. */
    public int getScannedOrderCount() {
        return scannedOrderCount;
    }

    /**
     * Loads 1 to {@code maxCount} consecutive levels from {@code startKey}, which must have orders. Returns their
     * number.
     */
    public int loadBatch(long side, int startKey, int maxCount) {
        long window = BookSide.getWindow(side);
        return LevelWindow.coversKey(window, startKey)
                ? loadWindowLevels(window, startKey, maxCount)
                : loadTrieLevels(side, startKey, maxCount);
    }

    /** Returns the address of a level of the last batch. */
    public long getLevel(int index) {
        return levels[index];
    }

    private int loadWindowLevels(long window, int startKey, int maxCount) {
        int count = 0;
        for (int key = startKey; key != NO_KEY && count < maxCount; key = LevelWindow.findCeilingKey(window, key + 1)) {
            keys[count] = key;
            levels[count++] = LevelWindow.getLevel(window, key);
        }
        return count;
    }

    private int loadTrieLevels(long side, int startKey, int maxCount) {
        int collectedCount = trie.collectLevels(BookSide.getRootSlot(side), startKey, levels, maxCount);
        // The trie may have levels on both sides of the window.
        int windowKey = LevelWindow.findCeilingKey(BookSide.getWindow(side), startKey);
        int count = 0;
        for (; count < collectedCount && Level.getKey(levels[count]) < windowKey; count++) {
            keys[count] = Level.getKey(levels[count]);
        }
        return count;
    }
}
