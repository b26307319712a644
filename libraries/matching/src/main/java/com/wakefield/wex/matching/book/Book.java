package com.wakefield.wex.matching.book;

import com.wakefield.wex.matching.Request;
import com.wakefield.wex.protocol.codec.Side;
import org.agrona.UnsafeApi;

/**
 * Accessors of a symbol's record. {@code book} is the record's address. A request near the best price reads only its
 * first cache line.
 *
 * <pre>
 * offset  size  field
 *      0     8  symbol
 *      8     8  sequence number of the latest event
 *     16     8  timestamp of the latest event
 *     24    20  {@link BookSide} of the offers
 *     44    20  {@link BookSide} of the bids
 *     64    64  the sides' rarely used fields
 * </pre>
 */
public final class Book {
    public static final int BYTES = 128;

    private static final int SYMBOL_OFFSET = 0;
    private static final int SEQUENCE_OFFSET = 8;
    private static final int TIMESTAMP_OFFSET = 16;
    private static final int SIDES_OFFSET = 24;

    private Book() {}

    static void initialize(long book, long symbol) {
        UnsafeApi.setMemory(book, BYTES, (byte) 0);
        UnsafeApi.putLong(book + SYMBOL_OFFSET, symbol);
        BookSide.initialize(getSide(book, Request.BUY), Side.BUY);
        BookSide.initialize(getSide(book, Request.SELL), Side.SELL);
    }

    /** Allocates a record for each {@link OrderQueue} after the first. They never get a window, to stay small. */
    public static long allocateQueues(NativeMemory memory, long symbol) {
        int lengthBytes = (OrderQueue.VALUES.size() - 1) * BYTES;
        long queues = memory.allocate(lengthBytes);
        for (long queue = queues; queue < queues + lengthBytes; queue += BYTES) {
            initialize(queue, symbol);
            BookSide.setMissCount(getSide(queue, Request.BUY), Integer.MIN_VALUE);
            BookSide.setMissCount(getSide(queue, Request.SELL), Integer.MIN_VALUE);
        }
        return queues;
    }

    public static boolean isEmpty(long book) {
        return BookSide.getBestKey(getSide(book, Request.BUY)) == BookSide.NO_KEY
                && BookSide.getBestKey(getSide(book, Request.SELL)) == BookSide.NO_KEY;
    }

    public static long getSymbol(long book) {
        return UnsafeApi.getLong(book + SYMBOL_OFFSET);
    }

    public static long getSymbolSequence(long book) {
        return UnsafeApi.getLong(book + SEQUENCE_OFFSET);
    }

    public static long getLastEventTimestampNs(long book) {
        return UnsafeApi.getLong(book + TIMESTAMP_OFFSET);
    }

    public static void recordEvent(long book, long timestampNs) {
        setLastEvent(book, getSymbolSequence(book) + 1, timestampNs);
    }

    public static void setLastEvent(long book, long symbolSequence, long timestampNs) {
        UnsafeApi.putLong(book + SEQUENCE_OFFSET, symbolSequence);
        UnsafeApi.putLong(book + TIMESTAMP_OFFSET, timestampNs);
    }

    /** Indexes by the low bit of the side's wire value, which avoids an unpredictable branch. */
    public static long getSide(long book, int side) {
        return book + SIDES_OFFSET + (side & 1L) * BookSide.BYTES;
    }

    public static long getOppositeSide(long book, int side) {
        return getSide(book, ~side);
    }
}
