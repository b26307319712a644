package com.wakefield.wex.client.feed;

import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.Imbalance;
import org.agrona.DirectBuffer;

/**
 * Encodes the image of a book; docs/market-data.md defines the format. {@link PackedBookCodec} has the next version.
 */
public final class BookCodec {
    /** Version 2 added {@link TradingStatus#HALTED}, and version 3 auctions, price bands and the reasons of halts. */
    public static final byte FORMAT_VERSION = 3;

    /** An upper bound on the length of an encoded book. */
    public static final int MAX_LENGTH = 512;

    /** The value of the fields that the format has for differences, which subscribers are never sent. */
    private static final int RESERVED = 0;

    private static final long CHECKSUM_MULTIPLIER = 0x9e37_79b9_7f4a_7c15L;
    static final int BID_DIRECTION = -1;
    static final int ASK_DIRECTION = 1;

    private final VarintCursor cursor = new VarintCursor(MAX_LENGTH);
    private final Book decoded = new Book(0);

    /** Removes from {@code book} what a client of {@code formatVersion} cannot decode. */
    public static void downgradeBook(Book book, int formatVersion) {
        if (formatVersion < FORMAT_VERSION) {
            TradingStatus haltedStatus = formatVersion >= 2 ? TradingStatus.HALTED : TradingStatus.CLOSED;
            TradingStatus status = switch (book.getStatus()) {
                case TRADING -> TradingStatus.TRADING;
                case HALTED, REOPENING -> haltedStatus;
                case CLOSED, PRE_OPEN -> TradingStatus.CLOSED;
            };
            book.setStatusWord(status.getCode());
        }
    }

    /** Returns bytes that are valid until the next call. */
    public DirectBuffer encodeImage(Book book) {
        cursor.clear();
        cursor.write(book.getSequence());
        cursor.writeSmall(RESERVED);
        cursor.write(book.getTimestampNs());
        cursor.write(book.getStatusWord());
        cursor.write(book.getVolume());
        cursor.write(book.getTradeCount());
        cursor.write(book.getLastTradePrice());
        cursor.write(book.getLastTradeQuantity());
        encodeOptionalFields(cursor, book);
        encodeSide(book.getBids(), BID_DIRECTION);
        encodeSide(book.getAsks(), ASK_DIRECTION);
        cursor.write(computeChecksum(book));
        return cursor.getWrittenBytes();
    }

    /**
     * Applies an image to {@code book}. Returns false, and leaves {@code book} unchanged, if the image is damaged or
     * older.
     */
    public boolean applyUpdate(DirectBuffer update, int offset, int length, Book book) {
        if (length > MAX_LENGTH) {
            return false;
        }
        cursor.load(update, offset, length);
        long sequence = cursor.read();
        long reserved = cursor.read();
        decoded.setLastEvent(sequence, cursor.read());
        long statusWord = cursor.read();
        decoded.setStatusWord(statusWord);
        decoded.setTrades(cursor.read(), cursor.read(), (int) cursor.read(), (int) cursor.read());
        decodeOptionalFields(cursor, statusWord, decoded);
        boolean valid = sequence >= book.getSequence()
                && reserved == RESERVED
                && decodeSide(decoded.getBids(), book.getBids().getCapacity(), BID_DIRECTION)
                && decodeSide(decoded.getAsks(), book.getAsks().getCapacity(), ASK_DIRECTION)
                && cursor.read() == computeChecksum(decoded)
                && !cursor.isMalformed();
        if (valid) {
            book.copyFrom(decoded);
        }
        return valid;
    }

    /** Writes the auction's values and the price bands, if the status word names them. */
    static void encodeOptionalFields(VarintCursor cursor, Book book) {
        Imbalance imbalance = book.getImbalance();
        if (imbalance.getType() != AuctionType.NONE) {
            cursor.write(imbalance.getPrice());
            cursor.write(imbalance.getPairedQuantity());
            cursor.write(Math.max(0, imbalance.getSurplus()));
            cursor.write(Math.max(0, -imbalance.getSurplus()));
        }
        if (book.getUpperBand() != 0) {
            cursor.write(book.getLowerBand());
            cursor.write(book.getUpperBand());
        }
    }

    static void decodeOptionalFields(VarintCursor cursor, long statusWord, Book book) {
        Imbalance imbalance = book.getImbalance();
        if (imbalance.getType() != AuctionType.NONE) {
            int price = (int) cursor.read();
            long pairedQuantity = cursor.read();
            long buySurplus = cursor.read();
            imbalance.set(imbalance.getType(), price, pairedQuantity, buySurplus - cursor.read());
        }
        if (Book.hasBands(statusWord)) {
            book.setBands((int) cursor.read(), (int) cursor.read());
        }
    }

    private void encodeSide(BookSide side, int direction) {
        cursor.writeSmall(RESERVED);
        cursor.writeSmall(getLevelMask(side.getLevelCount()));
        for (int level = 0; level < side.getLevelCount(); level++) {
            cursor.write(level == 0 ? side.getPrice(0) : direction * (side.getPrice(level) - side.getPrice(level - 1)));
            cursor.write(side.getQuantity(level));
            cursor.writeSmall(side.getOrderCount(level));
        }
    }

    private boolean decodeSide(BookSide side, int maxLevelCount, int direction) {
        long reserved = cursor.read();
        long levelMask = cursor.read();
        int levelCount = Long.bitCount(levelMask);
        if (reserved != RESERVED || levelCount > maxLevelCount || levelMask != getLevelMask(levelCount)) {
            return false;
        }
        side.clear();
        for (int level = 0; level < levelCount; level++) {
            int distance = (int) cursor.read();
            int price = level == 0 ? distance : side.getPrice(level - 1) + direction * distance;
            side.addLevel(price, cursor.read(), (int) cursor.read());
        }
        return true;
    }

    private static long getLevelMask(int levelCount) {
        return (1L << levelCount) - 1;
    }

    static long computeChecksum(Book book) {
        long hash = mixValue(1, book.getSequence());
        hash = mixValue(hash, book.getTimestampNs());
        hash = mixValue(hash, book.getStatusWord());
        hash = mixValue(hash, book.getVolume());
        hash = mixValue(hash, book.getTradeCount());
        hash = mixValue(hash, book.getLastTradePrice());
        hash = mixValue(hash, book.getLastTradeQuantity());
        Imbalance imbalance = book.getImbalance();
        if (imbalance.getType() != AuctionType.NONE) {
            hash = mixValue(mixValue(hash, imbalance.getPrice()), imbalance.getPairedQuantity());
            hash = mixValue(mixValue(hash, Math.max(0, imbalance.getSurplus())), Math.max(0, -imbalance.getSurplus()));
        }
        if (book.getUpperBand() != 0) {
            hash = mixValue(mixValue(hash, book.getLowerBand()), book.getUpperBand());
        }
        return mixSide(mixSide(hash, book.getBids()), book.getAsks()) >>> Integer.SIZE;
    }

    private static long mixSide(long initialHash, BookSide side) {
        int levelCount = side.getLevelCount();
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
