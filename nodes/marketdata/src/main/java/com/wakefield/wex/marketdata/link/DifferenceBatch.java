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
import java.util.BitSet;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes and applies {@code BookDifferences} messages, which carry the changed words of {@link BookRecords}, so that a
 * relay never decodes a book. The payload starts with a four-byte key per book, so that the receiver can prefetch their
 * records: the topic ID, above one bit that is set for ten levels. Each book is then these integers:
 *
 * <pre>
 * symbol sequence of the base, or 0 for an image
 * word mask, then the new value of each of its words
 * timestamp of the last event minus changedSinceNs
 * </pre>
 *
 * <p>An integer is a length byte and that many little-endian bytes, which takes one load or store for any value.
 */
final class DifferenceBatch {
    static final int MAX_BOOK_COUNT = 64;

    /** Bounds how far a damaged length byte can move the offset. */
    private static final int LENGTH_MASK = 0xf;

    private static final int BOOK_COUNT_OFFSET = Frame.HEADER_LENGTH + BookDifferencesEncoder.bookCountEncodingOffset();
    private static final int PAYLOAD_OFFSET = Frame.HEADER_LENGTH + BookDifferencesEncoder.BLOCK_LENGTH;
    private static final int MAX_LENGTH = MAX_BOOK_COUNT * (BookRecords.WORD_COUNT + 4) * (1 + LENGTH_MASK);

