package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.protocol.codec.Side;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A fixed number of changes of resting orders, in native memory: millions of objects would make the garbage collector
 * pause the feeds. A change either states a whole order, or removes shares from it.
 *
 * <pre>
 * offset  size  field
 *      0     8  exchange order ID
 *      8     4  open quantity, or the negated quantity that is removed
 *     12     4  price
 *     16     4  listing index
 *     20     1  side, as on the wire
 * </pre>
 */
final class OrderRun {
    private static final int CAPACITY = 32 * 1024;
    private static final int RECORD_LENGTH = 24;
    private static final int QUANTITY_OFFSET = 8;
    private static final int PRICE_OFFSET = 12;
    private static final int LISTING_INDEX_OFFSET = 16;
    private static final int SIDE_OFFSET = 20;

    private final UnsafeBuffer records = new UnsafeBuffer(ByteBuffer.allocateDirect(CAPACITY * RECORD_LENGTH));
    private int count;

    int getCount() {
        return count;
    }

    boolean isFull() {
        return count == CAPACITY;
    }

    void appendOrder(int listingIndex, long orderId, Side side, int price, int quantity) {
        int offset = appendChange(orderId, quantity);
        records.putInt(offset + PRICE_OFFSET, price);
        records.putInt(offset + LISTING_INDEX_OFFSET, listingIndex);
        records.putByte(offset + SIDE_OFFSET, (byte) side.value());
    }

    void appendRemoval(long orderId, int removedQuantity) {
        appendChange(orderId, -removedQuantity);
    }

    long getOrderId(int index) {
        return records.getLong(index * RECORD_LENGTH);
    }

    int getQuantity(int index) {
        return records.getInt(index * RECORD_LENGTH + QUANTITY_OFFSET);
    }

    /** Writes the order that the record at {@code index} states, with {@code quantity} shares. */
    void writeOrder(int index, int quantity, ItchEncoder encoder) {
        int offset = index * RECORD_LENGTH;
        encoder.writeAdd(
                records.getInt(offset + LISTING_INDEX_OFFSET),
                getOrderId(index),
                Side.get(records.getByte(offset + SIDE_OFFSET)),
                records.getInt(offset + PRICE_OFFSET),
                quantity);
    }

    /** Sorts by order ID, and keeps the changes of one order in sequence. This takes milliseconds. */
    void sortByOrderId() {
        long[] sortedIds = new long[count];
        Arrays.setAll(sortedIds, this::getOrderId);
        Arrays.sort(sortedIds);
        // An ID's rank fits beside the record's index in one primitive key. Equal IDs get the same rank.
        long[] keys = new long[count];
        Arrays.setAll(
                keys, index -> ((long) Arrays.binarySearch(sortedIds, getOrderId(index)) << Integer.SIZE) | index);
        Arrays.sort(keys);
        byte[] unsorted = new byte[count * RECORD_LENGTH];
        records.getBytes(0, unsorted);
        for (int index = 0; index < count; index++) {
            records.putBytes(index * RECORD_LENGTH, unsorted, (int) keys[index] * RECORD_LENGTH, RECORD_LENGTH);
        }
    }

    void free() {
        BufferUtil.free(records);
        records.wrap(new byte[0]);
    }

    private int appendChange(long orderId, int quantity) {
        int offset = count++ * RECORD_LENGTH;
        records.putLong(offset, orderId);
        records.putInt(offset + QUANTITY_OFFSET, quantity);
        return offset;
    }
}
