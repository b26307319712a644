package com.wakefield.wex.matching.book;

import java.util.Arrays;

/**
 * Finds one session's replaced orders by their latest IDs.
 *
 * <p>A session's IDs increase, so a replace only appends to a sorted array, and closing an order costs nothing. An
 * entry is valid while the record that it names still has its ID. The others are removed in bounded steps, once the
 * array has doubled. No report depends on when that happens, and a snapshot does not hold this index.
 */
public final class LatestIdIndex {
    private static final int MIN_COMPACTION_SIZE = 64;

    /** The records of one step are read together, which overlaps their cache misses. */
    private static final int ENTRIES_PER_STEP = 64;

    private static final int APPENDS_PER_STEP = ENTRIES_PER_STEP / 4;

    private final int session;
    private long[] orderIds = {};
    private int[] handles = {};
    private int size;

    // During a compaction, the entries from writeIndex up to readIndex, exclusive, are unused. Otherwise both are 0.
    private int writeIndex;
    private int readIndex;
    private int nextStepSize = MIN_COMPACTION_SIZE;

    public LatestIdIndex(int session) {
        this.session = session;
    }

    /** Adds the order {@code handle}, which has just got {@code orderId}. That must be above all earlier ones. */
    public void addOrder(RecordPool orders, long orderId, int handle) {
        if (size == nextStepSize) {
            runCompactionStep(orders);
        }
        if (size == orderIds.length) {
            orderIds = Arrays.copyOf(orderIds, Math.max(MIN_COMPACTION_SIZE, 2 * size));
            handles = Arrays.copyOf(handles, orderIds.length);
        }
        orderIds[size] = orderId;
        handles[size++] = handle;
    }

    /** Returns the handle of the open order that a replace has given {@code orderId} last, or {@code NULL}. */
    public int findOrder(RecordPool orders, long orderId) {
        int index = readIndex < size && orderId >= orderIds[readIndex]
                ? Arrays.binarySearch(orderIds, readIndex, size, orderId)
                : Arrays.binarySearch(orderIds, 0, writeIndex, orderId);
        return index >= 0 && isValid(orders, index) ? handles[index] : RecordPool.NULL;
    }

    private void runCompactionStep(RecordPool orders) {
        for (int endIndex = Math.min(size, readIndex + ENTRIES_PER_STEP); readIndex < endIndex; readIndex++) {
            orderIds[writeIndex] = orderIds[readIndex];
            handles[writeIndex] = handles[readIndex];
            writeIndex += isValid(orders, readIndex) ? 1 : 0;
        }
        if (readIndex < size) {
            nextStepSize = size + APPENDS_PER_STEP;
            return;
        }
        size = writeIndex;
        readIndex = 0;
        writeIndex = 0;
        nextStepSize = Math.max(MIN_COMPACTION_SIZE, 2 * size);
    }

    private boolean isValid(RecordPool orders, int index) {
        long order = orders.getAddress(handles[index]);
        return Order.getOrderId(order) == orderIds[index]
                && Order.getSession(order) == session
                && Order.getOpenQuantity(order) > 0;
    }
}
