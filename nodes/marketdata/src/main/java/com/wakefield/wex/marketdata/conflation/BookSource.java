package com.wakefield.wex.marketdata.conflation;

/** Where a {@link Conflator} gets its books: a publisher's matcher or a relay's upstream links. */
@FunctionalInterface
public interface BookSource {
    /**
     * {@link BookTopics#getRequestedDepth} has changed. Unless it is 0, the source publishes the book and its changes.
     */
    void onRequestedDepthChange(int topicIndex);

    /**
     * Marks the books that have become too old, as in a pause of this process. Returns a monotonic time, at most
     * {@code nowNs}, such that each unmarked book has every event that was saved before it.
     */
    default long refreshConfirmedNs(long nowNs) {
        return nowNs;
    }

    /** The same for the books that do not come from a sibling, or two siblings would hold back each other's time. */
    default long refreshDirectConfirmedNs(long nowNs) {
        return refreshConfirmedNs(nowNs);
    }

    /** Returns the age of the slowest upstream that is responsive, whether or not its books are marked. */
    default long getLagNs(long nowNs) {
        return nowNs - refreshConfirmedNs(nowNs);
    }
}
