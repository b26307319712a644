package com.wakefield.wex.matching;

import org.agrona.UnsafeApi;

/**
 * Collects addresses and then loads them all, so that their cache misses overlap. Java has no prefetch instruction, and
 * a load that misses blocks the reorder buffer, so the loads need a loop that does nothing else.
 */
final class PrefetchQueue {
    private final RecordPool orders;
    private final RecordPool levels;
    private final long[] addresses;
    private int addressCount;

    @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
    private int loadedSum;

    PrefetchQueue(BookStorage storage, int capacity) {
        orders = storage.orders();
        levels = storage.levels();
        addresses = new long[capacity];
    }

    void addAddress(long address) {
        addresses[addressCount++] = address;
    }

    /** Accepts {@code NULL}, whose record is addressable once any order has been allocated. */
    void addOrder(int handle) {
        addAddress(orders.getAddress(handle));
    }

    void addNeighbors(long order, int linksOffset) {
        addOrder(OrderList.getNext(order, linksOffset));
        addOrder(OrderList.getPrevious(order, linksOffset));
    }

    /** Adds both ends of the record, which may span two cache lines. */
    void addLevel(int handle) {
        long level = levels.getAddress(handle);
        addAddress(level);
        addAddress(level + Level.BYTES - 1);
    }

    void flush() {
        int sum = 0;
        for (int index = 0; index < addressCount; index++) {
            sum += UnsafeApi.getByte(addresses[index]);
        }
        loadedSum += sum;
        addressCount = 0;
    }
}
