package com.wakefield.wex.marketdata.conflation;

/** Where a {@link Conflator} gets its books: a publisher's matcher or a relay's upstream links. */
@FunctionalInterface
public interface BookSource {
    /**
     * {@link BookTopics#getRequestedDepth} has changed. Unless it is 0, the source publishes the book and its changes.
     */
    void onRequestedDepthChange(int topicIndex);
}
