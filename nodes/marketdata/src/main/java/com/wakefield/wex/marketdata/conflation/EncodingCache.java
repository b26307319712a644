package com.wakefield.wex.marketdata.conflation;

import com.wakefield.wex.client.feed.Book;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The topics in one wire format. A version is encoded on demand, and once however many subscribers are sent it. */
public final class EncodingCache {
    private static final int VERSION_OFFSET = 0;
    private static final int LENGTH_OFFSET = 8;
    private static final int HEADER_LENGTH = 12;
    private static final byte[] EMPTY_ENTRY = new byte[HEADER_LENGTH];

    private final BookTopics topics;
    private final Encoder encoder;
    private final UnsafeBuffer view = new UnsafeBuffer();

    /** Two per topic: the top of book, then ten levels. */
    private byte[][] entries = new byte[0][];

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

    /** Returns the encoding of the topic's current version, which is valid until the next call. */
    DirectBuffer getEncoding(int topicIndex, int depth) {
        view.wrap(getEntry(topicIndex, depth));
        if (view.getLong(VERSION_OFFSET) != topics.getVersion(topicIndex)) {
            updateEntry(topicIndex, depth);
        }
        view.wrap(view.byteArray(), HEADER_LENGTH, view.getInt(LENGTH_OFFSET));
        return view;
    }

    /** Reads cache lines of an entry, and returns a sum that the caller must store. */
    int loadEntry(int topicIndex, int depth) {
        byte[] entry = getEntry(topicIndex, depth);
        return entry[entry.length / 2] + entry[entry.length - 1];
    }

    private byte[] getEntry(int topicIndex, int depth) {
        int entryIndex = getEntryIndex(topicIndex, depth);
        return entryIndex < entries.length && entries[entryIndex] != null ? entries[entryIndex] : EMPTY_ENTRY;
    }

    private void updateEntry(int topicIndex, int depth) {
        DirectBuffer encoded = encoder.encodeBook(topics.getSymbol(topicIndex), topics.readBook(topicIndex, depth));
        int length = encoded.capacity();
        if (view.capacity() < HEADER_LENGTH + length) {
            view.wrap(allocateEntry(getEntryIndex(topicIndex, depth), HEADER_LENGTH + length));
        }
        view.putLong(VERSION_OFFSET, topics.getVersion(topicIndex));
        view.putInt(LENGTH_OFFSET, length);
        view.putBytes(HEADER_LENGTH, encoded, 0, length);
    }

    private byte[] allocateEntry(int entryIndex, int minLength) {
        if (entryIndex >= entries.length) {
            entries = Arrays.copyOf(entries, 2 * topics.getCount());
        }
        entries[entryIndex] = new byte[minLength + minLength / 4];
        return entries[entryIndex];
    }

    private static int getEntryIndex(int topicIndex, int depth) {
        return 2 * topicIndex + (depth == Book.TOP_DEPTH ? 0 : 1);
    }
}
