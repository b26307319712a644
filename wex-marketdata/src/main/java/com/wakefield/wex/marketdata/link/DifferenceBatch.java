package com.wakefield.wex.marketdata.link;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.marketdata.conflation.BookRecords;
import com.wakefield.wex.marketdata.conflation.BookTopics;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.BookDifferencesDecoder;
import com.wakefield.wex.protocol.codec.BookDifferencesEncoder;
import com.wakefield.wex.transport.Connection;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The payload of a {@code BookDifferences} message, which carries the changed words of {@link BookRecords}. A relay
 * applies and forwards them without decoding a book. Each book is this sequence of integers:
 *
 * <pre>
 * topic ID, above one bit that is set for ten levels
 * symbol sequence of the base, or 0 for an image
 * word mask, then the new value of each of its words
 * timestamp of the last event minus {@code changedSinceNs}
 * </pre>
 *
 * <p>An integer is a length byte and that many little-endian bytes. Unlike a varint, it takes no branch to read or
 * write. The topic IDs of all books come first, in four bytes each, so that the receiver can prefetch their records.
 */
final class DifferenceBatch {
    static final int MAX_BOOK_COUNT = 64;

    /** Bounds how far a damaged length byte can move the offset. */
    private static final int LENGTH_MASK = 0xf;

    private static final int MAX_LENGTH = MAX_BOOK_COUNT * (BookRecords.WORD_COUNT + 4) * (1 + LENGTH_MASK);

    private final Conflator conflator;
    private final BookTopics topics;
    private final BookRecords records;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[MAX_LENGTH]);
    private final CRC32C checksum = new CRC32C();
    private final BookDifferencesEncoder encoder = new BookDifferencesEncoder();
    private final BookDifferencesDecoder decoder = new BookDifferencesDecoder();
    private int offset;

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private long loadedSum;

    DifferenceBatch(Conflator conflator) {
        this.conflator = conflator;
        this.topics = conflator.getTopics();
        this.records = topics.getRecords();
    }

    /** Sends the first {@code bookCount} of {@code topicIndexes}, and returns the length of the payload. */
    int sendBooks(Connection connection, ChildTopics child, int[] topicIndexes, int bookCount) {
        offset = bookCount * Integer.BYTES;
        for (int index = 0; index < bookCount; index++) {
            int topicIndex = topicIndexes[index];
            int depth = Math.min(child.getDepth(topicIndex), topics.getAvailableDepth(topicIndex));
            int key = (child.getTopicId(topicIndex) << 1) | (depth / Book.MAX_DEPTH);
            buffer.putInt(index * Integer.BYTES, key, LITTLE_ENDIAN);
            writeBook(child, topicIndex, depth);
        }
        connection
                .append(encoder, buffer, 0, offset)
                .checksum(computeChecksum(offset))
                .bookCount((short) bookCount);
        return offset;
    }

    /**
     * Makes each book of {@code frame} a new version of the topic whose index is its ID.
     *
     * @return the {@code changedSinceNs} of the last book
     * @throws ProtocolException if the message is damaged, or a difference has another base
     */
    long applyBooks(Frame frame) {
        int length = frame.getPayloadLength(frame.decode(decoder));
        int bookCount = decoder.bookCount();
        if (length > MAX_LENGTH || bookCount > MAX_BOOK_COUNT) {
            throw new ProtocolException("BookDifferences is too large: " + bookCount + " books, " + length + " bytes");
        }
        buffer.putBytes(0, frame.getBuffer(), frame.getPayloadOffset(decoder), length);
        if (decoder.checksum() != computeChecksum(length)) {
            throw new ProtocolException("BookDifferences has a wrong checksum");
        }
        prefetchRecords(bookCount);
        offset = bookCount * Integer.BYTES;
        long changedSinceNs = 0;
        for (int index = 0; index < bookCount; index++) {
            int key = getKey(index);
            changedSinceNs = applyBook(key >>> 1, (key & 1) == 0 ? Book.TOP_DEPTH : Book.MAX_DEPTH);
        }
        return changedSinceNs;
    }

    private void writeBook(ChildTopics child, int topicIndex, int depth) {
        long sentVersion = child.getSentVersion(topicIndex);
        boolean isImage = child.needsImage(topicIndex);
        long wordMask = BookRecords.getWordMask(depth)
                & topics.getChangedWordMask(topicIndex, isImage ? BookTopics.NO_VERSION : sentVersion);
        writeInteger(isImage ? 0 : child.getSequence(topicIndex));
        writeInteger(wordMask);
        for (; wordMask != 0; wordMask &= wordMask - 1) {
            writeInteger(records.getWord(topicIndex, Long.numberOfTrailingZeros(wordMask)));
        }
        writeInteger(records.getTimestampNs(topicIndex) - topics.getChangedSinceNs(topicIndex, sentVersion));
        child.markSent(topicIndex);
    }

    private long applyBook(int topicIndex, int depth) {
        long baseSequence = readInteger();
        if (baseSequence != records.getSequence(topicIndex) && baseSequence != 0) {
            throw new ProtocolException("a difference of " + Symbols.decode(topics.getSymbol(topicIndex))
                    + " has base sequence " + baseSequence + ", expected " + records.getSequence(topicIndex));
        }
        long previousTimestampNs = records.getTimestampNs(topicIndex);
        long wordMask = readInteger() & BookRecords.getWordMask(depth);
        for (long remaining = wordMask; remaining != 0; remaining &= remaining - 1) {
            records.setWord(topicIndex, Long.numberOfTrailingZeros(remaining), readInteger());
        }
        long changedSinceNs = records.getTimestampNs(topicIndex) - readInteger();
        conflator.markChanged(topicIndex, depth, wordMask, changedSinceNs != 0 ? changedSinceNs : previousTimestampNs);
        return changedSinceNs;
    }

    private void prefetchRecords(int bookCount) {
        for (int index = 0; index < bookCount; index++) {
            int topicIndex = getKey(index) >>> 1;
            if (topicIndex >= topics.getCount()) {
                throw new ProtocolException("BookDifferences has the unknown topic ID " + topicIndex);
            }
            loadedSum += records.loadTop(topicIndex);
        }
    }

    private int getKey(int bookIndex) {
        return buffer.getInt(bookIndex * Integer.BYTES, LITTLE_ENDIAN);
    }

    private void writeInteger(long value) {
        int length = (Long.SIZE + Byte.SIZE - 1 - Long.numberOfLeadingZeros(value)) / Byte.SIZE;
        buffer.putByte(offset, (byte) length);
        buffer.putLong(offset + 1, value, LITTLE_ENDIAN);
        offset += 1 + length;
    }

    private long readInteger() {
        int length = buffer.getByte(offset) & LENGTH_MASK;
        // Shifts in two halves, because a shift by 64 bits has no effect.
        int halfBitCount = length * (Byte.SIZE / 2);
        long value = buffer.getLong(offset + 1, LITTLE_ENDIAN) & ~((-1L << halfBitCount) << halfBitCount);
        offset += 1 + length;
        return value;
    }

    private int computeChecksum(int length) {
        checksum.reset();
        checksum.update(buffer.byteArray(), 0, length);
        return (int) checksum.getValue();
    }
}
