package com.wakefield.wex.client.feed;

/**
 * Loads the memory of several books before they are used, so that their cache misses overlap. Java has no prefetch
 * instruction, so the loads need a loop that does nothing else.
 */
public final class BookPrefetcher {
    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private long loadedSum;

    /** Loads {@code depth} levels of the elements of {@code books} at the first {@code count} of {@code indexes}. */
    public void prefetchBooks(Book[] books, int[] indexes, int count, int depth) {
        for (int index = 0; index < count; index++) {
            loadedSum += books[indexes[index]].getSequence();
        }
        for (int index = 0; index < count; index++) {
            prefetchBook(books[indexes[index]], depth);
        }
    }

    void prefetchBook(Book book, int depth) {
        loadedSum += book.getSequence()
                + book.getBids().loadLevels(depth)
                + book.getAsks().loadLevels(depth);
    }
}
