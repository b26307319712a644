package com.wakefield.wex.client.feed;

import org.agrona.DirectBuffer;

/**
 * Encodes a book as its difference from a base book. An image is the difference from the empty book, whose sequence is
 * 0. docs/market-data.md defines the format. It is compact because a slow reader's staleness is proportional to the
 * length of its images.
 */
public final class BookCodec {
    /** Version 2 added {@link TradingStatus#HALTED}. */
    public static final byte FORMAT_VERSION = 2;

    /** An upper bound on the length of an encoded book. */
    public static final int MAX_LENGTH = 512;

    private static final Book EMPTY_BOOK = new Book(0);
    private static final long CHECKSUM_MULTIPLIER = 0x9e37_79b9_7f4a_7c15L;
    private static final int BID_DIRECTION = -1;
    private static final int ASK_DIRECTION = 1;

    private final VarintCursor cursor = new VarintCursor(MAX_LENGTH);
    private final Book decoded = new Book(0);

    /** Encodes the best {@code depth} levels of {@code book}. The result is valid until the next call. */
    public DirectBuffer encodeImage(Book book, int depth) {
        return encodeDifference(EMPTY_BOOK, book, depth);
    }

    /** Like {@link #encodeImage}, for a receiver that has the best {@code depth} levels of {@code base}. */
    public DirectBuffer encodeDifference(Book base, Book book, int depth) {
        cursor.clear();
        cursor.write(book.getSequence());
        cursor.write(base.getSequence());
        cursor.write(book.getTimestampNs());
        cursor.write(book.getStatus().getCode());
        cursor.write(book.getVolume());
        cursor.write(book.getTradeCount());
        cursor.write(book.getLastTradePrice());
        cursor.write(book.getLastTradeQuantity());
        encodeSide(base.getBids(), book.getBids(), depth, BID_DIRECTION);
        encodeSide(base.getAsks(), book.getAsks(), depth, ASK_DIRECTION);
        cursor.write(computeChecksum(book, depth));
        return cursor.getWrittenBytes();
    }

    /**
     * Applies an image or a difference to {@code book}. Returns false, and leaves {@code book} unchanged, if the update
     * is damaged, is older than {@code book} or has another base.
     */
    public boolean applyUpdate(DirectBuffer update, int offset, int length, Book book) {
        if (length > MAX_LENGTH) {
            return false;
        }
        cursor.load(update, offset, length);
        long sequence = cursor.read();
        long baseSequence = cursor.read();
        Book base = baseSequence == 0 ? EMPTY_BOOK : book;
        decoded.setLastEvent(sequence, cursor.read());
        decoded.setStatus(TradingStatus.fromCode(cursor.read()));
        decoded.setTrades(cursor.read(), cursor.read(), (int) cursor.read(), (int) cursor.read());
        boolean valid = sequence >= book.getSequence()
                && baseSequence == base.getSequence()
                && decodeSide(base.getBids(), decoded.getBids(), BID_DIRECTION)
                && decodeSide(base.getAsks(), decoded.getAsks(), ASK_DIRECTION)
                && cursor.read() == computeChecksum(decoded, Book.MAX_DEPTH)
                && !cursor.isMalformed();
        if (valid) {
            book.copyFrom(decoded);
        }
        return valid;
    }

    private void encodeSide(BookSide base, BookSide side, int depth, int direction) {
        int levelCount = Math.min(depth, side.getLevelCount());
        int baseLevelCount = Math.min(depth, base.getLevelCount());
        int keptMask = 0;
        int newMask = 0;
        int baseLevel = 0;
        for (int level = 0; level < levelCount; level++) {
            while (baseLevel < baseLevelCount && direction * (side.getPrice(level) - base.getPrice(baseLevel)) > 0) {
                baseLevel++;
            }
            if (baseLevel < baseLevelCount && side.isLevelEqual(level, base, baseLevel)) {
                keptMask |= 1 << baseLevel;
            } else {
                newMask |= 1 << level;
            }
        }
        cursor.write(keptMask);
        cursor.write(newMask);
        for (; newMask != 0; newMask &= newMask - 1) {
            int level = Integer.numberOfTrailingZeros(newMask);
            cursor.write(level == 0 ? side.getPrice(0) : direction * (side.getPrice(level) - side.getPrice(level - 1)));
            cursor.write(side.getQuantity(level));
            cursor.write(side.getOrderCount(level));
        }
    }

    private boolean decodeSide(BookSide base, BookSide side, int direction) {
        long keptMask = cursor.read();
        long newMask = cursor.read();
        int levelCount = Long.bitCount(keptMask) + Long.bitCount(newMask);
        if (levelCount > Book.MAX_DEPTH || keptMask >>> base.getLevelCount() != 0 || newMask >>> levelCount != 0) {
            return false;
        }
        side.clear();
        for (int level = 0; level < levelCount; level++) {
            if ((newMask & (1L << level)) != 0) {
                int distance = (int) cursor.read();
                int price = level == 0 ? distance : side.getPrice(level - 1) + direction * distance;
                side.addLevel(price, cursor.read(), (int) cursor.read());
            } else {
                int baseLevel = Long.numberOfTrailingZeros(keptMask);
                keptMask &= keptMask - 1;
                side.addLevel(base.getPrice(baseLevel), base.getQuantity(baseLevel), base.getOrderCount(baseLevel));
            }
        }
        return true;
    }

    // Covers the resulting book and not the encoded bytes, so that it also detects a base that has diverged.
    private static long computeChecksum(Book book, int depth) {
        long hash = mixValue(1, book.getSequence());
        hash = mixValue(hash, book.getTimestampNs());
        hash = mixValue(hash, book.getStatus().getCode());
        hash = mixValue(hash, book.getVolume());
        hash = mixValue(hash, book.getTradeCount());
        hash = mixValue(hash, book.getLastTradePrice());
        hash = mixValue(hash, book.getLastTradeQuantity());
        return mixSide(mixSide(hash, book.getBids(), depth), book.getAsks(), depth) >>> Integer.SIZE;
    }

    private static long mixSide(long initialHash, BookSide side, int depth) {
        int levelCount = Math.min(depth, side.getLevelCount());
        long hash = mixValue(initialHash, levelCount);
        for (int level = 0; level < levelCount; level++) {
            hash = mixValue(hash, side.getPrice(level));
            hash = mixValue(hash, side.getQuantity(level));
            hash = mixValue(hash, side.getOrderCount(level));
        }
        return hash;
    }

    private static long mixValue(long hash, long value) {
        return (hash + value) * CHECKSUM_MULTIPLIER;
    }
}
