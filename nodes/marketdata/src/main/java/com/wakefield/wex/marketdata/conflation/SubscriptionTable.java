package com.wakefield.wex.marketdata.conflation;

import java.util.Arrays;
import org.agrona.collections.Int2IntHashMap;

/** One session's subscriptions, as rows of parallel arrays that a round scans in order. */
final class SubscriptionTable {
    static final int NO_ROW = -1;

    private static final int INITIAL_CAPACITY = 10;

    private final Int2IntHashMap rowsByTopic = new Int2IntHashMap(NO_ROW);
    private int[] topicIndexes = new int[INITIAL_CAPACITY];
    private long[] sentVersions = new long[INITIAL_CAPACITY];
    private long[] minSequences = new long[INITIAL_CAPACITY];
    private long[] requestTimesNs = new long[INITIAL_CAPACITY];

    /** The unacknowledged datagram that has the row's last book, or 0. */
    private long[] datagramSequences = new long[INITIAL_CAPACITY];

    private int rowCount;

    int getRowCount() {
        return rowCount;
    }

    int findRow(int topicIndex) {
        return rowsByTopic.get(topicIndex);
    }

    int getTopicIndex(int row) {
        return topicIndexes[row];
    }

    long getSentVersion(int row) {
        return sentVersions[row];
    }

    void setSentVersion(int row, long version) {
        sentVersions[row] = version;
    }

    long getDatagramSequence(int row) {
        return datagramSequences[row];
    }

    void setDatagramSequence(int row, long sequence) {
        datagramSequences[row] = sequence;
    }

    /** See {@link SubscriberSession#computeRequiredMask}. */
    long computeRequiredMask(long sequence) {
        long mask = 1;
        for (int row = 0; row < rowCount; row++) {
            if (datagramSequences[row] != 0) {
                long distance = sequence - datagramSequences[row];
                if (distance >= Long.SIZE) {
                    return 0;
                }
                mask |= 1L << distance;
            }
        }
        return mask;
    }

    /** Requires an image of each row whose last book was in a lost datagram, and returns whether there was one. */
    boolean acknowledgeDatagrams(long highestSequence, long receivedMask) {
        boolean hasLostBook = false;
        for (int row = 0; row < rowCount; row++) {
            long distance = highestSequence - datagramSequences[row];
            if (datagramSequences[row] != 0 && distance >= 0) {
                datagramSequences[row] = 0;
                if (distance >= Long.SIZE || (receivedMask & (1L << distance)) == 0) {
                    sentVersions[row] = BookTopics.NO_VERSION;
                    hasLostBook = true;
                }
            }
        }
        return hasLostBook;
    }

    /** Images below this symbol sequence are withheld, because the subscriber got a newer one from another server. */
    long getMinSequence(int row) {
        return minSequences[row];
    }

    /** Returns since when the row has waited for its minimum sequence. Repeating the request does not change it. */
    long getRequestNs(int row) {
        return requestTimesNs[row];
    }

    void requireImage(int row, long minSequence, long nowNs) {
        if (sentVersions[row] != BookTopics.NO_VERSION || minSequences[row] != minSequence) {
            requestTimesNs[row] = nowNs;
        }
        sentVersions[row] = BookTopics.NO_VERSION;
        minSequences[row] = minSequence;
    }

    /** Returns a new row, which the caller initializes with {@link #requireImage}. */
    int addRow(int topicIndex) {
        if (rowCount == topicIndexes.length) {
            setCapacity(2 * rowCount);
        }
        topicIndexes[rowCount] = topicIndex;
        minSequences[rowCount] = 0;
        datagramSequences[rowCount] = 0;
        rowsByTopic.put(topicIndex, rowCount);
        return rowCount++;
    }

    /** Replaces {@code row} with the last row. */
    void removeRow(int row) {
        rowCount--;
        rowsByTopic.put(topicIndexes[rowCount], row);
        rowsByTopic.remove(topicIndexes[row]);
        topicIndexes[row] = topicIndexes[rowCount];
        sentVersions[row] = sentVersions[rowCount];
        minSequences[row] = minSequences[rowCount];
        requestTimesNs[row] = requestTimesNs[rowCount];
        datagramSequences[row] = datagramSequences[rowCount];
        // The quota counts rows, so memory must follow them.
        if (rowCount >= INITIAL_CAPACITY && rowCount < topicIndexes.length / 4) {
            setCapacity(2 * rowCount);
            rowsByTopic.compact();
        }
    }

    private void setCapacity(int capacity) {
        topicIndexes = Arrays.copyOf(topicIndexes, capacity);
        sentVersions = Arrays.copyOf(sentVersions, capacity);
        minSequences = Arrays.copyOf(minSequences, capacity);
        requestTimesNs = Arrays.copyOf(requestTimesNs, capacity);
        datagramSequences = Arrays.copyOf(datagramSequences, capacity);
    }
}
