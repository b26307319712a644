package com.wakefield.wex.matching.prefetch;

import static com.wakefield.wex.matching.book.RecordPool.NULL;

import com.wakefield.wex.matching.book.BookSide;
import com.wakefield.wex.matching.book.Level;
import com.wakefield.wex.matching.book.LevelWindow;
import com.wakefield.wex.matching.book.PriceTrie;
import org.agrona.UnsafeApi;

/** Prefetches levels, and optionally an order at one end of each. Every lookup advances by one pointer per round. */
final class LevelPrefetcher {
    /** A {@code linkOffset} that prefetches no order. */
    static final int NO_LINK = -1;

    private final PriceTrie trie;
    private final PrefetchQueue loads;

    /** The key of each unfinished trie search, the reference that it has reached, and the link to follow at its end. */
    private final int[] searchKeys;

    private final int[] searchReferences;
    private final int[] searchLinkOffsets;
    private int searchCount;

    LevelPrefetcher(PriceTrie trie, PrefetchQueue loads, int capacity) {
        this.trie = trie;
        this.loads = loads;
        searchKeys = new int[capacity];
        searchReferences = new int[capacity];
        searchLinkOffsets = new int[capacity];
    }

    /** Starts to prefetch the level at {@code key}, and the order whose handle is at {@code linkOffset} in it. */
    void addLevel(long side, int key, int linkOffset) {
        long window = BookSide.getWindow(side);
        if (LevelWindow.coversKey(window, key)) {
            long level = LevelWindow.getLevel(window, key);
            loads.addAddress(LevelWindow.getBitSetWord(window, key));
            queueLevel(level, linkOffset);
        } else {
            continueSearch(key, UnsafeApi.getInt(BookSide.getRootSlot(side)), linkOffset);
        }
    }

    /** Flushes the queue in rounds until every trie search has ended. */
    void finishSearches() {
        while (searchCount > 0) {
            loads.flush();
            int previousCount = searchCount;
            searchCount = 0;
            for (int index = 0; index < previousCount; index++) {
                int key = searchKeys[index];
                continueSearch(key, trie.findChild(searchReferences[index], key), searchLinkOffsets[index]);
            }
        }
    }

    private void continueSearch(int key, int reference, int linkOffset) {
        if (PriceTrie.getHeight(reference) > 0) {
            loads.addAddress(trie.getNode(reference));
            loads.addAddress(trie.getChildSlot(reference, key));
            searchKeys[searchCount] = key;
            searchReferences[searchCount] = reference;
            searchLinkOffsets[searchCount++] = linkOffset;
        } else if (reference != NULL) {
            long level = trie.getLeaf(reference);
            loads.addAddress(level + Level.BYTES - 1);
            queueLevel(level, linkOffset);
        }
    }

    private void queueLevel(long level, int linkOffset) {
        if (linkOffset == NO_LINK) {
            loads.addAddress(level);
        } else {
            loads.addOrderLink(level + linkOffset);
        }
    }
}
