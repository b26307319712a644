package com.wakefield.wex.client.feed;

import static com.wakefield.wex.client.feed.BookCodec.ASK_DIRECTION;
import static com.wakefield.wex.client.feed.BookCodec.BID_DIRECTION;

import org.agrona.DirectBuffer;

/**
 * Encodes the image of a book in a {@link PackedBookList}; docs/market-data.md defines the format. Whole cents and
 * round lots take fewer bytes than in {@link BookCodec}, because a slow reader's staleness is proportional to their
 * number.
 */
public final class PackedBookCodec {
    public static final byte FORMAT_VERSION = 4;

    /** A cent in price units, and a round lot in shares. */
    private static final int SCALE = 100;

    /** A level's first integer has its order count, above this many bits for its distance in cents, or 0. */
    private static final int DISTANCE_BITS = 2;

    private static final int MAX_INLINE_DISTANCE = (1 << DISTANCE_BITS) - 1;
    private static final int LEVEL_COUNT_RADIX = Book.MAX_DEPTH + 1;

    /** Leaves 21 bits, which are three bytes. */
    private static final int CHECKSUM_SHIFT = 11;

    private final VarintCursor cursor = new VarintCursor(BookCodec.MAX_LENGTH);
    private final Book decoded = new Book(0);

    /** Returns bytes that are valid until the next call. They have the stale mark, but not the timestamp. */
    public DirectBuffer encodeImage(Book book) {
        cursor.clear();
        cursor.write(book.getSequence());
        cursor.writeSmall(((long) book.getStatusWord() << 1) | (book.isStale() ? 1 : 0));
        writeScaled(book.getVolume());
        cursor.write(book.getTradeCount());
        writeScaled(book.getLastTradePrice());
        writeScaled(book.getLastTradeQuantity());
        BookCodec.encodeOptionalFields(cursor, book);
        BookSide bids = book.getBids();
        cursor.writeSmall(
                bids.getLevelCount() + LEVEL_COUNT_RADIX * (long) book.getAsks().getLevelCount());
        encodeSide(bids, book.getLastTradePrice(), BID_DIRECTION);
        encodeSide(book.getAsks(), getAskBasePrice(book), ASK_DIRECTION);
        cursor.write(computeChecksum(book));
        return cursor.getWrittenBytes();
    }

    /** Like {@link BookCodec#applyUpdate}, and also sets the stale mark. */
    boolean applyUpdate(DirectBuffer update, int offset, int length, long timestampNs, Book book) {
        if (length > BookCodec.MAX_LENGTH) {
            return false;
        }
        cursor.load(update, offset, length);
        decoded.setLastEvent(cursor.read(), timestampNs);
        long state = cursor.read();
        decoded.setStatusWord(state >>> 1);
        decoded.setStale((state & 1) != 0);
        decoded.setTrades(readScaled(), cursor.read(), (int) readScaled(), (int) readScaled());
        BookCodec.decodeOptionalFields(cursor, state >>> 1, decoded);
        long levelCounts = cursor.read();
        long bidCount = levelCounts % LEVEL_COUNT_RADIX;
        long askCount = levelCounts / LEVEL_COUNT_RADIX;
        if (levelCounts < 0 || Math.max(bidCount, askCount) > book.getBids().getCapacity()) {
            return false;
        }
        decodeSide(decoded.getBids(), bidCount, decoded.getLastTradePrice(), BID_DIRECTION);
        decodeSide(decoded.getAsks(), askCount, getAskBasePrice(decoded), ASK_DIRECTION);
        boolean valid = decoded.getSequence() >= book.getSequence()
                && cursor.read() == computeChecksum(decoded)
                && !cursor.isMalformed();
        if (valid) {
            book.copyFrom(decoded);
        }
        return valid;
    }

    private static int getAskBasePrice(Book book) {
        return book.getBids().getLevelCount() > 0 ? book.getBids().getPrice(0) : book.getLastTradePrice();
    }

    private static long computeChecksum(Book book) {
        return (BookCodec.computeChecksum(book) >>> CHECKSUM_SHIFT) ^ (book.isStale() ? 1 : 0);
    }

    private void encodeSide(BookSide side, int basePrice, int direction) {
        int previousPrice = basePrice;
        for (int level = 0; level < side.getLevelCount(); level++) {
            int distance = direction * (side.getPrice(level) - previousPrice);
            boolean isInline = distance > 0 && distance <= MAX_INLINE_DISTANCE * SCALE && distance % SCALE == 0;
            cursor.writeSmall(((long) side.getOrderCount(level) << DISTANCE_BITS) | (isInline ? distance / SCALE : 0));
            if (!isInline) {
                cursor.write((toScaled(Math.abs(distance)) << 1) | (distance < 0 ? 1 : 0));
            }
            writeScaled(side.getQuantity(level));
            previousPrice = side.getPrice(level);
        }
    }

    private void decodeSide(BookSide side, long levelCount, int basePrice, int direction) {
        side.clear();
        int price = basePrice;
        for (int level = 0; level < levelCount; level++) {
            long countAndDistance = cursor.read();
            long distance = (countAndDistance & MAX_INLINE_DISTANCE) * SCALE;
            if (distance == 0) {
                long signedDistance = cursor.read();
                distance = fromScaled(signedDistance >>> 1) * ((signedDistance & 1) == 0 ? 1 : -1);
            }
            price += direction * (int) distance;
            side.addLevel(price, readScaled(), (int) (countAndDistance >>> DISTANCE_BITS));
        }
    }

    private void writeScaled(long value) {
        cursor.write(toScaled(value));
    }

    private long readScaled() {
        return fromScaled(cursor.read());
    }

    private static long toScaled(long value) {
        return value % SCALE == 0 ? (value / SCALE) << 1 : (value << 1) | 1;
    }

    private static long fromScaled(long scaled) {
        return (scaled >>> 1) * ((scaled & 1) == 0 ? SCALE : 1);
    }
}
