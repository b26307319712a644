package com.wakefield.wex.marketdata.conflation;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The topics in one wire format. A version is encoded on demand, and once however many subscribers are sent it. */
public final class EncodingCache {
    private static final int VERSION_OFFSET = 0;
    private static final int LENGTH_OFFSET = 8;
    private static final int HEADER_LENGTH = 12;

    private final BookTopics topics;
    private final IntFunction<DirectBuffer> encoder;
    private final byte[][] entries;
    private final UnsafeBuffer view = new UnsafeBuffer();

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private int loadedSum;

    /** {@code encoder} maps a topic index to bytes that are not empty, and valid until its next call. */
    public EncodingCache(BookTopics topics, IntFunction<DirectBuffer> encoder) {
        this.topics = topics;
        this.encoder = encoder;
        this.entries = new byte[topics.getCount()][];
        Arrays.fill(entries, new byte[HEADER_LENGTH]);
    }

    /** Returns the encoding of the topic's current version, which is valid until the next call. */
    public MutableDirectBuffer getEncoding(int topicIndex) {
        view.wrap(entries[topicIndex]);
        if (view.getLong(VERSION_OFFSET) != topics.getVersion(topicIndex)) {
            updateEntry(topicIndex);
        }
        view.wrap(entries[topicIndex], HEADER_LENGTH, view.getInt(LENGTH_OFFSET));
        return view;
    }

    /** Loads the entries of the first {@code count} topics, so that their cache misses overlap. */
    public void prefetchEntries(int[] topicIndexes, int count) {
        for (int index = 0; index < count; index++) {
            byte[] entry = entries[topicIndexes[index]];
            loadedSum += entry[entry.length / 2] + entry[entry.length - 1];
        }
    }

    private void updateEntry(int topicIndex) {
        DirectBuffer encoded = encoder.apply(topicIndex);
        int length = encoded.capacity();
        if (view.capacity() < HEADER_LENGTH + length) {
            entries[topicIndex] = new byte[BitUtil.findNextPositivePowerOfTwo(HEADER_LENGTH + length)];
            view.wrap(entries[topicIndex]);
        }
        view.putLong(VERSION_OFFSET, topics.getVersion(topicIndex));
        view.putInt(LENGTH_OFFSET, length);
        view.putBytes(HEADER_LENGTH, encoded, 0, length);
    }
}
