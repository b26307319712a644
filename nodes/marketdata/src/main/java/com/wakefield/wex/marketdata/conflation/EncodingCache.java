package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.client.feed.Book;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The topics in one wire format. A version is encoded on demand, and once however many subscribers are sent it. */
public final class EncodingCache {
    private static final int LENGTH_OFFSET = 0;
    private static final int HEADER_LENGTH = Integer.BYTES;
    private static final byte[] EMPTY_ENTRY = new byte[HEADER_LENGTH];

    private final BookTopics topics;
    private final Encoder encoder;
    private final UnsafeBuffer view = new UnsafeBuffer();
    private final int[] outdatedTopicIndexes = new int[UpdateBatch.CAPACITY];

    /** Two per topic: the top of book, then ten levels. */
    private byte[][] entries = new byte[0][];

    /** By entry. Kept apart, so that the loads of an outdated topic need not wait for its entry. */
    private long[] encodedVersions = new long[0];

    /** Defines the wire format. */
    @FunctionalInterface
    public interface Encoder {
        /** Returns bytes that are not empty, and valid until the next call. */
        DirectBuffer encodeBook(long symbol, Book book);
    }

    public EncodingCache(BookTopics topics, Encoder encoder) {
        this.topics = topics;
        this.encoder = encoder;
    }

    /** Reads what the books of {@code batch} need. The loops are short, so that the cache misses overlap. */
    void loadEntries(UpdateBatch batch, int depth) {
        if (entries.length < 2 * topics.getCount()) {
            setCapacity(2 * topics.getCount());
        }
        int outdatedCount = 0;
        long sum = 0;
        for (int index = 0; index < batch.count; index++) {
            int topicIndex = batch.topicIndexes[index];
            int entryIndex = getEntryIndex(topicIndex, depth);
            sum += entries[entryIndex][entries[entryIndex].length - 1];
            outdatedTopicIndexes[outdatedCount] = topicIndex;
            outdatedCount += Long.signum(topics.getVersion(topicIndex) - encodedVersions[entryIndex]);
        }
        for (int index = 0; index < outdatedCount; index++) {
            int topicIndex = outdatedTopicIndexes[index];
            sum += topics.getSymbol(topicIndex) + topics.getRecords().loadTop(topicIndex);
            sum += depth > Book.TOP_DEPTH ? topics.getRecords().loadDeepLevels(topicIndex) : 0;
        }
        batch.loadedSum = sum;
    }

    /** Returns the current version of a topic of the last {@link #loadEntries}. It is valid until the next call. */
    DirectBuffer getEncoding(int topicIndex, int depth) {
        if (encodedVersions[getEntryIndex(topicIndex, depth)] != topics.getVersion(topicIndex)) {
            updateEntry(topicIndex, depth);
        }
        byte[] entry = entries[getEntryIndex(topicIndex, depth)];
        view.wrap(entry);
        view.wrap(entry, HEADER_LENGTH, view.getInt(LENGTH_OFFSET));
        return view;
    }

    private void updateEntry(int topicIndex, int depth) {
        DirectBuffer encoded = encoder.encodeBook(topics.getSymbol(topicIndex), topics.readBook(topicIndex, depth));
        int entryIndex = getEntryIndex(topicIndex, depth);
        int length = encoded.capacity();
        if (entries[entryIndex].length < HEADER_LENGTH + length) {
            entries[entryIndex] = new byte[HEADER_LENGTH + length + length / 4];
        }
        encodedVersions[entryIndex] = topics.getVersion(topicIndex);
        view.wrap(entries[entryIndex]);
        view.putInt(LENGTH_OFFSET, length);
        view.putBytes(HEADER_LENGTH, encoded, 0, length);
    }

    private void setCapacity(int entryCount) {
        int previousCount = entries.length;
        entries = Arrays.copyOf(entries, entryCount);
        encodedVersions = Arrays.copyOf(encodedVersions, entryCount);
        Arrays.fill(entries, previousCount, entryCount, EMPTY_ENTRY);
    }

    private static int getEntryIndex(int topicIndex, int depth) {
        return 2 * topicIndex + (depth == Book.TOP_DEPTH ? 0 : 1);
    }
}
