package com.wakefield.wex.marketdata.conflation;

/** The books that a session is about to send, whose memory is prefetched together. A node's sessions share one. */
final class UpdateBatch {
    static final int CAPACITY = 16;

    final int[] rows = new int[CAPACITY];
    final int[] topicIndexes = new int[CAPACITY];
    final long[] changedSinceNs = new long[CAPACITY];
    int count;

    /** Storing a sum of prefetched values stops the JIT compiler from removing the loads. */
    long loadedSum;

    boolean isFull() {
        return count == CAPACITY;
    }

    void addBook(int row, int topicIndex) {
        rows[count] = row;
        topicIndexes[count++] = topicIndex;
    }
}
