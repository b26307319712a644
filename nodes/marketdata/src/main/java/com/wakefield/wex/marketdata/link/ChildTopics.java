package com.wakefield.wex.marketdata.link;

import com.wakefield.wex.marketdata.conflation.BookTopics;
import java.util.Arrays;

/** What one child relay has requested of each topic, and what it was last sent. */
final class ChildTopics {
    private final BookTopics topics;
    private byte[] depths = new byte[0];
    private int[] topicIds = new int[0];
    private boolean[] imagesNeeded = new boolean[0];
    private long[] sentVersions = new long[0];
    private long[] sequences = new long[0];
    private long[] requestTimesNs = new long[0];

    ChildTopics(BookTopics topics) {
        this.topics = topics;
    }

    /** Returns a bound on the indexes of the subscribed topics. */
    int getCount() {
        return depths.length;
    }

    int getDepth(int topicIndex) {
        return depths[topicIndex];
    }

    int getTopicId(int topicIndex) {
        return topicIds[topicIndex];
    }

    boolean needsImage(int topicIndex) {
        return imagesNeeded[topicIndex];
    }

    long getSentVersion(int topicIndex) {
        return sentVersions[topicIndex];
    }

    /** Returns the symbol sequence of the child's book, which it may have got from another parent. */
    long getSequence(int topicIndex) {
        return sequences[topicIndex];
    }

    /** Starts or changes a subscription, or ends it if {@code depth} is 0. */
    void subscribe(int topicIndex, int topicId, int depth, long minSequence, long nowNs) {
        if (topicIndex >= depths.length) {
            setCapacity(topics.getCount());
        }
        int previousDepth = depths[topicIndex];
        if (previousDepth == 0) {
            sentVersions[topicIndex] = BookTopics.NO_VERSION;
        }
        // A repeated request must not postpone the rejection of its sequence.
        if (!imagesNeeded[topicIndex] || sequences[topicIndex] != minSequence) {
            requestTimesNs[topicIndex] = nowNs;
        }
        depths[topicIndex] = (byte) depth;
        topicIds[topicIndex] = topicId;
        imagesNeeded[topicIndex] = true;
        sequences[topicIndex] = minSequence;
        topics.changeSubscription(topicIndex, previousDepth, depth);
    }

    /**
     * Returns whether there is a book to send. Its sequence is lower than the child's only if the child's is of a lost
     * history, as judged by this node's {@code confirmedNs}.
     */
    boolean hasUpdate(int topicIndex, long confirmedNs) {
        if (depths[topicIndex] == 0 || topics.getAvailableDepth(topicIndex) == 0) {
            return false;
        }
        return imagesNeeded[topicIndex]
                ? topics.getRecords().getSequence(topicIndex) >= sequences[topicIndex]
                        || topics.isConfirmedAfterRequest(topicIndex, confirmedNs, requestTimesNs[topicIndex])
                : topics.getVersion(topicIndex) != sentVersions[topicIndex];
    }

    void markSent(int topicIndex) {
        imagesNeeded[topicIndex] = false;
        sentVersions[topicIndex] = topics.getVersion(topicIndex);
        sequences[topicIndex] = topics.getRecords().getSequence(topicIndex);
    }

    private void setCapacity(int capacity) {
        depths = Arrays.copyOf(depths, capacity);
        topicIds = Arrays.copyOf(topicIds, capacity);
        imagesNeeded = Arrays.copyOf(imagesNeeded, capacity);
        sentVersions = Arrays.copyOf(sentVersions, capacity);
        requestTimesNs = Arrays.copyOf(requestTimesNs, capacity);
        sequences = Arrays.copyOf(sequences, capacity);
    }
}
