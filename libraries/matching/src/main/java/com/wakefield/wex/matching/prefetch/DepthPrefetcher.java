package com.wakefield.wex.matching.prefetch;

import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.matching.Request;
import com.wakefield.wex.matching.book.Book;
import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.LevelWindow;
import org.agrona.UnsafeApi;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** Loads the best levels of several books before they are visited, so that their cache misses overlap. */
public final class DepthPrefetcher {
    private final LongArrayList sides = new LongArrayList();
    private final IntArrayList depths = new IntArrayList();
    private long[] addresses = new long[0];
    private int maxAddressCount;

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private long loadedSum;

    /** Queues {@code depth} levels of both sides of {@code book}, whose engine must be open. */
    public void addBook(OrderBook book, int depth) {
        addSide(Book.getSide(book.getAddress(), Request.BUY), depth);
        addSide(Book.getSide(book.getAddress(), Request.SELL), depth);
    }

    /** Loads the queued levels that are in a {@link LevelWindow}, and empties the queue. */
    public void loadLevels() {
        if (addresses.length < maxAddressCount) {
            addresses = new long[2 * maxAddressCount];
        }
        loadAddresses(collectFirstAddresses());
        loadAddresses(collectDeepLevels());
        sides.clear();
        depths.clear();
        maxAddressCount = 0;
    }

    private void addSide(long side, int depth) {
        if (LevelWindow.coversKey(BookSide.getWindow(side), BookSide.getBestKey(side))) {
            sides.addLong(side);
            depths.addInt(depth);
            maxAddressCount += depth;
        }
    }

    /** Takes the best level of a side, or if more levels follow, the bit set that locates them. */
    private int collectFirstAddresses() {
        for (int index = 0; index < sides.size(); index++) {
            long window = BookSide.getWindow(sides.getLong(index));
            int key = BookSide.getBestKey(sides.getLong(index));
            addresses[index] = depths.getInt(index) == 1
                    ? LevelWindow.getLevel(window, key)
                    : LevelWindow.getBitSetWord(window, key);
        }
        return sides.size();
    }

    private int collectDeepLevels() {
        int addressCount = 0;
        for (int index = 0; index < sides.size(); index++) {
            long window = BookSide.getWindow(sides.getLong(index));
            int key = BookSide.getBestKey(sides.getLong(index));
            int depth = depths.getInt(index);
            for (int level = 0; depth > 1 && level < depth && key != BookSide.NO_KEY; level++) {
                addresses[addressCount++] = LevelWindow.getLevel(window, key);
                key = LevelWindow.findCeilingKey(window, key + 1);
            }
        }
        return addressCount;
    }

    private void loadAddresses(int addressCount) {
        long sum = 0;
        for (int index = 0; index < addressCount; index++) {
            sum += UnsafeApi.getLong(addresses[index]);
        }
        loadedSum = sum;
    }
}
