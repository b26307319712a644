package com.wakefield.wex.checker.digest;

import java.util.List;

/** What the subscribers of one history saw of one symbol, for comparison with a replay of that symbol. */
public record FeedDigest(long symbol, List<BookGroup> bookGroups, List<CatchUp> catchUps) {
    /**
     * Distinct books of one depth, with the sum of their digests.
     *
     * @param sequenceDeltas each book's symbol sequence minus that of the previous book in the group
     */
    @SuppressWarnings("ArrayRecordComponent") // A run has millions of sequences, and groups are never compared.
    public record BookGroup(int depth, long[] sequenceDeltas, long digestSum) {}

    /** The newest book that a subscriber had at the deadline of a catch-up that began at {@code startNs}. */
    public record CatchUp(int subscriber, long symbolSequence, long startNs) {}
}