    private final Conflator conflator;
    private final BookTopics topics;
    private final BookRecords records;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[MAX_LENGTH]);
    private final UnsafeBuffer view = new UnsafeBuffer();
    private final CRC32C checksum = new CRC32C();
    private final BookDifferencesEncoder encoder = new BookDifferencesEncoder();
    private final BookDifferencesDecoder decoder = new BookDifferencesDecoder();
    /** The topics whose record is not the last book that the present parent has sent. */
    private final BitSet outdatedTopics = new BitSet();

    private int offset;

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private long loadedSum;

    DifferenceBatch(Conflator conflator) {
        this.conflator = conflator;
        this.topics = conflator.getTopics();
        this.records = topics.getRecords();
    }

    /** Returns a frame with the first {@code bookCount} of {@code topicIndexes}, which is valid until the next call. */
    DirectBuffer encodeFrame(ChildTopics child, int[] topicIndexes, int bookCount) {
        offset = getKeyOffset(bookCount);
        for (int index = 0; index < bookCount; index++) {
            int topicIndex = topicIndexes[index];
            int depth = Math.min(child.getDepth(topicIndex), topics.getAvailableDepth(topicIndex));
            int key = (child.getTopicId(topicIndex) << 1) | (depth / Book.MAX_DEPTH);
            buffer.putInt(getKeyOffset(index), key, LITTLE_ENDIAN);
            writeBook(child, topicIndex, depth);
        }
        Frame.encode(encoder, buffer, 0, offset - PAYLOAD_OFFSET).bookCount((short) bookCount);
        encoder.checksum(computeChecksum(offset));
        view.wrap(buffer, 0, offset);
        return view;
    }

    /**
     * Makes each book of {@code frame} a new version of the topic whose index is its ID.
     *
     * @return the {@code changedSinceNs} of the last book
     * @throws ProtocolException if the message is damaged, or a difference has another base
     */
    long applyBooks(Frame frame) {
        int length = frame.getLength();
        int bookCount = frame.decode(decoder).bookCount();
        if (length > MAX_LENGTH || bookCount > MAX_BOOK_COUNT) {
            throw new ProtocolException("BookDifferences is too large: " + bookCount + " books, " + length + " bytes");
        }
        buffer.putBytes(0, frame.getBuffer(), frame.getOffset(), length);
        if (decoder.checksum() != computeChecksum(length)) {
            throw new ProtocolException("BookDifferences has a wrong checksum");
        }
        prefetchRecords(bookCount);
        offset = getKeyOffset(bookCount);
        long changedSinceNs = 0;
        for (int index = 0; index < bookCount; index++) {
            int key = getKey(index);
            changedSinceNs = applyBook(key >>> 1, (key & 1) == 0 ? Book.TOP_DEPTH : Book.MAX_DEPTH);
        }
        return changedSinceNs;
    }

    /** Notes that the books of {@code topicIndexes} are from the previous parent. */
    void awaitImages(BitSet topicIndexes) {
        outdatedTopics.or(topicIndexes);
    }

    /** Returns whether readers have a book without a mark that the present parent's confirmations do not cover. */
    boolean hasUnmarkedOutdatedBook() {
        for (int index = outdatedTopics.nextSetBit(0); index >= 0; index = outdatedTopics.nextSetBit(index + 1)) {
            if (topics.getAvailableDepth(index) > 0 && !records.hasStaleMark(index)) {
                return true;
            }
        }
        return false;
    }

    /** A parent that lacks its upstream may have no image to send, and so no stale mark either. */
    void markOutdatedBooksStale() {
        outdatedTopics.stream().forEach(conflator::markStale);
    }

    private void writeBook(ChildTopics child, int topicIndex, int depth) {
        long sentVersion = child.getSentVersion(topicIndex);
        boolean isImage = child.needsImage(topicIndex);
        long wordMask = BookRecords.getWordMask(depth)
                & topics.getChangedWordMask(topicIndex, isImage ? BookTopics.NO_VERSION : sentVersion);
        writeInteger(wordMask == BookRecords.getWordMask(depth) ? 0 : child.getSequence(topicIndex));
        writeInteger(wordMask);
        for (; wordMask != 0; wordMask &= wordMask - 1) {
            writeInteger(records.getPublishedWord(topicIndex, Long.numberOfTrailingZeros(wordMask)));
        }
        writeInteger(records.getTimestampNs(topicIndex) - topics.getChangedSinceNs(topicIndex, sentVersion));
        child.markSent(topicIndex);
    }

    private long applyBook(int topicIndex, int depth) {
        long previousSequence = records.getSequence(topicIndex);
        long baseSequence = readInteger();
        long wordMask = readInteger() & BookRecords.getWordMask(depth);
        // The ten-level subscribers could be sent neither a shallower book nor its stale mark, so the old book stays.
        if (depth < topics.getAvailableDepth(topicIndex)) {
            outdatedTopics.set(topicIndex);
        } else if (wordMask == BookRecords.getWordMask(depth)) {
            outdatedTopics.clear(topicIndex);
        }
        if (outdatedTopics.get(topicIndex)) {
            applyOnlyStaleMark(topicIndex, wordMask);
            return 0;
        }
        if (baseSequence != previousSequence && baseSequence != 0) {
            throw new ProtocolException("a difference of " + Symbols.decode(topics.getSymbol(topicIndex))
                    + " has base sequence " + baseSequence + ", expected " + previousSequence);
        }
        long previousTimestampNs = records.getTimestampNs(topicIndex);

        for (long remaining = wordMask; remaining != 0; remaining &= remaining - 1) {
            records.setWord(topicIndex, Long.numberOfTrailingZeros(remaining), readInteger());
        }
        if (records.getSequence(topicIndex) == previousSequence) {
            wordMask &= ~BookRecords.SEQUENCE_MASK;
        }
        long changedSinceNs = records.getTimestampNs(topicIndex) - readInteger();
        conflator.markChanged(topicIndex, depth, wordMask, changedSinceNs != 0 ? changedSinceNs : previousTimestampNs);
        if (records.getSequence(topicIndex) < previousSequence) {
            topics.markSequenceReset(topicIndex);
        }
        return changedSinceNs;
    }

    private void applyOnlyStaleMark(int topicIndex, long wordMask) {
        for (long remaining = wordMask; remaining != 0; remaining &= remaining - 1) {
            if (BookRecords.isStaleMark(Long.numberOfTrailingZeros(remaining), readInteger())) {
                conflator.markStale(topicIndex);
            }
        }
        // Skips the change time.
        readInteger();
    }

    private void prefetchRecords(int bookCount) {
        for (int index = 0; index < bookCount; index++) {
            int topicIndex = getKey(index) >>> 1;
            if (topicIndex >= topics.getCount()) {
                throw new ProtocolException("BookDifferences has the unknown topic ID " + topicIndex);
            }
            loadedSum += records.loadTop(topicIndex);
            // Loads topic 0 again for a top of book, which avoids an unpredictable branch.
            loadedSum += records.loadDeepLevels(topicIndex * (getKey(index) & 1));
        }
    }

    private int getKey(int bookIndex) {
        return buffer.getInt(getKeyOffset(bookIndex), LITTLE_ENDIAN);
    }

    private static int getKeyOffset(int bookIndex) {
        return PAYLOAD_OFFSET + bookIndex * Integer.BYTES;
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
        checksum.update(buffer.byteArray(), BOOK_COUNT_OFFSET, length - BOOK_COUNT_OFFSET);
        return (int) checksum.getValue();
    }
}
