package com.wakefield.wex.client.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.ProtocolException;
import org.agrona.DirectBuffer;

/**
 * Writes or reads the payload of one {@code PackedBooks} message at a time; docs/market-data.md defines the format. A
 * book's header takes about twelve bytes, so that ten tops of book fit one read of a subscriber with 5 kB/s.
 */
public final class PackedBookList {
    /** A message is complete once its payload has this length, so that a slow reader need not wait for more. */
    private static final int FULL_LENGTH = 1_400;

    /** The most by which {@link #appendEntry} lengthens an entry. */
    public static final int MAX_ENTRY_GROWTH = 12;

    private static final int MAX_ENTRY_LENGTH = 2 * Long.BYTES + Short.BYTES + BookCodec.MAX_LENGTH;
    private static final int MAX_LENGTH = FULL_LENGTH + MAX_ENTRY_LENGTH + MAX_ENTRY_GROWTH;
    private static final long UNKNOWN_SPAN = 0;

    private final PackedBookCodec codec = new PackedBookCodec();
    private final VarintCursor entryCursor = new VarintCursor(MAX_ENTRY_LENGTH);
    private final VarintCursor cursor = new VarintCursor(MAX_LENGTH);

    // The book that was last appended or read.
    private long timestampNs;
    private long changedSinceNs;
    private long symbol;
    private int imageOffset;
    private int imageLength;

    /** Returns the part of a book that is the same for every subscriber. It is valid until the next call. */
    public DirectBuffer encodeEntry(long bookSymbol, Book book) {
        DirectBuffer image = codec.encodeImage(book);
        entryCursor.clear();
        entryCursor.writeFixed(book.getTimestampNs());
        entryCursor.writeAscii(bookSymbol);
        entryCursor.writeSmall(image.capacity());
        entryCursor.writeBytes(image, 0, image.capacity());
        return entryCursor.getWrittenBytes();
    }

    /**
     * Appends a result of {@link #encodeEntry}, unless {@link #isFull}. {@code entryChangedSinceNs} is 0 if unknown.
     */
    public void appendEntry(DirectBuffer entry, long entryChangedSinceNs) {
        long entryTimestampNs = entry.getLong(0, LITTLE_ENDIAN);
        long differenceNs = entryTimestampNs - timestampNs;
        long spanNs = Math.max(0, entryTimestampNs - entryChangedSinceNs);
        timestampNs = entryTimestampNs;
        cursor.write((differenceNs << 1) ^ (differenceNs >> (Long.SIZE - 1)));
        cursor.write(entryChangedSinceNs == 0 ? UNKNOWN_SPAN : 1 + spanNs);
        cursor.writeBytes(entry, Long.BYTES, entry.capacity() - Long.BYTES);
    }

    public int getLength() {
        return cursor.getOffset();
    }

    public boolean isFull() {
        return getLength() >= FULL_LENGTH;
    }

    /** Returns the appended books, which are valid until the next change, and starts an empty list. */
    public DirectBuffer takePayload() {
        DirectBuffer payload = cursor.getWrittenBytes();
        cursor.clear();
        timestampNs = 0;
        return payload;
    }

    /** Starts to read a copy of a payload. */
    void loadPayload(DirectBuffer source, int offset, int length) {
        if (length > MAX_LENGTH) {
            throw new ProtocolException("PackedBooks has " + length + " bytes; the limit is " + MAX_LENGTH);
        }
        cursor.load(source, offset, length);
        timestampNs = 0;
    }

    /**
     * Reads the header of the next book, and returns false if there is none.
     *
     * @throws ProtocolException if the payload ends inside the book
     */
    boolean tryReadHeader() {
        if (!cursor.hasRemaining()) {
            return false;
        }
        long difference = cursor.read();
        timestampNs += (difference >>> 1) ^ -(difference & 1);
        long span = cursor.read();
        changedSinceNs = span == UNKNOWN_SPAN ? 0 : timestampNs - (span - 1);
        symbol = cursor.readAscii();
        long length = cursor.read();
        imageOffset = cursor.getOffset();
        imageLength = (int) length;
        cursor.skipBytes(length);
        if (cursor.isMalformed()) {
            throw new ProtocolException("PackedBooks has a truncated book at offset " + imageOffset);
        }
        return true;
    }

    long getSymbol() {
        return symbol;
    }

    /** Returns a lower bound on the time of the oldest event of this update, or 0 if it is unknown. */
    long getChangedSinceNs() {
        return changedSinceNs;
    }

    /** See {@link PackedBookCodec#applyUpdate}. */
    boolean tryApplyImage(Book book) {
        return codec.applyUpdate(cursor.getBuffer(), imageOffset, imageLength, timestampNs, book);
    }
}
