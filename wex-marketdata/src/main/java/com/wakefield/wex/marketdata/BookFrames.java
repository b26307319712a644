package com.wakefield.wex.marketdata;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookCodec;
import com.wakefield.wex.client.feed.BookPrefetcher;
import com.wakefield.wex.marketdata.conflation.BookTopics;
import com.wakefield.wex.marketdata.conflation.EncodingCache;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.BookUpdateEncoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The {@code BookUpdate} frames of a node's topics, shared by its connections. A result is valid until the next call.
 */
final class BookFrames {
    private static final int PAYLOAD_OFFSET = Frame.HEADER_LENGTH + BookUpdateEncoder.BLOCK_LENGTH;

    private final BookTopics topics;
    private final EncodingCache topImages;
    private final EncodingCache deepImages;
    private final EncodingCache differences;
    private final BookCodec codec = new BookCodec();
    private final BookPrefetcher prefetcher = new BookPrefetcher();
    private final BookUpdateEncoder updateEncoder = new BookUpdateEncoder();
    private final byte[] frameBytes = new byte[PAYLOAD_OFFSET + BookCodec.MAX_LENGTH];
    private final UnsafeBuffer frame = new UnsafeBuffer();

    // By topic: the result of the latest difference, which is the base of the next one, and the two versions.
    private final Book[] resultBooks;
    private final long[] resultVersions;
    private final long[] baseVersions;

    BookFrames(BookTopics topics) {
        this.topics = topics;
        topImages = new EncodingCache(topics, topicIndex -> encodeImage(topicIndex, Book.TOP_DEPTH));
        deepImages = new EncodingCache(topics, topicIndex -> encodeImage(topicIndex, Book.MAX_DEPTH));
        differences = new EncodingCache(topics, this::encodeDifference);
        resultBooks = topics.createEmptyBooks();
        resultVersions = new long[topics.getCount()];
        baseVersions = new long[topics.getCount()];
    }

    void prefetchImages(int[] topicIndexes, int count, int depth) {
        getImages(depth).prefetchEntries(topicIndexes, count);
    }

    void prefetchDifferences(int[] topicIndexes, int count) {
        differences.prefetchEntries(topicIndexes, count);
        prefetcher.prefetchBooks(resultBooks, topicIndexes, count, Book.MAX_DEPTH);
    }

    DirectBuffer getImage(int topicIndex, int depth, long changedSinceNs) {
        return setChangedSince(getImages(depth).getEncoding(topicIndex), changedSinceNs);
    }

    /** Returns the latest ten-level difference if its base is {@code sentVersion}, and otherwise an image. */
    DirectBuffer getDifferenceOrImage(int topicIndex, long sentVersion, long changedSinceNs) {
        MutableDirectBuffer difference = differences.getEncoding(topicIndex);
        return baseVersions[topicIndex] == sentVersion
                ? setChangedSince(difference, changedSinceNs)
                : getImage(topicIndex, Book.MAX_DEPTH, changedSinceNs);
    }

    private EncodingCache getImages(int depth) {
        return depth == Book.TOP_DEPTH ? topImages : deepImages;
    }

    private DirectBuffer setChangedSince(MutableDirectBuffer update, long changedSinceNs) {
        updateEncoder.wrap(update, Frame.HEADER_LENGTH).changedSinceNs(changedSinceNs);
        return update;
    }

    private DirectBuffer encodeImage(int topicIndex, int depth) {
        Book book = topics.getBook(topicIndex);
        return encodeFrame(book, codec.encodeImage(book, depth));
    }

    private DirectBuffer encodeDifference(int topicIndex) {
        Book book = topics.getBook(topicIndex);
        DirectBuffer payload = codec.encodeDifference(resultBooks[topicIndex], book, Book.MAX_DEPTH);
        resultBooks[topicIndex].copyFrom(book);
        baseVersions[topicIndex] = resultVersions[topicIndex];
        resultVersions[topicIndex] = topics.getVersion(topicIndex);
        return encodeFrame(book, payload);
    }

    private DirectBuffer encodeFrame(Book book, DirectBuffer payload) {
        frame.wrap(frameBytes, 0, PAYLOAD_OFFSET + payload.capacity());
        Frame.encode(updateEncoder, frame, 0, payload.capacity())
                .symbol(book.getSymbol())
                .stale(Booleans.encode(book.isStale()));
        frame.putBytes(PAYLOAD_OFFSET, payload, 0, payload.capacity());
        return frame;
    }
}
