package com.wakefield.wex.client.feed;

import static com.wakefield.wex.client.feed.BookCodec.ASK_DIRECTION;
import static com.wakefield.wex.client.feed.BookCodec.BID_DIRECTION;
import static com.wakefield.wex.client.feed.PackedBookCodec.SCALE;

/**
 * Encodes the levels behind the best ones as bit fields, whose widths are those of the book's largest values. That is a
 * third shorter than an integer per value; see journal/feed-margin.md.
 */
final class DeepLevelCodec {
    private static final int WIDTH_BITS = 6;
    private static final int MAX_LEVEL_COUNT = 2 * (Book.MAX_DEPTH - 1);

    // The bids, then the asks, of the book that is being encoded.
    private final long[] distances = new long[MAX_LEVEL_COUNT];
    private final long[] quantities = new long[MAX_LEVEL_COUNT];
    private final long[] orderCounts = new long[MAX_LEVEL_COUNT];

    private final VarintCursor cursor;

    DeepLevelCodec(VarintCursor cursor) {
        this.cursor = cursor;
    }

    void encodeLevels(Book book) {
        int levelCount = collectLevels(book.getAsks(), ASK_DIRECTION, collectLevels(book.getBids(), BID_DIRECTION, 0));
        if (levelCount > 0) {
            encodeColumn(distances, levelCount, 1);
            encodeColumn(quantities, levelCount, 0);
            encodeColumn(orderCounts, levelCount, 0);
            cursor.endBits();
        }
    }

    /** Appends levels to the sides of {@code book}, which have their best, until they have the given counts. */
    void decodeLevels(Book book, int bidCount, int askCount) {
        int deepBidCount = Math.max(0, bidCount - 1);
        int levelCount = deepBidCount + Math.max(0, askCount - 1);
        if (levelCount > 0) {
            decodeColumn(distances, levelCount, 1);
            decodeColumn(quantities, levelCount, 0);
            decodeColumn(orderCounts, levelCount, 0);
            cursor.endBits();
            addLevels(book.getBids(), BID_DIRECTION, 0, deepBidCount);
            addLevels(book.getAsks(), ASK_DIRECTION, deepBidCount, levelCount);
        }
    }

    /** Returns the index after the last collected level. */
    private int collectLevels(BookSide side, int direction, int startIndex) {
        int index = startIndex;
        for (int level = 1; level < side.getLevelCount(); level++, index++) {
            distances[index] = (long) direction * (side.getPrice(level) - side.getPrice(level - 1));
            quantities[index] = side.getQuantity(level);
            orderCounts[index] = side.getOrderCount(level);
        }
        return index;
    }

    private void addLevels(BookSide side, int direction, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            int price = side.getPrice(side.getLevelCount() - 1) + direction * (int) distances[index];
            side.addLevel(price, quantities[index], (int) orderCounts[index]);
        }
    }

    private void encodeColumn(long[] values, int count, int minValue) {
        int multipleCount = 0;
        while (multipleCount < count && values[multipleCount] % SCALE == 0) {
            multipleCount++;
        }
        boolean isScaled = multipleCount == count;
        long usedBits = 0;
        for (int index = 0; index < count; index++) {
            values[index] = (isScaled ? values[index] / SCALE : values[index]) - minValue;
            usedBits |= values[index];
        }
        int width = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
        cursor.writeBits(2L * width + (isScaled ? 1 : 0), 1 + WIDTH_BITS);
        for (int index = 0; index < count && width > 0; index++) {
            cursor.writeBits(values[index], width);
        }
    }

    private void decodeColumn(long[] values, int count, int minValue) {
        int header = (int) cursor.readBits(1 + WIDTH_BITS);
        int unit = (header & 1) == 0 ? 1 : SCALE;
        for (int index = 0; index < count; index++) {
            values[index] = (cursor.readBits(header >>> 1) + minValue) * unit;
        }
    }
}
